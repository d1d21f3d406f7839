# An update that followed a completion lost a large final state

**Found by** a model that tested the fixes of updates from outside.

**How it showed.** While an acknowledged update was prepared, the old version reported 20,000 bytes at step 79 and completed. The new version started at step 60, or at 0 without periodic checkpoints, and showed no error.

**Cause.** A worker dropped a final state over 4,096 bytes at a completion, and an origin fetched no blob for one. Both assumed that nothing continues from a completion, which had ceased to be true.

**Fix.** The worker cannot know of an update, so it always writes and names that blob. It reports the completion itself at once, as it does while a process exits. An origin waits for the blob only if an update continues from it.

It costs this: a task with a large final state frees its capacity only once its site has stored the blob.

**Test.** `UpdateCompletionTest.updateContinuesFromTheLargeFinalStateOfACompletion`, at the origin and at another site.

## The other routes of a completion

The first came from reading the code. A model that checked a record of requests under faults found the other two.

| The completion came | Cause | Fix | Test in `UpdateCompletionTest` |
|---|---|---|---|
| From a node's disk | It was saved without a large state, so that it would not wait for a blob | The disk has the state. The leader records the completion at once, and the state once it is stored | `largeFinalStateOfACompletionSurvives...` |
| Through a witness | The witness dropped its blob, and the origin did not wait for one | The witness fetches it, and the origin too if an update continues | `updateContinuesFromTheLargeFinalStateOfARelayedCompletion` |
| Late, to a pending update | The origin recorded no state of an obsolete completion | It records that of any status that does not end the task | `pendingUpdateContinuesFromALateCompletion` |

They cost a write of up to 1 MiB for a completion that is not acknowledged within 200 ms, and its copy to the witnesses of a silent origin.

**What remains.** If the node dies before another has the final state, and stays down, that state exists nowhere else. The site cannot tell whether the node will return, and must restart the task within 4 s.
The update continues from the last periodic checkpoint, with a `checkpoint_error`, [also if there is none](bug-known-loss-shown-late.md).
Withholding the completion until its state is stored would not help: the old version would run again from the same checkpoint. `updateContinuesFromTheFinalStateOfADeadNode` is expected to fail.
