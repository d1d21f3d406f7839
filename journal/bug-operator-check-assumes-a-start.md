# The black-box check of operations assumed that an offload starts at once

**Found by** a run of `.ci/run`, which a model traced.

**How it showed.** The check crashed with `KeyError: 'fencing_token'`.

**Cause.** It offloads a task right after its submission, and read the token from the answer. If the source's model is loaded by then and the winner's is not, the move is prepared, and the answer correctly has no token.
That depends on how long the restarted city took to become ready.

**Fix.** After such an answer, the check requires the task to start at the named site, and uses that token. Its requests, limits and faults are unchanged.
