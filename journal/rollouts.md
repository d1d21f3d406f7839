# Rolling out a new version

## The problem

`apply` sent every update at once, and took `placed` for success. A version that failed on its first frame passed its preparation, so all 48 cameras of a test fleet went down, and the exit code was 0.

## Where the rollout runs

| Option | Result |
|---|---|
| A deployment object at each origin, as in Nomad | Not built. A fleet spans 120 origins with no coordinator, so each would try its own canary: 120 cameras down, not 1 |
| In `apply`, which remembers the old versions | Not built. The API never returns `parameters`, which may hold secrets, so `apply` cannot know the old version. A killed command would also lose it |
| **In `apply`, while each origin keeps the replaced version** | Chosen. It costs one field of the task's row, and three routes. A repeated command finds the kept versions, and continues |

## Batch sizes

A fixed size is either unsafe or slow: 150,000 tasks in batches of 48 would take 3,125 waits of 10 s.
Batches of 1, 4, 16 and so on, up to a quarter of the fleet, take 12 waits, and the first one risks one task.

One failure in 150,000 must not revert a fleet, since machines crash during any long rollout. So the limit is 1% of the tasks updated so far.
A task that already fails says nothing about the new version, and would block the very update that repairs it. Those go last, unjudged.

## Result

`RolloutCityTest` has 48 cameras on three real nodes, and observes each start from inside the task.

| Version | Cameras that started it | End | Exit code |
|---|---|---|---|
| Fails on its first frame | 1 | All 48 on the old version | 1 |
| Fails to prepare | 0 | The same | 1 |
| Works; the command is killed in its first batch, and repeated | 48 | All on the new version | 0 |
