# Past saturation, only the Java client's answers are in time

**Found by** a model that measured [the client's throttle](client-throttle.md). **It is open.**

**How it shows.** A client that ignores `Edgebid-Busy`, or uses its own idempotency keys, gets late or `unknown` answers from a saturated site.

**Cause.** Two parts. On real processes a refusal costs about a sixth of a placement, so enough requests saturate a node whatever it decides: no rule in the node can fix that part.
Below that rate, the site still admits more than it can finish in time. By reading, its window starts at 1,024 requests and narrows only after slow answers, and placements also cost time later, when their tasks end.

**Test.** `SaturationTest` isolates the second part. It charges 10 ms for each change of capacity and nothing for a refusal. At 15 requests a second all are answered. At 100,
210 of 300 were not, and that case is expected to fail. With the tasks at another site, the origin refused the excess and answered all in time.

**Not tried.** A window that follows the measured time for each request. The attempts so far are in [the admission queue](admission-queue.md) and the throttle's entry.
