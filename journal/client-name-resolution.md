# Name resolution in the client

## Problem

Netty's default resolver calls `InetAddress.getByName` on the event loop. With a silent name server that blocked the
loop for 10.8 s, and with it the 2 s deadline, the failover timer and every other client on that thread. A node that
was listed by a literal address was never tried. Only a name's first address was ever used.

## Options

| Option | Verdict |
|---|---|
| `netty-resolver-dns` | Not built. It never blocks, but bypasses NSS, so mDNS and LDAP hosts would stop resolving, and it adds two jars to a command whose start-up time matters. It keeps no stale answers either. |
| The JDK's `networkaddress.cache.stale.ttl` | Not built. It is a property of the whole JVM, which a library should not set, and the refreshing thread still blocks. |
| The system's resolver on virtual threads | Not built. A native call occupies its carrier, and there is only one per core. |
| The system's resolver on platform threads, one lookup per host at a time (chosen) | 50 concurrent calls start one lookup. |

## Timeouts, decided by reasoning

- One timeout for all lookups does not work. A call keeps at most three attempts open, so with a long timeout three
  silent names hide a fourth, healthy address until the deadline. With a short one, a resolver whose first name server
  is down (5 s by default) fails `site recover`, which tries each node once. Each `RetryPolicy` now has its own.
- The timeout counts from the start of the lookup, and a client starts all of its lookups when it is created. So 20
  silent names cost 300 ms together, not each.
- Using the last known address at once, and refreshing it in the background, would fail one attempt after every change
  of address. A new connection waits 100 ms for the fresh answer instead.

`NameResolutionTest` replaces the resolver through the JDK's `InetAddressResolverProvider`, so the client has no test
hook and the same test ran on the old code: 5 of its 8 cases failed.
