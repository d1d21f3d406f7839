# A repeated `tokens activate` failed after a site was added

**Found by** a model that tested the operator's tools from outside.

**Symptom.** The command exited with 2, although repeating a stage should change nothing.

**Cause.** An added site joined a rotation only between `prepare` and `activate`. After that, its tokens were in no rotation, and so lacked `prepare`.

**Fix.** It also joins one that all others have activated. No client ever gets the token that `finish` then retires.

**Test.** `CityDirectoryTest.tokenActivationIsRepeatableAfterASiteWasAdded`.

**Cost.** `finish` changes that site's files too.
