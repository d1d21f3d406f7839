# An acknowledged update never got its turn

**Found by** a model that tested the fixes of updates from outside. A model that read the planner found the case of the latency move.

**How it showed.** A PUT lowered a task from 4 slots to 1, its preparation failed once, and its host crashed. The task was still pending after 80 s, beside two sites with room for the new version.
Likewise, a task over its latency limit with nowhere to go never got the update that raised the limit.

**Cause.** After a failed preparation, a recovery restarts the old version, so that a broken update cannot replace a working one. `MovePlanner` lists each task once, and the recovery or latency move always came first.

**Fix.** When such a move finds no site, the planner tries the owed version in its next tick. A task that runs nowhere starts that version unprepared.
Taking turns at each retry would have given a broken version half of the chances once there is room for both.

It costs this: if the old version fits nowhere at that moment and the new one does, the new one replaces it even if it is broken.

**Test.** `OwedUpdateTest`.
