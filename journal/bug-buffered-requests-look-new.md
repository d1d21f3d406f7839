# Buffered requests looked new after a pause

Found by the model that added HTTP/2, by reading.

## Symptom

A request that had waited in a paused node's socket got the age of the last request behind it, unless its client sent `Edgebid-Sent-Ms`. Its 2 s started late, and an expired cancel could be executed.

## Cause

The kernel reports only when a connection's latest data arrived.

## Fix

`StallDetector` notices when the API's loop has not run for 300 ms. While the loop reads that backlog, a request that is followed by more input counts as old as the stall. The last one keeps the kernel's time.
That applies to HTTP/2, to pipelined HTTP/1.1, and to send times that a proxy has mixed.

Socket timestamps were rejected: the kernel merges the segments of a waiting stream, and keeps the last one's time.

## Test

`RequestAgeTest.requestBeforeAnotherInAStalledNodesSocketKeepsItsAge`.

## Cost

After a pause of over 2 s, a younger request in the backlog gets a 503 too, and must be repeated. The API's thread wakes ten times a second. A stall before a node's first connection is not noticed.
