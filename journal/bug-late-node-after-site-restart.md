# A node that started late after a restart of its site lost its saved states

Found by a model that tested saved and relayed states on real processes. Four of five nodes started, and the fifth seconds later. Its tasks were pending until then, yet continued from an older checkpoint.

**Cause.** A restart of a site makes its tasks' epochs obsolete. The host suspended such a task even if its machine was dead and no other had room. The origin resumed it under a new epoch,
under which nothing started, and later rejected the saved state as one of an earlier epoch.

**Fix.** `RestartPlanner` suspends a dead machine's task only once another machine has taken it. Otherwise it returns the task, which stays pending under its epoch. No cost is known.

**Test.** `SavedStateTest.nodeThatStartsLateAfterARestartOfItsSiteKeepsItsState`.

**Left.** From reading the code, another placement that never starts, such as one whose host is lost before the confirm, also raises the epoch. The state is then dropped with a `checkpoint_error`.
Accepting it needs the epoch of the last start in the task record. Accepting any late state with more running time was rejected: it could replace the checkpoint of a later execution.
