# A busy task's own port was taken for a proxy's

Found by a model that wrote the missing test for [reported endpoints](bug-reported-endpoint-not-ready.md). It was not seen on a running node.

## Symptom and cause

The node reads a task's descriptors once, to learn whether the port of its reported endpoint is its own. If the task closed any descriptor during that read, the answer was no.
A task that had left its assigned port then stayed `ready: false` for good, and the closing of another's reported port was never noticed.

## Fix

A descriptor that has been closed is skipped.

## Test

`PortHealthTest.socketIsFoundWhileItsProcessClosesOtherDescriptors`.

## Cost

None.
