# A process that forked as it was cancelled worked on for 6 s

**Found by** the promise check, once, with the `failing` workload: `P2.run_after_cancelling` for a task with the behavior `fork`. Its cancel was sent 36 ms before it became ready, which it does just after its fork.

**Cause.** The check's own task lost the signal. Its parent exits at SIGTERM, and the orphan then gets its one SIGTERM. On a busy host, that can be before the child
has first run. CPython's C handler records the signal, and its code after `fork` then clears all recorded signals. Only the SIGKILL at `stop_timeout_ms`, 10 s, would have followed.
The test below shows this mechanism. The run has no trace of signals, so that it happened there is inferred from the times.

A wrong guess was that the node misses a child that is forked after it has listed the processes. It lists the orphans again at each poll.

**Fix.** `task.py` blocks SIGTERM across its fork. The check's limits are unchanged. A second SIGTERM from the node was [rejected earlier](process-stop.md): many servers take it for "exit now".

**Test.** `PromiseCheckTaskTest` holds the child inside the C library's `fork` until the signal is sent. Without the fix, it works on.

**Cost.** None. A user's program with this race is killed at `stop_timeout_ms`.
