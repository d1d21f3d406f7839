# Model servers used more than their machine's memory

Found by models that tested the executors and the metrics from outside, by adding up the `weights_mib` of the live server processes.

| Trigger | Result | Cause | Fix | Test |
|---|---|---|---|---|
| A machine with an idle server gets `devices`, or a task without slots has loaded one | 6,100 of 4,096 MiB | Leader and worker let a copy without devices serve any device, as a simulated one does. The executor started a second process | A process serves only its own devices | `ModelCacheTest` |
| A task on two devices follows one on the first | Two servers of a model on one device | Copies were compared by their whole list | A start evicts overlapping copies, and the cache loads none | `ModelCacheTest` |
| A server fails and exits slowly, and its last task is cancelled meanwhile | 6,000 of 4,096 MiB for 6 s | New tasks waited only for a server that had no task when it began to stop | They also wait once its last task leaves | `ModelServerTest` |
| A leader of release 0.3.0 admits tasks of a newer node's servers | 9,300 of 4,096 MiB, also after the upgrade | That leader ignores weights, and the worker started whatever it was told | A start says whether its leader counts weights. If not, the worker fails one that does not fit. A newer leader commits the weights of what runs | `DeviceAdmissionTest` |
| Memory is lowered below the committed weights | `EdgebidOvercommitted` cannot fire | The ratio added only the tasks' specs | It adds each server's weights once | `SiteStatisticsTest` |

The same mistake was in the worker's evictions: a task that still waited for its server had no entry, so its weights were not counted when the next task made room.
`MachineMemory` now does all of the worker's accounting.

The worker does not check every start, since a lowered capacity must not keep a crashed task from restarting, and its directory may be older than the leader's.
Hiding server models from an old leader was the alternative, but no command of such a leader says its format.

## Cost

Under a leader of release 0.4.0 or earlier, a start fails on a machine with servers whose memory was lowered below its use.
