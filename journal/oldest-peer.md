# Release 0.5.0 as the oldest peer

**Problem.** 77 lines in 42 files tested a ledger format, so that one city could mix releases from 0.2.0 on. The redesigns of the move, the states and the voters would each have had to carry those branches.

**Decision.** A rolling upgrade works from 0.5.0 only. Stored data of every release still opens.

- A leader raises an older ledger to format 5 as the first record of its term. Only the replay of a log still tests for that format.
- A node drops envelopes and worker reports below format 5, and logs why. Accepting them would have been silent: such a peer ignores the fields that keep a task from running twice.
- An empty ledger still starts at format 2. Starting it at 5 looked simpler, but a log without a snapshot replays from the empty ledger, and record counts would then differ between releases.

Six known issues concerned only mixed releases, and went with their tests. One of them would have returned with format 6: a sole voter raised the format before it had heard the older nodes that were to fill its group.
The format now rises only while a group has all of its voters, which replaces two narrower rules.

## What the change found

- Drawing the group's nonce earlier shifted the simulator's random numbers, and two tests of warm bidding failed. Restoring the order would have hidden the cause: of two sites with exactly the radius's round trip, selection left out the second.
- The second checker had eleven exceptions for older releases. All are gone, and `.ci/check-faults upgrade` now upgrades a city of 0.5.0 under load.
- Its first run, with 4 sites of real processes and 30 requests a second on 8 cores of a loaded host, made 24,361 calls with no overlap, overcommit or lost state. It did miss timing rules: three restarted nodes needed over 25 s to rejoin, of which the one that was traced spent 24 s starting its JVM, and 15 reads showed tasks that had worked over 0.2 s too long. The check in CI has 3 sites and 15 requests a second on 16 cores.
- That run also crashed the checker, which took a host's own reservation for a move between its machines for a task of that host.
