# A node logged stack traces while it shut down

Found by a model that checked the promises on real processes.

## Cause

Netty keeps accepting while its loop shuts down, and logs each connection that it then cannot register. A flood of connections gave about 1,000 traces for each close of a loop.
The node closed only its API's listener beforehand, and did not wait for that.

## Fix

`NettyEventLoop.close` first closes every listener.

## Test

`NettyEventLoopTest.closesWithoutAWarningWhileItAcceptsConnections`.

## Cost

None.
