# An added site broke a rotation of tokens

Found by a model that tested the operator's tools from outside.

A site that was added after `city rotate tokens prepare` had no next tokens. The documented `activate` then failed for the whole city, and named no site.

A new site now starts prepared if every other site is, and a refused stage names its site. Skipping unprepared sites was not built: an operator would take them for rotated.

`CityDirectoryTest.siteAddedAfterPrepareJoinsTheTokenRotation` and `refusedTokenStageNamesItsSite` show it.

The cost: the added site's clients get new tokens at `activate`, like all others.
