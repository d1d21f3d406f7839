# A TLS client's close makes its expired request look new

**Found by** a model that tested the clients and connectors from outside. **It is open, and has no test.**

**How it showed.** curl sent a cancel without a key to a paused node, and gave up after 5 s. The task was cancelled elsewhere, and its id was placed again. When the node
resumed, it cancelled the new task: 9 of 9 times, and never without TLS. It still did so 3 of 3 times on 1b2081b4.

**Cause, by reading.** A request is dated by the last data on its socket, which is then the client's `close_notify`.

**Not yet tried.** If a read ends with that alert, bound the request's age by the API loop's last poll, as for a request that has others behind it.
