# Memory when idle and under repeated bursts

## Idle

The target is 100 MiB resident. One node of 360 had 134 MiB, with native memory tracking on:

| Part | MiB |
|---|---|
| AOT cache, for 5,900 classes; mostly shared between nodes | 52 |
| The JVM's and other native libraries; shared | 20 |
| Heap, of which about 9 are live | 27 |
| Compiled code | 12 |
| Native allocations, stacks and small mappings | 23 |

Leaving method profiles out of the AOT cache saved 3.5 MiB. With a smaller initial heap and a collection after the warm-up, a node
of 60 went from 128 to 119 MiB. More compiled code and 600 more classes (metrics, logging, events, policies) took it back to 127. The first two rows
alone are 72 MiB, so the target needs far fewer classes. The proportional size, which counts shared pages once, is 83 MiB.

## Repeated bursts

`tools/stress/soak` on 42 processes, on a busy host, one run each:

| | Largest node at minute 10, MiB | At minute 29 | Mean anonymous memory at minute 10 | At minute 29 |
|---|---|---|---|---|
| First run | 131 | 150 | 93 | 98 |
| With `HeapTrimmer`, and with the event log, which the first run lacked | 143 | 175 | 100 | 106 |

After the first run, the largest node's old generation had 36 MiB, and a full collection left 18 MiB in the whole heap. The serial
collector had grown the old generation instead of collecting it. `HeapTrimmer` therefore collects once the heap has grown by a tenth and then stayed the
same for 10 s. Tombstones were also still accumulating, toward their limit of 8,192.

**The second run is not flat either**, and does not show that the trimmer helps. An origin now also retains up to 8 MiB of events, and its
leader has two copies of the ledger. At 240 moves a minute, events and tombstones need over 30 minutes to reach their limits. That
is a plausible cause but not a measured one: we took no heap histogram of this run. It needs a run of an hour or more.

The tool first judged only the mean over all nodes, which grew by 3% and passed. It now also judges the largest node, by which this run fails.

**That guess was wrong.** A heavier soak with a histogram showed uncollected garbage, and a leader at 917 MiB ([separate hosts](separate-hosts.md#soak)).
The trimmer now also collects a heap that is still growing, once it is 32 MiB over its bound. With the same city and load, the largest node levels off at
250 to 280 MiB.
