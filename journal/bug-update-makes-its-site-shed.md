# An update or a drain made its own site shed

**Found by** a model that tested the policies from outside.

**How it showed.** With the default high watermark, a change of the model of 8 tasks at a site with 12 slots cut 3 of them over after 9 s, 16 s before their new version had loaded. A broken new version replaced them for good. A drain or a SIGTERM of one machine interrupted tasks of other machines in the same way.

**Cause.** Both versions of a task counted toward the watermark, and so did the hold of a move between machines. The eviction then lowered the update's deadline to 9 s. A drain lowers the usable capacity, so the site shed with that deadline although its load had not risen.

**Fix.** `DuplicateUsage` measures what tasks take twice, and the shedder leaves it out. An eviction that frees capacity no longer advances an update's cutover. A site that would be under its watermark with all of its machines sheds with a drain's deadline.

Leaving a draining machine's tasks out of the excess does not suffice: they arrive on the other machines at once, and the site is then over its watermark anyway. Telling a planned stop from a crash would need a ledger record, since the stopped node may have been the leader, so both get the long deadline. The checker's `CutoverDeadlines` follows that rule.

A model that tested the fix still got forced cutovers: a drain moves a server's tasks a few at a time, so its weights were on two machines and looked like a real overload. Weights on draining machines now count as transient there.

It costs this: after a machine's crash, a site can stay over its watermark for as long as its neighbors load, and a site whose tasks are all being updated cannot shed them.

**Test.** `SheddingInterferenceTest`. Its burst during a drain shows that a real overload still frees capacity within 10 s.
