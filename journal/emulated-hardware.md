# How the laboratory models state, disks and bandwidth

## The problem

Release 0.5.0 met its target with tasks that had no state, on unlimited links and the host's own disk. With 1 MiB for each task, real bursts stopped tasks for 3 to 23 s,
and neither `bench` nor `simulate` could show that. [The keys](../docs/scenarios.md#state-and-hardware) had to cost the same in both, and need no privilege.

## Choices

| For | Chosen | Not chosen |
|---|---|---|
| A state | Bytes that are a function of the task's id and its milliseconds of work. Any machine can compare every byte at a start, with nothing stored for that | Shared random padding, as earlier scripts had: chunks would look free. A hash in the record: it cannot tell an outdated state from a current one without a list of all versions |
| A disk | A wrapper of the product's `Disk`: one queue for writes, and a log-normal time for each sync | A preloaded C library: it needs a compiler, and the simulator cannot use it |
| Bandwidth | One queue for each site, in front of the product's transport | `tc`: it needs root, and on loopback cannot tell sites apart without an address for each |
| That queue on one host | Its end time, in a file that the site's nodes map | |
| That queue on several hosts | A copy in each node. Each reports every millisecond of its own use to the others by UDP | A fixed share for each node: a leader sends most of a site's bytes. A relay process: one more hop for every frame |
| Prefill | Equal shares of one machine's rate, as in continuous batching | First in, first out: that would do the product's scheduling for it |
| A slow processor | SIGSTOP and SIGCONT in each 100 ms | A cgroup's quota: the test hosts have no processor controller |

We built only the chosen ones, so the reasons against the others are not measurements.

## What the model gets wrong

- **A real disk can be slower than the declared one.** A sync takes the longer of the two. On one host, 128 nodes share a disk, and their syncs took 7 to 32 ms where
  [`metro-small`](where-the-time-goes.md#the-baseline-with-state-metro-small-on-one-host) declares 3.5 at most. The profile prints the measured time, and counts the limit from it.
- The uplink's queue has no TCP in front of it. A sender that ignores congestion fills it for 5 s and then loses frames, where a socket would push back sooner.
- On several hosts, a site can exceed its bandwidth by 1 ms of sending for each of its nodes, plus the reports in transit.
- Decoding takes nothing from the prefill rate, and loads do not compete.
- The simulator charges no processor time. For `metro-small` it gave a wait p99 of 185 ms where one host gave 758 to 1,091.

## The cost of simulating real bytes

The simulator runs the product's own path with real bytes, so that a wrong chunk is a violation there too. The first simulation of `metro-small` took 175 s and kept 5 to 7 GB alive, nearly all of it byte arrays.
Over a third of its samples were in the simulated disk: a file was one array that each append copied, and each rename copied the directory.
Files are now pages of 64 KiB, and the directory has an undo log. With that and the state store, the run takes 117 s, and no method has over 6% of the samples.
Each figure is one run on 4 cores of a busy host, with 30 s of idle time. We did not measure the two changes apart.

It still keeps 7 GB alive, which are the stores' copies of every state. `metro` has 29 times the tasks, so it would need about 200 GB and an hour: **it cannot be simulated yet.**
The next step is a mode that carries sizes: a chunk would be a short token of its task, offset and run, which the simulated disk and uplink charge at the chunk's nominal size.
That needs a seam in the store's chunk format. The random runs should keep real bytes.
