# Claims and room that was made ignored weights, and moves within a site ignored both

Found by a model that read the code. One that tested model servers from outside reproduced the first symptom.

## Symptoms

1. Making room moved the only task of the server that the waiting task needed, and then the task that alone would have sufficed.
2. A pending task claimed 100 MiB, without the 12,000 MiB of its server's weights. Tasks of the lowest priority took each part of the room as it became free.
3. A drain moved a task into the room that was being made for another, which was then refused.

## Cause

A plan counted a server's weights as freed with its last task, also if the waiting task would commit them again. A claim had the size of the task alone. `RestartPlanner` chose machines without the claims.

## Fix

A plan frees no weights of the waiting task's server. A claim has the weights that its task would add now, and its quote counts them on both sides.
Every move within a site leaves room that is being made. A drain's move also leaves the claims of higher priorities, as it does at another site.

## Tests

`ServerPolicyTest`: `makingRoomKeepsTheOnlyTaskOfTheNeededServer`, `pendingTaskClaimsTheWeightsOfItsServer` and `drainedTaskDoesNotTakeTheRoomThatIsBeingMade`.

## Cost

A claimed machine keeps more memory idle. A drained or restarting task that fits only into such room goes to another site, or waits.
