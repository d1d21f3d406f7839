# The stop of a rerun cleared the error for a lost final state

**Found by** a model that tested late completions on real processes.

**How it showed.** A late completion stopped the rerun of a version whose update was owed. The new version continued from the rerun's state, at step 62 instead of 200. The history had `checkpoint_dropped`, but the status had no `checkpoint_error`.

**Cause.** The next checkpoint clears the error, and the rerun reports one as it stops, a moment after the error is set.

**Fix.** While `version_completed` is set, the origin keeps that error. The new version's first checkpoint clears it.

**Test.** `UpdateCompletionTest.stopOfARerunKeepsTheError...`.

**Cost.** None.
