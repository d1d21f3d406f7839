# A site's control over its guests

A **guest** is a task that a site hosts for another origin. A pilot's operator could not see guests, could limit only their sum, and
could lose the site's own important tasks to them.

## Limits by origin

| Option | Verdict |
|---|---|
| The origin reads the host's list from the directory | Rejected. The host must decide, and directories differ while they are being copied |
| The host declines, and nothing else | Rejected on paper. An empty site that serves nobody looks best in every load report, so it would cost most tasks a second round |
| A quota in the load report, computed for its recipient | **Chosen.** Origins already test quotas before they ask, including those of older releases |

An origin's usage is summed on demand, over at most 4,096 rows, and only at sites with such a limit. A site without one pays nothing.
A site that does not serve an origin also declines outright, since a quota of zero admits a task that declares no resources.

## Guests that cannot move

Above its watermark, a site chose among the tasks that it could evict at that moment. A guest whose eviction had just been refused was not
among them, so the site's own tasks left in its place, whatever their priority.

The rule now: an own task leaves only if the site would still be over its target without all guests of a lower priority.

The first version only dropped such own tasks from the choice. Random seed 1147 of that build then left a movable guest in place for ever: an own task
with a known destination had outranked it, and was dropped afterwards. Guests now fill what the dropped tasks leave. The checker's rule for overdue
moves has the same clause, which is the policy and not an exception.

## Spreading

The best fit put all eight recovered tasks of one origin on one machine, beside three empty ones. Returns, recoveries and moves within a
site now take the machine with the fewest tasks of their origin, among those that are at least as warm: two on each in `GuestTest`.
Submissions and offloads keep the best fit, which keeps large gaps for large tasks. The cost in share after a crash was not measured by itself.
