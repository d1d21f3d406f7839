# An answer can name a site at which the task never starts

**Found by** a model that compared the documents with the promises. It had two claims. The first is ruled out, and the second is open.

## A placement without a durable award: ruled out

The documents said that after `placed` with `delay: fault`, the winner "may have recorded only its hold". That was misleading. A negotiation ends only with a bid that says `accepted`,
which the winner sends after it has committed the award on that hold. What may be missing is the confirm. An awarded hold still expires without one, as every unconfirmed hold must.

`UnstartedAnswerTest` finds the award at the winner's next leader, and gets a refusal if the award's acknowledgement is lost. Both cases fail if the manager takes a bid that is not accepted.

## A move that ends at another site: no fix is possible

Take an origin that has sent its confirm and has heard nothing by the 2 s deadline. It cannot tell two runs apart:

1. The confirm arrived, and the task runs at the winner. `refused` would be false, so the answer is `placed` at that site.
2. The confirm was lost, and the winner never comes back. The answer is the same, and the task must not be lost, so it has to end at another site.

One more round before the confirm changes nothing, since some message is the last one before the start. `unknown` would be true in both runs, but is neither placed nor refused.
A move that is answered while its winner loads the model has the same two runs, for longer. So the answer says `started: false`, and [a short cut](bug-move-ends-elsewhere-after-short-cut.md) keeps its site.

Two cases of `UnstartedAnswerTest` are expected to fail. Passing them by a longer wait would only move the limit, and keep the task at a site that must shed it.
