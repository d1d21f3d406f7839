# A removed machine stayed listed as draining

**Found by** a model that tested the operator's tools from outside, by reading. The simulator confirmed it.

**Symptom.** After a drained machine had left the inventory, the site's status and its metric still counted it.

**Cause.** The status showed the ledger's row as it was.

**Fix.** It lists only the machines of the directory. The row stays: a leader with an outdated directory would otherwise end the drain of a machine that was just added.

**Test.** `DrainTest.removedMachineIsNotListedAsDraining`.

**Cost.** None. A machine that returns under the same index is still draining, and is listed again.
