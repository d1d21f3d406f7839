# The wait for an eviction used up `startup_timeout_s`

Found by a model that tested the executors from outside. A command that needed 4 s, with a timeout of 8 s, first waited 7 s for an evicted server to exit, and then failed as not ready.

Its clock started before that wait. It now counts from the launch, and for a model server's task from when it gets its server. The wait itself was also limited
by `startup_timeout_s`, although a server may take `stop_timeout_ms` to exit, so its limit is now the sum of both.

`ModelServerTest.waitForAnUnloadDoesNotCountAgainstTheStartupTimeout` shows it. A task whose machine never frees the memory fails `stop_timeout_ms` later than before.
