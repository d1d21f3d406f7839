# The client never tried a fourth node

Found by a model that tested the clients from outside.

## Symptom

With nodes 0 to 2 of 8 paused and replaced as voters, every command failed with "no node of the site answered".

## Cause

A call kept at most three attempts open, and never abandoned one.

## Fix

The limit is gone; the 300 ms between attempts and the budget for duplicates still bound the load. After three silent nodes, a health request goes to all others at once,
so that a command finds the live ones among 40. The test that asserted the limit now asserts one attempt for each node.

## Test

`SiteClientTest.findsTheOnlyAnsweringNodeOfALargeSite` and `answersUnknownAfterOneAttemptForEachSilentNode`.

## Cost

Up to seven attempts of a call at a silent site. The first call of a new Java client is still unknown if its first seven nodes are silent.
