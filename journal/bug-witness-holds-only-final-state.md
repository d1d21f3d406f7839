# A final state was lost with the one witness that had it

**Found by** a model that tested the fixes of states on real processes, and one that read the relay.

**How it showed.** A host got SIGTERM while its origin was silent, and exited. Its tasks then restarted from an older state, or from nothing, without a `checkpoint_error`, if:

1. the first witness had been cut off from the origin a few seconds earlier, together with the host;
2. that witness failed over before the origin returned.

**Cause.** The host counted a state as handed over once one witness had it in its leader's memory. It chose that witness by a claim to hear the origin, which is up to 5 s old, or took the first if it had not asked yet.

**Fix.** A state counts as handed over once every witness that replies has committed it.

- A witness writes each relayed state and completion to its ledger (`RelayTable`), acknowledges it after the commit, and removes it at the origin's acknowledgement. That includes periodic states:
  a failover of the witness after a crash of the host lost the origin's whole outage in the same way.
- Final large states go to one witness after the other, those that hear the origin first. The claim now only orders the copies.
- The host takes its open stops from its ledger. With over 256 guests, it could exit before a stop had had its turn to be relayed.
- A witness whose disks have all lost the blob relays its versions, and the origin shows the loss.

Waiting for a fresh claim was rejected: the link can fail just after any claim. Sending to all witnesses at once was too, since a thin uplink would then deliver a third of the states within the 30 s.

**Tests.** `WitnessRouteTest`: `hostThatHasNotLearned...`, `stateSurvives...`, `periodicStateOfALostHost...` and `stateThatEveryWitnessHasLost...`.

**Cost.** A host that shuts down without its origin sends each large final state up to three times, and exits about 1 s later for each further witness, plus the transfers. The limit stays 30 s.
While an origin is silent, each of its witnesses writes a ledger row for each new state. A witness whose ledger format is below 5 still has them only in memory, and the host does not count it.
