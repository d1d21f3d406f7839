# Five gaps on the way of a final state to its origin

**Found by** models that read the relay of final states. Each was then shown in the simulator, and has a test in `WitnessRouteTest` that fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host shut down while its origin was fetching a late state, and the task restarted from an older one | The voters stayed only for stopped reservations | They stay for late results too | `hostThatShutsDownWaits...` |
| A host left the city's files while its origin was down, and its final states were lost | Witnesses and origins dropped each relayed status whose host they did not know | Only the origin must be known | `stateSurvivesTheRemovalOfItsHost...` |
| A witness kept its rows and files after `site remove` of their origin | The removal did not reach the relay | It drops them | `removalOfTheOrigin...` |
| A task restarted from one witness's periodic state, while its origin was fetching the final one from another | The origin waited for the state that was offered last | It waits for the newest that is offered | `olderStateOfAnotherWitness...` |
| A host exited after 30 s, and no witness had its final state | A witness that replied but stored nothing kept its turn | The turn passes after 10 s without a commit | `witnessThatRepliesButStoresNothing...` |

**Cost.** A host's shutdown can wait for a late result, within the same 30 s. A restart can wait 3 s longer if the witness with the newest state is lost. On an uplink that takes over 10 s for the first state,
two witnesses share it.
