# With one slow disk, a restarted site never elected a leader

Found by a model that tested replication from outside. With syncs of 600 ms on one voter, or 300 ms on all three, a site that worked had no leader 60 s after a restart. It had proposed 52 fences.

A node is silent while it syncs a fence. After 1 s it counted as missing, the founder dropped its proposal, and the next proposal silenced it again.
The founder now keeps its proposal while a required node is missing. That is safe, since it still founds the group only once every required node shows that very fence.

`SiteLogTest.recoversFromARestartOnSlowDisks` shows it.
