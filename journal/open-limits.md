# Limits that remain, and why

Models that tested from outside reproduced each of these. `KnownIssuesTest` shows them, and is expected to fail.

| Limit | Why it remains |
|---|---|
| A task runs nowhere while its origin is down in a handover | Its source has stopped, and cannot know whether the origin has confirmed the winner. That is the blocking of two-phase commit. Deciding at the witnesses would end it; we have not tried that |
| A task waits while its host and most witnesses are down | To the origin they look the same as when only it is cut off, and then they keep renewing the lease. Restarting the task would give it two owners. `on_origin_unreachable: return` makes the other choice |
| A cancelled task works on while its origin is cut off | No message reaches its host, which must keep `continue` tasks running |
| A site without a quorum answers `unknown` | An entry that one voter has appended can still commit, so neither answer is certain |
| A site without a quorum keeps its holds | A release is a commit. The holds block no admission meanwhile, since there is none |
| A move ends at another site than its answer named | [Unavoidable](bug-answer-names-a-lost-winner.md) if the winner is lost for good (`UnstartedAnswerTest`). [A short cut](bug-move-ends-elsewhere-after-short-cut.md) no longer causes it |
