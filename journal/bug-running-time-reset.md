# A crash of the leader's machine reset a task's running time

**Found by** two models that tested moves and executors from outside.

**How it showed.** A task of 40 s without a changing state ran 78 s when its machine, which also led the site, was killed at 35 s.

**Cause.** The running time was stored only together with a new state. Otherwise it lived in the leader's memory. The origin had the same mistake: its copy
was in its leader's memory, so the loss of the host together with a failover of the origin reset it too.

**Fix.** The reservation and the placement each store the running time once it is 7 s ahead of their checkpoint.

The first idea was to raise the stored checkpoint's `elapsed_ms`. But that number also orders states, so it would reject a state whose blob was still being copied. It has a field of its own.

A related lead was real. After a restart at the host the running time is lower than the origin's, and the origin then dropped the final state of a task that its host returned.
`Origin.takeBack` now always takes that state.

**Tests.** `RunningTimeTest`.

**Cost.** One write in 7 s, at the host and at the origin, for each running task whose state does not change.
