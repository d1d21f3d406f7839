# What a random seed costs

**Problem.** 40,000 new seeds at 2.4 to 3 core-seconds each are 30 core-hours, and every search for a seeded bug starts a new JVM.

**The profile is flat.** In 8,400 samples of failover seeds and 13,700 of ordinary ones, no method has more than 3%. The simulator itself (event queue, loops, network) has about a tenth, and the checks under 3%.
The rest is the nodes' periodic work on virtual time, which a seed cannot skip without testing less.

**The compiler was the hidden cost.** Processor seconds of a whole JVM for the same 12 seeds, six of each kind, repeated on one thread. One run each, on a saturated virtual machine:

| Options | First | Second | Third | Later rounds | Before the steady speed |
|---|---|---|---|---|---|
| Default (G1) | 216 | 62 | 34 | 31, 33, 27 | 220 |
| Parallel collector, compact headers, huge pages | 211 | 67 | 41 | 28, 29, 28 | 235 |
| Serial collector, huge pages | 212 | 72 | 40 | 28, 33, 23 | 240 |
| **The same with `InlineSmallCode=1000 FreqInlineSize=100 MaxInlineLevel=9`** | 124 | 43 | 31 | 23, 25, 28 | 120 |
| The same with 500, 50 and 5, and no uncommon traps | 108 | 42 | 36 | 35, 34 | 80 |
| C1 alone | 83 | 56 | 58 | 57, 55 | 25 |

- **Wrong guess:** that the collector matters. The three differ by less than the noise.
- Less inlining saves 100 core-seconds of each JVM, which is 45 seeds, and no speed is lost. `simulate` has those options. Still less costs a third of the steady speed.
- A seed still takes about 2 core-seconds. So run long ranges in one JVM.

**A limit in real time fails sound seeds.** At idle priority on a busy host, eight of eight seeds exceeded their 90 s with 19 core-seconds between them. The limit now counts the thread's processor time.

**Lease extensions** had no fault aimed at them: a worker asks for one only when its renewal is overdue. A new kind of fault for every seed would have changed every seed's draws, and so all the recorded seeds of the seeded bugs.
One seed in 17 now drops a worker's commands or reports, repeats some of those and of its extension frames late, and arms a further fault at an extension frame.

## What the ordinary seeds found

In one JVM for 10 to 20 minutes, a seed took 1.1 to 1.6 core-seconds, compilation included. 5,882 seeds between 2,000,000 and 2,007,036 ran on five successive builds, and three failed. They were found after the code was frozen, so none is fixed.

| Seed | Commit | Failure | Cause |
|---|---|---|---|
| 2004028 | 42e267df | A task restarted from an older state than its origin had stored | The origin's one copy was on a disk that came back stale, and the host with the other three was cut off. The task lost under 7 s of work |
| 2005442 | 42e267df | The same | The machine that had just received a final state lost its power and its disk, while its site was cut off from the other copies. The task lost under 3 s |
| 2006413 | fc6d9fdf | `move_dropped` | In a city that is being upgraded, the reconciler drops a winner without a state store, but the selection does not exclude such sites. The one upgraded site with room lost every round on price. The selection should filter them |

The first two are the documented choice to continue from the newest state that can be reached. The seeds' check is stricter than that, and I left it so.

## The release's seeds

19,183 further ordinary seeds, between 2,007,044 and 2,026,239, ran on 6b595508 at 0.9 core-seconds each. Two failed. Neither lost data or ran a task twice, and neither is fixed.

| Seed | Failure | What is known |
|---|---|---|
| 2015880 | `answer_deadline` | One of three voters was down and another paused. For 3 s after that pause, answers were late or `unknown`. The seed passes on 0ec5e61a, which does not show that the cause is new |
| 2025372 | A node exited | `LocalNode.mayFoundGroup` took the first element of an empty list |
