# Unread event streams kept a node's 64 slots

Found by a model that tested the clients from outside.

## Symptom

64 idle streams that nobody read were still open after 40 s, and the next client got a 503.

## Cause

The 10 s start when a write blocks. Until then, the client's kernel acknowledges every heartbeat into its receive buffer, and the node's own kernel queues up to 4 MiB more.
A client that reads and one that does not send the same acknowledgements while there is room, so the node must use up that room to tell them apart.

## Fix

While all 64 slots are taken, each stream gets 16 KiB of spaces before one line a second. `TCP_NOTSENT_LOWAT` limits the node's own queue to 64 KiB, which also exposes a client whose host has gone.

Closing the oldest stream for a new one was rejected: 65 live clients would evict each other for ever. Padding all the time would cost every client 128 kbit/s.

## Test

`EventRoutesTest.idleStreamsThatNobodyReadsGiveWayAtTheLimit`, which also checks that a reader stays.

## Cost

1 MiB a second from a node at its limit. With Linux's default buffers a slot is free after about 25 s, and later if the client's buffer has grown. Below the limit an unread idle stream stays open, and denies nothing to anyone.
