# One cancel also ended a later task with the same id

Found by four models that tested the real system from outside.

## Symptom

- With no fault: a client repeated a `PUT` on `task_busy` while a `DELETE` was open. The `DELETE` cancelled 23 of 40 replacements.
- The leader died before it answered a `DELETE`. Its repeat with the same key cancelled the next task.
- 300 drain answers of 250 KB displaced the stored answer of a cancel, whose duplicate ran again.

## Cause

A cancel polled by task id every 5 ms, and ended whatever it found. Its key was stored only with the answer, up to 1.2 s after its effect.
Answers to cancels and drains were removed early at their limit.

## Fix

`Cancellations` ends one task, and then waits only for the task with that first epoch. The transaction that ends it also stores the key, that epoch and the provisional
answer `cancelling`. The final answer is a newer row with the same key, so a leader of 0.4.0 executes it only once too.
The first version let any new leader reply with the provisional answer. Seed 127 showed a task that worked on after so early an answer, so a repeat now reopens the cancel.
An open request in the task's record would have needed format 5, and holds only one key.

No answer is removed early. Bounded memory cannot keep every key of an unbounded rate, so something must be rejected: at the limit, the requests that
end no task and start no drain get 503. The others are bounded by the tasks and machines, and submissions stop at twice the limit.
From half of the limit, a drain's answer omits its list, so that drains do not bring this about.

The same mistake elsewhere: [a late completion](bug-completion-ends-updated-task.md) and [a repeated shed](bug-answers-differ-from-requests.md).

## Test

`CancellationTest`, and `RetentionTest.controlAnswersAreNeverDisplacedAndFinallyStopSubmissions`, which replaces a test that asserted the early removal.

## Cost

A second stored row for each cancel of a placed task. The 503s above.
