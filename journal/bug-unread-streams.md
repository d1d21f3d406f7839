# An unread event stream is not closed after 10 s

Found by a model that tested the clients from outside.

## Symptom

64 idle streams that nobody read were still open after 40 s, and the next client got a 503.

## Cause

The 10 s start when a write blocks. Until then, the client's kernel acknowledges every heartbeat into its receive buffer.

## Fix

None; the manual now states the real limit. Over HTTP/1.1, a client that reads and one that does not send the same acknowledgements while their buffers have room, so a node cannot tell them apart.
A client whose host has gone could be found sooner with `TCP_USER_TIMEOUT`, which was not tried.

## Test

`EventRoutesTest` covers the limit once the buffers are full.

## Cost

64 stopped clients with a valid token can occupy the streams of a node.
