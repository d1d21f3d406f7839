# A declared fleet

**Problem.** Changing a camera meant cancelling it, waiting 10 minutes for its id, and submitting it again. Nothing compared a city with a list.

**How a task changes.** Only the last option was built; the others were rejected on paper.

| Option | Result |
|---|---|
| Cancel and submit in the client | The camera is dark for a model load, and a refusal loses it |
| Resize the reservation in place | Needs no spare room, but a second cutover path, and a move anyway when the task no longer fits |
| A move whose winner has the new spec | Chosen. Preparation, deadlines, owed moves and failover apply as they are. It needs room for both versions until the cutover |

The spec changes in the transaction that advances the epoch. If the winner is lost before the start, the source resumes with `previous_spec`, and the update stays owed.

**The difference is computed by the origin** (`POST /v1/diff`). A status has no parameters, since they may hold a password, and only the site knows its defaults.

**Pruning** is limited to the kinds and origins in the file. Labels would be more exact, but add a stored field; pruning everything would cancel chats.

**Figures** (`tools/measure/time-apply`; 120 sites, 360 processes, one busy 32-core host, simulated executor, one run):

| 15,000 cameras | Time | Target |
|---|---|---|
| New | 6.3 s | 30 s |
| Unchanged | 2.5 s | 5 s |
| 500 changed, half of them to a model that no machine had | 3.2 s; service gap 6 ms at the median, 34 ms at most | 100 ms |

**What failed.** Ten example tests passed while 29 of 600 seeds of `UpdatePropertyTest` halted a leader. An update that no site took waited for an eviction
like a submission, and the move's state machine rejected the next transition. Such an update is now refused.
