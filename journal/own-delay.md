# A node's own delay

Two symptoms had one cause: a node took its own delay for evidence about another.

- An origin that had been paused for 2.1 s marked every remote task's host as unreachable. It knows only that it has no news, so the tasks are now
  not ready, with the reason `its origin has had no leader`. A host that is really cut off is marked 2 s later, by the silence that the origin has observed.
- Hosts that were short of processor time lost their tasks to `latency` moves. A sample ran from the sender's clock reading to the receiver's read of the socket, so it
  contained four waits for a processor. Emulation on one host left them all out, which is why no benchmark there showed it.

## Options for the sample

| Option | Result |
|---|---|
| Subtract timer lateness, or discard samples while it is high | Not built. An average says little about one message, so a sample could become too low, and a node that is always busy would never see a link change |
| The kernel's `tcpi_rtt` | Not built. It is smoothed, so it cannot verify a link after a request, and it ends at a proxy |
| `tcpi_last_data_recv`, as the API uses | Not built. Its resolution is a timer tick, 4 or 10 ms, against limits of 10 to 50 ms |
| **`SO_TIMESTAMPNS` at the receiver, and the queueing delay in the frame's header** | Chosen. One more system call for each read from another site |

Netty discards the timestamp, so the connection's buffer allocator peeks before each read, without copying. The timestamp is the wall clock's, and a lease must
not depend on that. So the conversion takes the lower of the clock's offsets before and after the arrival, and never goes back beyond the last time that the socket was empty.
The header's time field was 0 in production, and 0.2.0 ignores it, so mixed cities work; a sample there is corrected only in part.

In `ArrivalTimeTest` either node's loop stalls for 400 ms. Six of nine cases failed before: all on a real link and on an emulated one without a shared clock. Emulation now adds its delay to
the corrected arrival time. A real sample can still be too high, never too low: if frames share a read, which has the last one's timestamp; if a follower relays it; or if the sender is preempted inside its write.

## Measurement

Two sites of three processes on one 32-core host that was busy with other work, 20 ms apart, emulated without a shared clock. 40 tasks with a limit of 24 ms are offloaded.
The host site's processes are then stopped for 130 ms in every 137. After 25 s the link changes to 30 ms, and the throttling continues. Three runs each:

| | Median round trip, ms | Tasks moved in the 25 s | All moved after the change, s |
|---|---|---|---|
| 0.2.0 | 90, 90, 108 | 40, 40, 40 | |
| Corrected samples; a move at a median over the limit | 22.1, 20.4, 21.6 | 0, 0, 0 | 21.9, 6.6, 7.2 |
| Corrected samples; a move at a lower quartile over the limit | 21.7, 20.5, 20.9 | 0, 0, 0 | 6.8, 6.2, 7.2 |

The timestamps give the whole gain at this limit. The remaining 1 to 2 ms are probably the margin for clock drift, 2.5% of the time that the peer held the probe. Placement needs that margin, and a move must not
count it, so a move uses the lower quartile of samples without it. With a limit of 21.2 ms, the median reached 21.6 and 21.9 ms in two runs of that rule and no task moved; in a third, no offload was placed at all.
Under the median's rule it reached 21.4 ms in one run of three, and the tasks left 1.2 s after the change, too soon to be caused by it. The price: a jittery link whose mean is barely over a limit is left later.
