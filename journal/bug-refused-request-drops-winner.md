# A refused request dropped the winner of another move

Found by a model that checked its record of clients' requests against the promises.

## Symptom

An offload was answered `placed`, and prepared for 5.5 of its 6 s. A recall was then refused for lack of room. The offload started again under its first deadline, and was cut over unprepared.
A refused `PUT` did the same to a drain or a return.

## Cause

A request ended the preparation before it looked for a winner, since it might need that winner's room.

## Fix

A preparation goes on until the request has another winner, as it already did for an acknowledged update. An offload or recall that the present winner suits takes the preparation over,
with its own cause and deadline, so it needs no second room.

A winner is still dropped first in two cases, in which little is lost. One is a winner that suits the request but has not committed, is silent, or could not take the task.
The other is a retry at a site that has failed to prepare the task, whose room a repairing `PUT` may need.

## Tests

`RequestDuringPreparationTest`.

## Cost

A `PUT` needs room beside the winner of a drain, shed or return that is preparing.
