# A `PUT` that named the task's own site lost a state over 1 MiB

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A task's status said that its state was too large to be moved. A `PUT` with its site and another machine was `placed`, and the task went back from step 301 to step 40.

**Cause.** The size check was skipped if the move's only allowed site was the current one. That was meant for a recall of a task that is at its origin, which stops nothing.

**Fix.** Only a request that is answered in place skips the check.

**Test.** `OversizedUpdateTest`.

**Cost.** Such a `PUT` is refused as `checkpoint_too_large`, like one without `host`.
