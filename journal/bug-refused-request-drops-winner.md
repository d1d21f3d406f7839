# A refused request dropped the winner of another move

Found by a model that checked its record of clients' requests against the promises.

## Symptom

An offload was answered `placed`, and prepared for 5.5 of its 6 s. A recall was then refused for lack of room. The offload started again under its first deadline, and was cut over unprepared.
A refused `PUT` did the same to a drain or a return.

## Cause

A request ended the preparation before it looked for a winner, since it might need that winner's room.

## Fix

A preparation goes on until the request has another winner, as it already did for an acknowledged update. An offload or recall takes over a preparation at the origin,
with its own cause and deadline, so it needs no second room.

**A regression, found by a model that tested the fix.** At first an offload also took over a winner at another site. It had no fresh sample of that link, and was placed over its latency limit.

A winner is still dropped first in three cases, since the request may need its room. The source keeps running, and the move is negotiated again if the request is refused.

- An offload finds an automatic move's winner at another site. No answer has named that winner.
- The origin, as the winner, has not committed yet or could not take the task.
- A `PUT` finds a retry at a site that has failed to prepare the task, which it may repair.

## Tests

`RequestDuringPreparationTest`.

## Cost

A `PUT` needs room beside the winner of a drain, shed or return that is preparing.
