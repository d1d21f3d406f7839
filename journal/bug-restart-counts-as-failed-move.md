# Each restart of a whole site counted as a failed move

Found by a model that checked a record of requests against the promises. After four restarts, a drain waited for a minute.

A restarted site suspends its tasks, since they need a new epoch. Their origin took each resumption for the end of a failed move, and backed off.

The host now marks such a suspension, and the origin does not count it. The origin's own minimum epoch would have told it only of its own restarts, not of a host's.
The same mark lets it repair a host that was rolled back to an earlier epoch, whose task would otherwise run nowhere.

`RollbackTest.restartsOfAWholeSiteDelayNoDrain` and `guestTokensRiseThroughARollbackOfTheirHost` show it. It costs nothing.
