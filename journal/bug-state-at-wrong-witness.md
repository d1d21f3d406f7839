# A large state went to a witness that could not deliver it

**Found by** a model that tested the fixes of states on real processes. An origin was cut off from its host and from the first of three witnesses, and the host got SIGTERM. Tasks with 20 KB of state restarted from nothing.
The same happened if that witness ran release 0.4.0, and the host then waited 30 s to exit.

**Cause.** A blob went to the first witness that replied, whatever its release or its own links.

**Fix.** The host asks its witnesses each second whether they hear the origin. It prefers one that does, skips those of an earlier release, and waits at its shutdown for that one.
Sending each blob to all three was rejected, since it triples the time on the thin uplink that matters most.

The same model read three more faults in the relay:

- A completion with a blob went to one witness only. It goes to all again.
- A witness ordered states by running time. It now uses their versions. Neither has a test of its own.
- An origin restarted a task while its witness was still fetching the final state. The witness now passes on that status at once, so the origin [waits](bug-restart-before-relayed-state.md).

**Tests.** `WitnessRouteTest`.

**Cost.** One small message a second to each witness of a silent origin.

Two losses remained, which [a later fix](bug-witness-holds-only-final-state.md) ends.
