# Many models stalled a node

Found by a model that tested under load from outside. With 19,000 simulated tasks, each with its own model name of 256 bytes, a node stalled for up to 2.3 s and its site changed leaders 11 times.

Each start compared every model of its machine with every task, at the worker and again at the leader. `MachineMemory` and `CachePlanner` now group the tasks by model first.

In a unit test, 900 starts with such names on one machine took 5.0 s before and 0.5 s after, and the last one 17 ms and 0.5 ms (one run each, on a shared host).
On real processes, 19,000 such submissions from 48 connections were then all placed, the slowest in 1.06 s (one run, 4 cores shared with a build). The leader still changed during it, which was not traced.
`ModelCacheTest.readsEachTaskOnceWhateverTheNumberOfModels` guards the worker's side.
