# The districts of a failed update kept the working version from recovering

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A task allowed every district. A `PUT` with a looser latency limit allowed only a distant one, and failed to prepare. When the host was lost, the origin was empty, but the failed version started and failed in a loop.

**Cause.** The old version got its own districts back only if [the two lists had none in common](bug-recovery-ignores-owed-districts.md). Here they had one, in which the old version fitted no site.

**Fix.** If a recovery or a latency move finds no site in the common districts, and the update has failed to prepare, it is tried at once in the old version's own. Only then does the failed version get its turn.
Dropping the restriction at the first failure would be simpler, but would leave the requested district although it has room.

**Test.** `OwedUpdateTest.oldVersionLeavesTheDistrictsOfAFailedUpdateOnlyIfItFitsNoSiteThere`. The finder's script passes on real processes.

**Cost.** One more negotiation in each round of such a task. A drain, offload or recall still keeps to the common districts.
