# A request was refused as `no_capacity` beside room, or as `site_unreachable` for a removed site

Seen in a run on separate hosts, and by a model that followed the manual as a new user. Traced by reading.

## Symptoms

1. With more than four sites in reach, a request was refused although one had just gained room.
2. After `site remove`, a refusal for lack of capacity said `site_unreachable`.

## Cause

A report that a site is full rules it out for up to 5 s, which bounds futile announcements. The refusal rested on such reports. A removed site stays a candidate until the directory changes.

## Fix

Before it refuses a submission, offload or update, the origin requests a new report from each site that it has not asked (`ReportRefresher`). All negotiations share one request per site in 0.2 s.
Announcing to those sites instead would cost a message for each task and site. A removed site counts for no reason of a refusal, until a failover: a new leader does not know of the removal.

The 13 and 21 refusals of the run on separate hosts have no record left, so this cause is shown only for the simulated case.

`no_reply` for a healthy site in a history is true as [documented](../docs/events.md): another site's bid won before its reply came.

## Tests

`RefusalReasonTest`: `roomThatIsNewerThanEveryLoadReportIsFound` and `removedSiteIsNotTheReason`.

## Cost

Such a refusal takes up to 0.2 s and a round trip longer. An origin that refuses all the time probes each site in reach five times a second.
