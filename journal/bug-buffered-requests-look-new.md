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

## A second pause hid the first

Found by a model that tested these fixes from outside. A follower was paused for 1.4 s, ran for 2 ms, and was paused for 1.6 s. A cancel of 3 s then ended a later task with the same id, 4 of 4 times.

**Cause.** The detector kept one stall. A longer one replaced it while its backlog was unread. By reading, a shorter one was ignored, so its own backlog could outlast the first one's ticks.

**Fix.** Each stall counts for its own two ticks, and the earliest dates the input. Renewing the first stall's ticks was rejected: a loop that stalls repeatedly would refuse requests without end.

**Test.** `StallDetectorTest`, for both orders.

**Cost.** After two pauses in quick succession, a request from the second can count as old as the first.

## Fresh requests looked old

The same model paused the Java client's only node for 2.5 s, which cost the client its connection. In 5 of 14 pauses, all 60 calls that it wrote after the new handshake were refused as `deadline_exceeded`.

**Cause.** For 200 ms after a stall, all input but a read's last byte counted as old as the stall, even on a connection whose backlog had been read.

**Fix.** Input is no older than the connection's last read that emptied the socket, such as that of the handshake. That bound does not advance behind a backlog over 16 KiB, or while earlier input waits for the handshake's turn.

**Test.** `RequestAgeTest.requestsThatArriveAfterTheirConnectionsBacklogWasReadAreNew`.
