# A busy host's crash lost up to 40 s of state

**Found by** four models that tested from outside, each on its own.

**How it showed.** A host with 900 to 1,400 tasks was killed. 5 to 20% of its guests continued from a state that was over 10 s old, with no `checkpoint_error`.

**Cause.** Above 256 tasks, each lease renewal carried each state with probability 256/n. The age of the origin's copy was geometric, and had no bound.
n also counted the host's own tasks and those of other origins.

**Fix.** An origin with up to 256 tasks at a host gets every state with every renewal. Above that, `StateSender` gives each task one turn in 30 ticks, and sends its
state as a status of its own. After one lost message the copy is still under 8 s old. The renewal, on which the lease depends, stays small.

**Not chosen.** Sending only changed states needs an acknowledgement for each, or a lost one is never repaired. Putting all states into the renewal makes it 16 MiB at the limit of 4,096 guests.

**Test.** `OriginCopyTest.busyHostKeepsEveryTaskWithinTenSeconds`.

**Cost.** At that limit, with states of 4 KiB, the host sends 45 Mbit/s to the origin instead of 8, and the origin writes 1,365 rows a second instead of 256 (computed).
