# Late states were dropped, preferred or lost in silence

**Found by** a model that tested saved and relayed states, by reading the code. Another showed the last row on real processes, after an orderly stop of a city.

| How it showed | Test in `LateStateTest` |
|---|---|
| A placement that never started invalidated a late state | `placementThatNeverStartsKeepsTheStateUsable` |
| A replaced execution's state outranked the final one of its successor | `finalStateOfALaterExecutionOutranksTheLateState` |
| No error, once the restarted task had worked past the state | `lossIsShownAlthoughTheTaskHasWorkedPastTheState` |
| No error for a final state that the host's ledger had | `finalStateThatOnlyTheHostsLedgerHasIsShownAsLost` |

**Cause.** A state was identified by its epoch and its running time. Neither says which execution reported it, nor from which state the next one continued.

**Fix.** A checkpoint has the version of its state: the fencing token, the running time at its first report, and whether it is final. It also has the versions from which the last three executions continued.
The token orders states. A late state is stored while no later execution is known to have started. Otherwise it is compared with the version from which the task continued.

The epoch of the last start in the task's record was the first plan. It misses restarts within a host, and the history must outlive moves. The checkpoint already travels everywhere.

A confirm may be on its way when the state arrives. An error at that moment would be false if the placement never starts, so the origin checks the running time in the report of the start.

**Also fixed.** A late result whose blob was lost was never acknowledged, and its host declined the task for good. `LostBlobs` now clears that blob too (`lateStateWhoseBlobIsLost...`).

**Cost.** Up to 90 bytes for each state. A state of release 0.4.0 has no version, and is ordered as before. A late state that is over four executions behind is shown as lost even if it was used.
