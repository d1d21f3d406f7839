# A node that started late after a restart of its site lost its saved states

Found by a model that tested saved and relayed states on real processes. Four of five nodes started, and the fifth seconds later. Its tasks were pending until then, yet continued from an older checkpoint.

**Cause.** A restart of a site makes its tasks' epochs obsolete. The host suspended such a task even if its machine was dead and no other had room. The origin resumed it under a new epoch,
under which nothing started, and later rejected the saved state as one of an earlier epoch.

**Fix.** `RestartPlanner` suspends a dead machine's task only once another machine has taken it. Otherwise it returns the task, which stays pending under its epoch. No cost is known.

**Test.** `SavedStateTest.nodeThatStartsLateAfterARestartOfItsSiteKeepsItsState`.

Other placements that never start had the same effect, until [states got versions](bug-late-states-misjudged.md).
