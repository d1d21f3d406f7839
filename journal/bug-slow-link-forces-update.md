# A slow link forced an update's cutover

Found by a model that checked its record of clients' requests against the promises.

## Symptom

A task's link exceeded its latency limit, and no other site had room. A `PUT` that raised the limit was cut over after 9 s, to the same site. A version that would have failed to prepare replaced the working one.

## Cause

The planner gave every preparation of a task over its limit the 9 s deadline of a latency move, also an update's.

## Fix

A slow link never advances an update's cutover. If the link exceeds the new version's limit too, the running version is negotiated beside the update, and replaces that preparation once it has a winner.
The update stays owed. Only waiting for the update would have kept the task over its limit for up to 600 s although another site had room.

## Tests

`SlowLinkUpdateTest`.

## Cost

Such an update prepares again after the latency move. If its winner has the only room, the task stays over its limit until the update is prepared.
