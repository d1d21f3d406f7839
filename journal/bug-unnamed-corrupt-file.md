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

## The files that seemed not to stop a node

I corrupted one byte of each file on real processes. `log` and `group` stop the node with their names, but only after its warm-up, which took 11 to 12 s on busy cores.
`addresses` is a cache and is ignored. The content of `stamp`, to which `stamp-link` leads, is random and never read.

## Cost

None.
