# A drain with a long answer could be executed twice

Found by the model that fixed repeated cancels, by reading.

## Symptom

A drain whose answer lists over 64 KiB of blocked tasks is repeated with its key after a failover, and undoes the undrain that came in between.

## Cause

A long answer is stored in parts, each in its own log entry, with the key in the last. The drain was in the first, which could commit alone.

## Fix

The drain's transaction also stores the key, with an answer that lacks `blocked_tasks`. The whole answer replaces it. No client has seen that one unless it has committed.
The only other long answer is a shed's plan, which changes nothing.

## Test

`ControlRequestTest.drainCommitsWithItsKeyAlthoughItsAnswerTakesSeveralEntries` applies the entries one at a time.

## Cost

One more small row for such a drain.
