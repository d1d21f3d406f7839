# Peer addresses without a name server

## Problem

Each dial resolved its peer's name. With DNS down, a link that dropped for 2.5 s cost a site its quorum until DNS returned.
An edge site's name server is often behind the uplink, so the two faults come together, also after a power cut.
Each lookup also blocked a virtual thread in native code, which holds one of the node's few carrier threads.

## Options

| Option | Verdict |
|---|---|
| The JDK's `networkaddress.cache.stale.ttl` | The refreshing call still waits for a silent server, and a restart loses the cache |
| Netty's DNS resolver | Does not block, but bypasses the system's name service configuration, and keeps no expired answer |
| Resolve first, and fall back after a failure | A silent server delays each dial by its timeout, about 10 s |
| **Dial the last known address at once, and refresh it in the background** | A changed address costs one failed dial. The certificate identifies the peer, so a stale address is harmless |

Remembering lookups alone left two gaps. Of two nodes only one needs to dial, so the other may never have resolved the
name: it now uses the connection's source address until a lookup succeeds. And a site that restarts as a whole knew no
address, so they are stored, at most once a second and only after a change.

Without the remembered address, 4 of the 7 cases of `NameResolutionTest` deliver nothing in 20 s.
