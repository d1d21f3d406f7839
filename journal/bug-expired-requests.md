# A resumed node executed requests of any age

Found by a model that tested the clients from outside.

## Symptom

A client sent a `DELETE` to a paused follower, gave up, repeated it elsewhere, and created the task again. When the follower resumed, it cancelled the new task.
A drain returned in the same way, and a `PUT` of the old version dropped an acknowledged update.

## Cause

The gateway cut every age to 1.6 s, so that an overdue retry can fetch its stored answer. The leader tested the age only of placements that need a winner.

## Fix

The gateway marks an age above any that a client can state as past the timeout, and the leader counts a forwarded request from its arrival in the socket. Past 2 s, a request gets only its stored
answer. Without one, a cancel, drain or site removal gets 503, and a move or update is refused before it replaces anything.

An earlier request of several in one socket still looks new. [Delays within a site](bug-delayed-requests.md) were fixed later.

## Test

`ExpiredRequestTest`.

## Cost

A cancel that waits 2 s at a saturated node must be repeated.
