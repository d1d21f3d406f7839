# Keeping bin/test near ten minutes on two cores

## Where the time went

Measured from a clean checkout with `taskset` on two cores of a shared 32-core host, one run each. The release took
12:09 here (14:42 on two busy cores). The later runs had a raised priority, since the host was busier.

| Part | Seconds |
|---|---|
| Tests that start real nodes | 450 |
| Simulated tests of `lab` | 78 |
| Tests of `node` | 58 |
| Compiling with Error Prone | 76 |
| The rest | 67 |

A node's start costs 3.8 s of CPU, and the real-process tests start about 75 nodes. The rest of their time is leases,
timeouts and the 10 s that end a benchmark.

## What was tried

| Change | Result | Kept |
|---|---|---|
| 4 warm-up rounds instead of 48 | A site is ready in 7.4 s instead of 8.5 s. Class loading dominates, not the rounds as I had guessed | No: tests would run another configuration than production |
| No warm-up, and default compile thresholds | 6.3 s | No, for the same reason |
| No bytecode verification; no huge pages | No gain | No |
| Two Surefire forks in `lab` | 96 s instead of 84 s: the JIT and the random seeds already use the second core | No |
| Two forks in `node` | 54 s instead of 64 s | No: its tests have real 1 s leases, which a busy neighbour can break |
| Two cities at once in `cli` | Not tried: they check the 2 s deadline | No |
| `--threads 2` | `node` starts 5 s sooner, and `client` and `dashboard` (29 s) overlap with `core` | Yes |
| C1 and the serial collector for the JVM of the `cli` tests | 33 s less | Yes |

The last two and the forks were measured together, in one run beside a run without them, and attributed by module.

## Tagged `slow`

Removing waste gave about a minute, and this release added more than that. So these run only in `.ci/run`: the demo
(51 s), a run on several hosts (45 s), the dashboard on a real city (49 s), the planning and policy commands (28 s each),
the installed archive (60 s) and the data of the last release (50 s). `bin/test` still runs a benchmark with faults, a
restart of a whole site, TLS with tokens, the event commands and the counter example on real processes. It took 9:08.

## Release 0.4.0

`bin/test` took 19:24 on two cores of a busy host. A node's warm-up now covers prepared moves, and a random run waits for loads. Six more tests are tagged `slow`,
which took 272 s of that: the first random seeds, the counter example, the restart of a whole site, the interrupt of a paused city, the event commands and the growth of messages.

## Side by side

`.ci/run` took 47 minutes on 32 cores with its parts in turn. Maven's tests now get half of the cores, and the fault checks the other half. We tried two test JVMs, and went back to one: their ranges of free ports can overlap.
With two on eight cores of a busy host, the leases of `SlowStopTest` lapsed while its 300 processes printed 1 MiB each; alone on eight cores it passed.
Those run in a copy of the checkout, since Maven replaces the jars. On four cores the second checker's 21 nodes did not restart within its 30 s, so it needs more.
