# An update that followed a completion lost a large final state

**Found by** a model that tested the fixes of updates from outside.

**How it showed.** While an acknowledged update was prepared, the old version reported 20,000 bytes at step 79 and completed. The new version started at step 60, or at 0 without periodic checkpoints, and showed no error.

**Cause.** A worker dropped a final state over 4,096 bytes at a completion, and an origin fetched no blob for one. Both assumed that nothing continues from a completion, which had ceased to be true.

**Fix.** The worker cannot know of an update, so it always writes and names that blob. It reports the completion itself at once, as it does while a process exits. An origin waits for the blob only if an update continues from it.

It costs this: a task with a large final state frees its capacity only once its site has stored the blob.

**Limit.** If the node dies before its site has that blob, the new version starts from the last periodic checkpoint, as after any crash. A completion that is recovered from a node's disk has no large state, since the task could run again while the completion waited for its blob.

**Test.** `UpdateCompletionTest.updateContinuesFromTheLargeFinalStateOfACompletion`, at the origin and at another site.
