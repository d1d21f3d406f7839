# The origin's checkpoint fell behind after a link cut, during its outage, and on a thin uplink

**Found by** a model that reproduced the project's known limits.

**How it showed.** One link cut lost 14 s of work. An origin's outage of 20 s, followed by the loss of the host, lost 21 s.
Sixty tasks with 900 KB of state on 30 Mbit/s lost up to 44 s. No status said so.

**Cause.** A state had one route, from the host to the origin. Witnesses kept the host's lease alive while that route was down.

**Fix.** Once the origin has not replied for 1 s, the host gives each task's status to the witnesses every second, and a completion at once.
A large state goes to one witness, which stores the blob. `StatusRelay` keeps the newest status of each task until the origin acknowledges it, so it also serves an origin that returns after the host is gone.
The origin takes only the state, the running time and a completion from it. It must not count as contact, or the lease would never be revoked.

The witness keeps this in its leader's memory. It is a third copy, and a row would make every witness write each state of each guest during an outage.
So the state is older if the origin is down, the host is lost, and then each witness that has it also fails over.

A site with one voter also sent at a third of `checkpoint_rate_mbps`, since the rate was always divided by three. It is now divided by the number of voters.

**What bandwidth cannot carry.** Those 60 tasks produce 108 Mbit/s, so no protocol keeps all of them within 10 s on 30. Admission cannot refuse them either, since a task does not declare its state's size.
`CopyDelays` now gives each a `checkpoint_error` while its copy is more than 5 s behind what its host reports. The other 5 s are the interval between blobs and a renewal.

The bound holds for any protocol that sends whole states: a task's copy is within 10 s only if one of its states arrives in every 10 s. That is 54 MB for those 60 tasks, and the rate carries 37.5 MB.
States are opaque, so compression or deltas help only some. Sending faster breaks the rate that the operator has set, and stopping the tasks ends their service.

**Tests.** `OriginCopyTest`. Its `statesBeyondTheCheckpointRateLoseAtMostTenSeconds` is expected to fail.

**Cost.** While an origin is silent, its hosts send its small states to up to three witnesses, and its large ones to one, which stores them.
