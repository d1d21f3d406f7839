# The uplink's overcommit ratio ignored a reload

Found by a model that tested the operator's tools from outside. After `uplink_mbps` was raised from 100 to 1,000, 300 Mbit/s showed as a ratio of 3 and fired
`EdgebidOvercommitted`. After a cut to 200 it showed as 0.3.

`SiteStatistics` divided by the capacity of the replica's ledger, which keeps the site as it was at the node's start. It now uses the current directory, as it did for the machines.
`SiteStatisticsTest.usesTheUplinkOfTheCurrentDirectory` shows it.
