# The checkers accepted completions that never happened

**Found by** a model that reviewed the changed checks.

**Cause.** A crash during a task's exit leaves no stop line, so the checkers inferred a completion from the summed work, within 1% and 0.2 s. A task that was lost near its end passed, and a rerun after such a crash went unseen.
The tests of updates excused every `run_after_completion`, since the checker knows no versions.

**Fix.** The worker records a `completed` line when it first knows. Both checkers require that line or the stop reason, and count a rerun from it. A cancel may be answered `cancelling` and end as `completed` only if
the completion preceded the answer and a fault was in between. `Reruns` compares the specs of executions for the tests of updates.

**Tests.** `DurabilityCheckTest.taskThatCrashesJustBefore...` and `SingleOwnerCheckTest.excusesRerunAfterACrashDuringTheExit...`. With an origin that restarts completed tasks, 12 of `UpdatePropertyTest`'s 20 extended seeds fail.

That mode passed without [the fix that it was written for](bug-completion-ends-updated-task.md), since its preparations are short and it reads only each task's last version.
`completionsDuringSlowPreparationsDropNoAcknowledgedSpec` stalls them and samples the statuses. It fails for 4 of 20 seeds without the early cutover and the continuation after a completion, and for none with the cutover alone.
