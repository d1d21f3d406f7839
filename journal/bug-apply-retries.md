# `apply` retried with new keys, and a silent site delayed all others

Found by a model that read the clients' code.

## Symptom

After an unknown outcome, `apply` repeated a `PUT` or a cancel with a new idempotency key. A short task that had completed meanwhile would run again, and a
cancel could end a later task. Each change of a site that fell silent held one of the 128 shared permits for 6 attempts of 2 s: 31 minutes for 20,000 changes, by calculation.

## Cause

The retry loop took each request for idempotent by itself, and kept no state for a site.

## Fix

`SiteCaller` keeps the key until the site has answered it, and fails a site's remaining requests unsent after 30 s without any answer.

## Test

`SiteCallerTest`. Neither was reproduced on real processes.

## Cost

A site that returns after 30 s gets its remaining changes only from the next `apply`.
