# Exit code 0 with unwritable output

Found by a model that tested the clients from outside.

## Symptom

`status --tasks --json` and `events`, redirected to a full disk, exited with 0 and no message.

## Cause

`System.out` only sets a flag when a write fails. `events` alone read it, and took it for a normal end.

## Fix

`Main` reads the flag after every command, prints a message, and turns exit code 0 into 1.

## Test

`ClientCommandTest.failsIfStandardOutputCannotBeWritten`.

## Cost

`edgebid events | head` also ends with the message and exit code 1, since the flag does not tell a closed pipe from a full disk.
