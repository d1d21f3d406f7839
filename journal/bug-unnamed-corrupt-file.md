# A corrupt file stopped a node without its name

Found by a model that tested replication from outside.

## Symptom

The node printed only "Input length = 1".

## Cause

That is the whole message of the exception for bytes that are not UTF-8.

## Fix

`DataFiles.readText` names the file, for `node-id`, `city-id`, the stamp and the recorded data directory.

## Test

`DataDirectoryTest.namesACorruptFile`.

## Cost

None.
