# No room was made on a model server with `max_tasks`

**Found by** a model that tested the policies from outside.

**How it showed.** A priority 9 task was refused as `task_limit` beside six tasks of priority 0 and an empty neighbor.

**Cause.** `RoomOptions` left out a machine whose server was full, since a deficit could only be slots or memory.

**Fix.** An option can name a full server. Its plan evicts one task of that server, or counts on one that is leaving and that no other waiting task counts on.

**Test.** `ServerPolicyTest.makesRoomOnAFullServerForEachWaitingTask`.
