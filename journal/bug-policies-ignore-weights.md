# Policies ignored the weights of model servers

**Found by** a model that tested the policies from outside.

**How it showed.** Guests took 74% of a site's memory under a cap of 25%. One task was shed and returned without end. A site shed 24 tasks where 8 sufficed, and refused an urgent task although one eviction would have freed 12,500 MiB.

**Cause.** Quotas, returns and evictions read a task's spec. A server's weights are committed once for all of its tasks, and are in no spec.

**Fix.** Admission tests quotas with the weights that the task adds on its machine, and tries a machine that has them already if the best fit fails. `FreedWeights` sums the weights of the servers that a set of tasks would leave empty. Caps use it for guests, and evictions for what they free. An even share of the weights only ranks tasks: as an amount, it would stop after half of a server's tasks, which frees nothing.

A model that tested the fix found that the room made for a server's weights was not claimed, so other tasks took it. The claim now includes them.

It costs a scan of the reservations on machines with servers at each admission of a site that has a cap. We did not measure that.

**Test.** `ServerPolicyTest`.
