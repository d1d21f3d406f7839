# Why a move still passes four syncs

A move waits for four commits in sequence: the winner's hold, the origin's decision, the winner's confirm, and the stored answer. We looked for one to take off the path, and built none of these.

| Option | What stands in its way |
|---|---|
| Answer before the answer is stored | The leader answers `started: true`, fails, and the winner is cut off. Its successor has the same ledger as if the confirm had been lost. Within 2 s it must answer a retry, and either answer is wrong in one of the two cases |
| Store the answer with the decision | It would say `started` of a task that has not started |
| Bid before the hold is stored | A deposed leader could bid. The source would then stop for capacity that does not exist |
| Overlap the decision with the hold | Only for a task that runs nowhere. An offload's decision contains the state of its stop, which follows the bid |
| Send the confirm during the decision's commit, and a permission to start after it | It is safe, if the winner stores "may have started". It needs a further reservation state and message, in every rule about a lost winner |
| Answer once a quorum has the answer in memory | It survives every failover, since no incarnation votes with a log from its disk. It does not survive a power cut of the site, after which a retry could get another answer |
| Bid once a quorum has the hold in memory | An accepted bid is the winner's durable record of the award. The origin would save a placement before it |

Only the fifth keeps every promise. Under load it also needs a start command that overtakes other outputs, and it cannot carry the first lease of a pair of sites.
It adds a message and a record to each move, to gain one sync: about 4 ms of a wait of 140 on the hosts of the full-size runs, whose origins were short of processor time.
On slow disks it would gain a fifth of the wait. There, [a status that waited for other tasks' commits](deferred-followers.md) cost as much, and needed no change of the protocol.
