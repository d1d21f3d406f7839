# A rolled-back host replaced its origin's newer state

Found by a model that attacked [the detection of rollbacks](bug-unmarked-rollback.md) on real processes. A guest lost 21 s of work, with no `checkpoint_error`, although its origin had that state.

The host suspended the guest and reported its old checkpoint, and an origin took the state of any stopped task as the newest.

The origin now keeps its own if that has a later version, before it fetches any blob. A state from release 0.4.0 has no version, and is taken as before.

`RollbackTest.guestOfARolledBackHostContinuesFromItsOriginsNewerState` shows it. It costs nothing.
