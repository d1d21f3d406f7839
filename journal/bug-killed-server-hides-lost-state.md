# A model server's end lost final states without an error

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Two tasks of a slow server were offloaded 0.5 s apart. The server was killed at the first one's `stop_timeout_ms`, and both continued from old states.
Only the first had a `checkpoint_error`.

**Cause.** Only a task's own stop timeout recorded the error. A kill for another task's timeout or lease, or a crash during the stop, ended it as if it had stopped.

**Fix.** When a server ends, each started task whose planned stop it has not acknowledged gets the error. Tasks that were running, had failed or had lost their lease
get none: they lose no more than in a crash.

**Tests.** The three tests of `ModelServerFailureTest` with `IsACheckpointError` in their names fail without the fix. Each also checks that another task has no error.

**Cost.** None. The state is still lost, as with any process that is killed at `stop_timeout_ms`.
