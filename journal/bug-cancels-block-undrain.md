# A flood of cancels blocked an undrain and `site remove`

Found by a model that tested the fix for [repeated cancels](bug-cancel-ends-later-task.md) from outside.

## Symptom

After 104,000 cancels of absent tasks with long ids and keys, the end of a drain and `site remove` got 503 for up to 10 minutes.

## Cause

That fix stopped displacing stored answers. Cancels, drains and removals shared one limit, and only the cancel of a live task and the start of a drain could pass it.

## Fix

Drains and removals have their own class of stored answers and open requests, so no number of cancels affects them. Past its own limit, a class still takes what changes something:
the start of a drain, a first removal, and, up to twice the limit, the end of a drain. Before ledger format 5 the two classes share their storage, with the same exemptions.

## What stays open, and why

Past 32 MiB of answers in 10 minutes, a request that would change nothing gets 503. No bounded ledger avoids this and keeps the promise on retries:

1. A cancel that is answered 404 must get 404 again for 10 minutes, also once its id is in use. Otherwise its duplicate ends a later task.
2. A cancel with a new key must end that task.
3. So the site must tell every answered key from every new one, which takes storage for each key. The number of requests has no bound.

| Alternative | What it gives up |
|---|---|
| Displace the oldest answers, as 0.4.0 did, or answer without storing | A duplicate can end an acknowledged task |
| A Bloom filter of keys | A false positive rejects the cancel of a live task, and a full filter rejects all |
| Admit no task for 10 minutes after an answer that was not stored | A runaway client stops the whole site |
| Store a digest of each key | Only moves the limit |

The same holds for a client that starts and ends a drain in turn until their answers take 64 MiB. Then the end is rejected.

## Tests

`ControlRequestTest`. Its `cancelOfAnAbsentTaskIsAnsweredPastTheLimit` is expected to fail.

## Cost

Up to 64 MiB more in the ledger, if a client floods a site with drains.
