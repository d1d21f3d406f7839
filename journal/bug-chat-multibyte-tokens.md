# The chat example lost the tokens of split characters

Found by a model that tested the clients from outside.

## Symptom

With a model that writes some letters as two byte tokens, the history kept 175 of 200 tokens and was invalid UTF-8. After a move, the reply had 25 tokens too many.

## Cause

llama-server streams no chunk for a token that ends inside a character, and the next chunk lists only its own id. Two related faults were found by reading:
a move just after the end-of-reply token made the next execution continue past it, and a turn that llama-server rejects failed the task, so the gateway replayed it for 600 s.

## Fix

The adapter compares `tokens_predicted` with the ids that it got, and tokenizes the chunk's text when some are missing. If the result has another length or last id
than the model's, it restarts the completion from the stored history, so the reply is the same with and without a move. A token without text is relayed only with the next text.
A rejected turn gets an error, and the gateway gives up after three attempts without a token.

Tried and dropped: one unstreamed request for each token, whose `return_tokens` has every id. llama-server answers 500 when a completion starts inside a character.

## Test

`ExampleStubsTest`, against a stub that streams as llama-server does.

## Cost

Two local requests for each split character.
