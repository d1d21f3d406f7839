# A drain was done while its task loaded, and its command gave up during a load

**Found by** a model that reproduced the known limits, and one that tested the policies.

**How it showed.** A task that was drained during its first load counted as arrived after 60 s, with `ready: false`. `edgebid drain` exited with 3 after 31 s of a load of 40 s.

**Cause.** The first rule served processes that never report readiness, which `startup_timeout_s` has since ended. The command saw progress only in tasks that had left, and a prepared move loads before it leaves.

**Fix.** We deleted that rule and its field. The command's 30 s now run only while every remaining task is blocked. They add up, so a task that alternates between a failing preparation and its back-off ends the command too.

**Test.** `DrainReadinessTest.tasksThatWereStillLoadingAreAwaitedAndListedOnceOverdue`, which replaces a test that asserted the bug, and `DrainCommandTest`.
The black-box case `site_drain` also expected success beside a task that never becomes ready, and so timed out. It now expects the drain to await that task for 75 s, and to finish after its cancel.

**Cost.** Such a task keeps one of the drain's turns for up to 10 minutes instead of 60 s. In that case's drain of three tasks, it was the only turn.
