# An update that failed to prepare blocked its task's drain

Found by a model that checked a record of requests under faults. After a PUT with a bad parameter, a drain left 4 of 4 tasks `task_busy` for 150 s beside empty sites.
SIGTERM took 111 s, and a latency move 25 s.

**Cause.** `FailedWinners` kept one backoff for each task, and it applied to every move. When it ended, the update was retried at once and started the next one, so no eviction found the task movable.
An owed recall that kept failing did the same, and the backoff outlived a cancel and a resubmission.

**Fix.** Penalties belong to one spec of one submission, and each cause has its own backoff. An update that backs off also gives up its turn after a refused latency move, which it would otherwise hide for 30 s.
A backoff for each spec alone was not built: a recall and a drain move the same spec.

A preparation that took over 60 s to fail outlasted the previous penalty, so each failure counted as the first and was retried at once. The record says that it is not, and it now gets the full delay.

A model that tested those fixes from outside found that failures after 25 to 60 s still blocked a drain for 126 s. Their first delays were 0 to 2 s, and a source asks for no move until 2 s after the last notice of a preparation.
An update now waits at least 3 s after each failure. Aborting the retry for the drain was not built: a drain that finds no room would then abort every retry, also one that would succeed and empty the site.

**Test.** `FailingPreparationTest`.

**Cost.** A task whose preparations fail for several causes makes sites load its model more often, by the number of causes.
After a failover of the origin, the next failure of a failed update delays it by 30 s. An update tries its second winner 3 s later. A drain or SIGTERM still waits for the one preparation that is under way.
