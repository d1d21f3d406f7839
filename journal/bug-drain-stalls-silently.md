# A drain stalled, and listed nothing as blocked

**Found by** a model that tested the policies from outside.

**How it showed.** A drain waited without end for a task whose update could not be prepared, for a moved task that failed at every start, and for a guest whose origin was down. Its other tasks waited too.

**Cause.** A site did not try its own task while the origin's role would refuse to move it, even to another machine. Only an origin could end a departure, and it reported nothing but arrival or lack of room.

**Fix.** A drain treats its own tasks as it does guests: it tries another machine, and otherwise lists the refusal. An origin reports tasks that have failed since the move, and twice in a row. Our first version tested the count alone, and a model that tested the fix showed a drain stopping 9 of 9 tasks that had recovered from earlier failures. If the origin is silent, the host itself sees a guest become ready on another machine, and lists any other as `site_unreachable`. A listed task holds no other back.

**Test.** `BlockedMoveTest`.
