# `apply` retried with new keys, and a silent site delayed all others

Found by a model that read the clients' code, and one that tested them from outside.

## Symptom

A site was killed during `apply --prune` of 1,500 renamed cameras. A healthy site's three replacements started 135 s after their cancels.
By reading: after an unknown outcome, `apply` repeated a request with a new idempotency key, so a short task could run twice, and a cancel could end a later task.

## Cause

Every site finished its cancels before any site created a task, and each change of a silent site held one of 128 shared permits for 6 attempts of 2 s. The retry loop took each request for idempotent by itself.

## Fix

`SiteCaller` keeps a key until the site has answered it. Requests to a silent site use permits of their own, and fail unsent after 30 s without any answer.
A step waits only for the sites that have answered everything. Fully separate sites were rejected: one site's cancels free capacity for another's new tasks.

## Test

`SiteCallerTest` and `SilentSiteTest`.

## Cost

A site that returns after 30 s gets its remaining changes only from the next `apply`.

## A regression

A model found it by reading. After one unanswered request, as in a failover, the other sites no longer waited for that site's cancels. Their new tasks could be refused for
room that was about to be free, and `apply` failed. It now repeats the changes that were refused meanwhile, once all cancels have ended. Waiting longer instead would only move the limit.
`SilentSiteTest` fails without that.

## A gap: slow stops

A model found it from outside. A file renamed the three cameras of a full site, whose processes took 2 s to stop: `0 created, 3 cancelled, 3 failed`.
`apply` took the answer `cancelling` for freed capacity. If a change is refused after such an answer, it now waits for those tasks' stops and repeats the change.
Waiting before the first attempt would delay the tasks that fit. `SlowCancelTest` fails without the fix.
The cost: a run with a refusal and a task that stays `cancelling`, as at a cut-off origin, takes 310 s.
