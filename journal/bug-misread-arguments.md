# A unit, a `--site` and a number in a `PUT` were ignored

Found by a model that tested the clients from outside.

## Symptom

`--duration-s 7d` ran a task for 7 seconds. `cancel --site harbor` with another site's http `--url` cancelled that site's task. `PUT` read `"memory_mib": 8.000` as 8, which `POST` rejects.

## Cause

Java's parser takes `d` and `f` as suffixes. Only TLS checked the site. `PUT` passed its body through a tree of doubles.

## Fix

Decimal options are parsed as `BigDecimal`. With an http URL, `--site` is compared with `/v1/node` of the first node that answers. The tree keeps numbers as written.

## Test

`ClientCommandTest.rejectsInvalidUsageInOneLine`, `ApplyCommandTest` and `TaskIdRoutesTest.putChecksNumbersAsTheyWereWritten`.

## Cost

One more request with an http `--url` and `--site`.
