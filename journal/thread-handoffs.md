# The threads on a request's path

## Problem

At full size, no origin's median wait was under 110 ms, although [the simulator](wait-path.md) gives about 105 for the p99. We expected to find a timer or a batching delay that it lacks.

## One offload, traced

Two sites of eight processes with six voters, 10 ms apart, with the laboratory's JVM options (C1) and four processors each. A patch added 3 ms to every round trip, and logged each frame
and log write at each thread. Syncs took 1 ms, and the task had 2 KiB of state.

There is no timer on the path. The delays add up to 48 ms, and the median wait was 75. The rest is about 65 wake-ups in sequence, each followed by code that has left the processor's caches.
