# A cut of just under 2 s stopped tasks on a long link

**Found by** a model that tested moves from outside.

**How it showed.** 7 of 24 cuts of 1.97 s killed and restarted processes at a round trip of 300 ms, and 2 of 39 at 140 ms.

**Cause.** A process is killed 3.5 s after the request that last renewed its site lease: 4 s, less the drift and the executor's margin. That had to cover the renewal interval of 1 s,
the round trip that the cut interrupts, the cut, a retry after 0.3 s, and another round trip. The simulator had no kill margin, so it never saw this.

**Fix.** The host shortens the interval by two round trips where they do not fit, and asks at every tick while a lease is over 2 s old. These further requests list no tasks.
A longer lease would have delayed every recovery from a lost host.

**Test.** `LongLinkCutTest`.

**Cost.** Above a round trip of 50 ms, a host sends more small requests: one more a second at 300 ms, and up to ten at 500 ms. The origin confirms its leadership for each grant.
