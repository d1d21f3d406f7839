# The removal of a witness had to be repeated after its deletion

Found by a model that attacked the fixes for restores. With a dead host, its tasks stayed `pending` after the four documented steps that remove its only witness.

An origin stops waiting for a witness that is both removed and deleted. The removal was in the leader's memory, and the reload that deletes a site starts a new term.

Each generation now stores its removed witnesses, until a leader hears them again. The list needs no limit or expiry of its own, since it ends with the generation.

`OutdatedDirectoryTest.deletingARemovedWitnessRestartsTheTasksOfADeadHost` shows it, and `removalOfAWitnessThatIsHeardAgainNoLongerCounts` checks the opposite.
A site with a voter of release 0.4.0 stores nothing, so there the removal must still be repeated.
