# A late retry got 0.4 s more

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A cancel with `Edgebid-Request-Age-Ms: 1980` waited 250 ms more at a paused leader, and was executed 2.2 s after its first attempt. No later task was seen to end by it.

**Cause.** `Gateway` takes any age from 1.6 to 2.025 s for 1.6 s, so that a late retry has time to fetch its stored answer. It told the leader that age too.

**Fix.** The leader gets the true age, up to 1,975 ms. The cap stays because the header ends at 2,000, and a client that repeats an `unknown` cancel with that value must be able to succeed.
So such a retry can still take effect just after its 2 s: by 50 ms, plus the delay within the site that `LeaderClock` cannot tell from its own error.

**Test.** `ExpiredRequestTest.lateRetryThatTheNetworkDelaysPastItsTimeoutIsNotExecuted`.

**Cost.** A cancel, drain or removal that states 2,000 gets 503 if it needs over 25 ms to reach the leader. It can be repeated without the header.
