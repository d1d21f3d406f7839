# An absent origin kept a bidder full and idle

Found by models that tested moves and the operator's tools from outside.

## Symptom

An origin was cut off or paused while 12 of its offloads were preparing. The winner had 12 of 12 slots committed and ran nothing, still after 645 s.
A site that was down during `site remove` kept the removed origin's slots for good.

## Cause

A prepared task is a commitment, which only its origin released. So is a task that has stopped for a move, or because its lease is over.

## Fix

`IdleReservations` counts from the origin's last lease grant, which shows that messages pass both ways. After 4 s it releases the prepared tasks, which have never run.
After 10 s it returns the stopped ones, which frees their capacity and keeps their checkpoints. Origins of every release handle both.
A task that witnesses keep running is not touched.

The second timeout is longer because a stopped task otherwise continues in place, without a negotiation. Freeing everything of an origin that is not in
the directory was rejected: a leader with an older directory would stop a new site's running tasks.

## Test

`IdleReservationTest`.

## Cost

An origin's outage of over 4 s restarts its preparations. After one of over 10 s, its stopped tasks compete for room again.
