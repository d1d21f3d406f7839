# The last failing seeds

Release 0.3.0 failed 5 of 100,000 seeds, each for another reason. A change to the protocol gives every seed another schedule, so fixing those five
proves little: the rate of each kind must fall. We therefore ran about 180,000 seeds of that code, and traced one or two of each kind.

| Kind | Seeds | Cause | Change |
|---|---|---|---|
| `task_stuck` | 89880 | **Product.** A shed to a bad machine that the task had not tried reset its count of failed moves. Its penalty never doubled, and it was pulled back to bad hardware every few minutes | The count survives |
| `unknown` with a quorum | 42714 | **Product.** The leader's disk stalled for 1.1 s in the sync of an answer that both followers had. An earlier stall had raised the followers' timeout to 300 ms | See below |
| `move_dropped` | 65143, 158000 | Checker. A later shed that was answered `unknown` had replaced the move, and such a shed lists no tasks | It counts as a later request |
| `move_dropped` | 67218 | Checker. The origin had no forwarding uplink for 20 s. The move then began, and its stop outlasted the run | A move that is within its deadline is in progress |
| Lost state | 66834 | Checker. SIGTERMs had cost the site its quorum, so no second disk could take the last state | An observed quorum outage is a fault, whatever caused it |
| `refused_offload_moved` | 140474, 213297 | Checker. An automatic move had been prepared before its source restarted | Its commitment counts for as long as it lasts |
| `task_view` | 120052, 175664 | Checker. The API allows `cancelling` to end as `completed`, but the rule demanded that the needless rerun had started | A reservation of the rerun is enough |
