# A refused offload restarts an automatic move's preparation

**Found by** a model that read its own fix for [a refused request that dropped a winner](bug-refused-request-drops-winner.md). It was then reproduced in the simulator.

**How it shows.** A drain prepares a task at another site. An offload drops that winner, and is then refused. The drain negotiates and prepares again. The task keeps running throughout, and only the drain is late.

**Cause.** The offload may need that winner's room, so it frees the room first.

**What was tried.** Taking over the winner as it is placed an offload over its latency limit, since the answer had no fresh sample of the link, and was undone.
Negotiating beside the winner would refuse an offload for which only that site has room. Taking it over after a fresh sample should work, but needs a further waiting state of a move, and is not built.

**Test.** `RequestDuringPreparationTest.refusedOffloadLeavesADrainItsWinner`, expected to fail.

**Since release 0.6.0** that test is no longer marked as expected to fail, and passes.
