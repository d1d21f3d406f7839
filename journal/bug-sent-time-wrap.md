# Every offload was refused after `Edgebid-Sent-Ms` wrapped

Found by a model that tested the clients from outside.

## Symptom

After the header stepped back on a connection, an idle site refused 10 of 10 offloads as `deadline_exceeded`.

## Cause

The node keeps the least offset between the two clocks, so each later request looked 25 days old.

## Fix

Send times are compared modulo 2^31. If one falls by over 100 ms, as when a proxy mixes clients, the node ignores the header on that connection.
Resetting at each fall was rejected: two clients' requests in one read would still age each other.

## Test

`Http2ApiConnectionTest.doesNotAgeARequestWhoseSendTimeHasWrappedOrFallen` and `ArrivalEstimatorTest.datesRequestsAcrossAWrap`.

## Cost

None. A client whose clock stood still, such as a suspended virtual machine, still looks late on a connection that survived.
