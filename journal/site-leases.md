# Site leases and witnesses

## Problem

An origin may place a lost host's tasks elsewhere only when that host has certainly stopped them, so the host needs a
lease. But if only the origin grants it, an origin's outage stops every task that it placed anywhere.

## Options

| Option | Origin down | Host down | Either, plus one more site | Verdict |
|---|---|---|---|---|
| Origin alone grants | Tasks stop | Recovered | | Kept for a city of two sites |
| One witness | Tasks run | Recovered | Tasks stop, or wait, if that site is the witness | Kept for three or four sites |
| Three witnesses, by majority | Tasks run | Recovered | Same as without it | **Chosen** |

One witness was the first design. With one origin paused and one other site cut off in a city of 14, about one in
twelve of that origin's hosts has the cut site as its witness, and stops its tasks. Correlated outages are the normal
kind, so we generalised: a host needs the origin *or* most witnesses, and a revocation needs the origin *and* most
witnesses. Witnesses get no traffic while the origin answers, so the two extra cost nothing in normal operation.

## Replacing a witness

The first design opens a new generation that lists the retained tasks, which rewrites every task's row on both sides
and needs a worker to hold two leases for one task. Instead the generation keeps its id and gets a witness version. The
host stores the new set before it uses it, and names its version in each renewal. Until the origin sees the new version,
a revocation needs a majority of both sets.

## Silence before a revocation

3 s was the first figure. A link that drops for 2 s just before a renewal is due gives 1 s + 2 s + one retry of silence,
so it would move tasks. The origin has to wait 4.1 s for its last grant anyway, so revoking at 3.7 s delays nothing.
