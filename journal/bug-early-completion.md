# A process completed up to 0.11 s before its duration

**Found by** the project's second checker.

**Cause.** The worker added the whole time since its previous step once the process was ready, although the process had been loading for most of it.

**Fix.** A step counts only if the execution was working at both of its ends. The executor calls the worker when a process becomes ready, so little is left out.
The second checker no longer allows a process that step.

**Test.** `WorkerTest.stepInWhichAProcessBecomesReadyIsNotRunningTime`.

## Open: a process works past its duration

A task of 2 s worked for 2.209 s on a busy machine. The count is right: the worker sends SIGTERM at its first step after the duration, a forked child gets it once its parent has exited, and each handles it when it chooses.

| Option | Why not |
|---|---|
| SIGKILL at the duration | It is the only signal that ends the work at a known time, and it loses the final state from which an update continues |
| SIGTERM to every process at once | It loses the checkpoints of wrappers and helpers ([the cases](process-stop.md)), and a process may still work until `stop_timeout_ms` |
| SIGTERM earlier | The delay is unknown in advance, so some tasks would complete early |
| A timer instead of the next step | Not built. It would save up to 0.1 s, and bound nothing |

One case could be fixed. A parent that ignores SIGTERM, which `/proc` shows, neither forwards it nor writes a checkpoint for it. Its children now get the signal at once, not after half of `stop_timeout_ms`.
`ProcessCompletionTest.childOfAParentThatIgnoresSigtermStopsAtItsDuration` fails without that. The cost: a helper of such a parent ends that much sooner, if it handles the signal.

A parent that handles the signal and waits looks the same whether it has forwarded it, waits for a helper's part of its checkpoint, or does nothing.
So for that parent no order of signals keeps both the final state and the duration. `ProcessCompletionTest.processWorksNoLongerThanItsDuration` is expected to fail.
