# A loss that the origin could know of showed no error

**Found by** a model that checked whether the states which no protocol can save are ever lost silently.

**How it showed.** In the simulator, a task restarted without a `checkpoint_error` until the node with its state returned, which may be never, if:

1. it reports its state only as it exits, its node or host died between its completion and that exit, and an update continued from nothing;
2. its origin had begun to fetch its last state, and the sender was lost.

**Cause.** The origin inferred a loss only from the versions of states that had reached it. In 1 there was none, as for a task without a state. In 2 it forgot the offer when it gave up the fetch.

**Fix.** A completion whose lease ended before its exit says so (`exit_unknown`), and an update that continues from it shows the error unless it has that execution's final state.
A task that starts while its record still awaits a state shows it too.

**Tests.** `UpdateCompletionTest.updateOfATaskThatDiesBeforeItsOnlyState...`, with `updateOfATaskThatExitsSlowly...` against a false error. `LateStateTest.newLeaderRestartsATaskWhose...`.

**Cost.** A task without any state also gets the error in case 1, since it cannot be told from one that was about to report its first.
