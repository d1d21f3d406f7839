# A TLS client that half-closed could lose its answer

Known from the design of [half-closing](half-close.md), and reproduced by a test.

## Symptom

If a client's `close_notify` arrived in two reads, its request was executed and the connection closed without the answer.

## Cause

The node recognized the alert only within one read.

## Fix

It keeps the last 40 bytes of the input, and withholds the part that completes an alert. Withholding a partial header would also delay one request in 256.

An alert with other padding than that of OpenSSL or the JDK looks like any other record, and still lost the answer. So the node now recognizes nothing:
while a response is due, it withholds the last byte of the input, and a FIN behind it. A pipelined request that lacks its last byte keeps its arrival time.

## Test

`HttpConformanceTest.answersATlsConnectionWhoseCloseNotifyArrivesInParts`, and `CloseNotifyDelayHandlerTest` for padding.

## Cost

One more call of the TLS engine for each read of an HTTP/1.1 connection.
