# Bad backhaul

## Problem

Release 0.5.0, on 34 real processes in nine sites and three districts:

| Fault | Cost | Cause |
|---|---|---|
| Cuts of 3 s at an origin | 57 of its 70 remote cameras restarted | One fixed lease of 4 s |
| A district loses its backhaul | Other origins' chats there ran nowhere for 27 s | Most of their witnesses were in that district |
| A full origin is cut off | 15 of its cameras waited over 10 s | Its stopped guests kept their slots for 10 s |
| 300 ms more on every path, for 8 s | 137 of 161 remote tasks moved, 73 of them to another host | The estimate of a link outlasted the delay |

## A longer lease

Every wait for a lease that may have been forgotten was a fixed 4 s, so a longer lease alone would run a task twice.

| Option | Verdict |
|---|---|
| Every grant is longer, also a witness's | A witness's new leader would have to wait for the city's maximum, and a host would have to store the length and acknowledge a lower one |
| A constant maximum for every such wait | Each restore would take 5 minutes, also in a city that never sets the key |
| **Only the origin's own grants are longer** | Witnesses and hosts store nothing. The last grant before a cut is the origin's, unless the origin is down too |

That leaves two parties that can forget a long grant:

- **The origin's next leader,** whose directory may have a lower value. The ledger has a bound, which is raised before the first longer grant, and lowered once a term has outlasted it.
- **A restored origin,** whose backup may predate the setting. Every site's ledger has the highest value of any site in its directory, and lowers it only after ten minutes. Replies to the restored site carry it.
  If that site reaches no other, it relies on its own files, as it does for the list of sites.

## A timeout for each task

An origin ends all of a host's tasks with one revocation, and only a revocation stops the witnesses from renewing.

| Option | Verdict |
|---|---|
| Revoke after the longest timeout among the host's tasks | One task would delay the recovery of all others there |
| A generation for each value | Witnesses store one revoked id for a pair of sites, and every table of leases has the host as its key |
| Only for `return` tasks, which no witness renews | A chat with a long context has the most to gain |
| **A task lease for each value, which can outlast its generation** | Chosen |

The generation is revoked when the site's own timeout is over, which ends its other tasks and all grants of the witnesses. A task lease then ends with the origin's last grant.
If the host asks before that, the origin opens the next generation with the same task leases, and nothing restarts. After a restore it never does, since lost entries may have ended them.

The revocation is why a task can only lengthen its site's timeout. A restored origin cannot know what its forgotten tasks had set, so the directory bounds that, with `max_disconnect_timeout_s`.
Hosts never get the field, so one of release 0.5.0 takes such a task, under the usual lease.

## Witnesses

The old order avoided the origin's district first, and treated the host's like that of another witness. With three districts, it often put two witnesses beside the host.
The order now first keeps a majority outside the host's district, then outside the origin's. With three districts all three share the third: its outage alone harms neither party, and no spread survives more.
A lease's witnesses are reconsidered every 10 s, which also repairs those of release 0.5.0.

## Flaps

A site counts as flapping for a minute after it left a request unanswered for 1 s and sent nothing for 2 s. An overloaded site still sends something. A cut of the origin itself counts against nobody.
The first version took any second without an envelope for such a cut, which an idle city of three sites always has.

## A delay on every path

We first blamed the estimate, whose window outlasts a delay, and capped it by the latest two probes. On real processes 49 tasks still moved to another host.
Their searches had begun in the delay's last second, and found a winner just after its end. Refusing such an award if the source is within the limit again was not enough either, since the source's next probe can be 2 s away.
It is now also refused for 3 s after the winner's own link has recovered. On real processes, delays of 1, 2 and 4 s then moved no task, and one of 8 s moved 79 of 164, all of them home.

## Results

The city of the first table, on 8 cores. No run had a violation.

| Fault | Result |
|---|---|
| Three cuts of 3 s and one of 5 s, with a timeout of 5 s | None of about 120 remote tasks stopped |
| The same cuts, with that timeout on each task and none on the site | None of 100 to 126 remote tasks stopped |
| A district loses its backhaul, in two runs | Other origins' 15 and 13 chats there ran nowhere for under 1 s each. Three and four whose origin was cut off too waited for it |
| A full origin is cut off | Its own tasks had 159 of its 160 slots after 5 s. The 16 that still waited had no room |
