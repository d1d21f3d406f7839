# Numeric constants

## Problem

Each class of `core` declared its own timeouts and bounds, so a reader could not tell which equal values must stay equal. The goal was
at most 130 constants, each with its unit and reason. **It was missed: the count fell from 307 to 275, and then to 273.**

The rule counts every constant field of a numeric primitive type, derived ones included. Release 0.1.0 has 199 (196 without its three `float`s),
0.2.0 has 236, and 0.3.0 has 268. The fixes of release 0.5.0 added timeouts and bounds, and we raised the limit in `ConstantsTest` to 297 for them.

## Result

| Change | Count |
|---|---|
| Replaced by a shared constant, or by the quantity that it follows from | -70 |
| New shared constants, in `Timing`, `WorkLimits`, `Formats` and `Site` | +20 |
| Computed from others: the largest sample of a timer's lateness | -1 |
| Moved to `node` with its only user: the least default checkpoint rate | -1 |
| Deleted together with a rule | 0 |
| Literals that had no name, and so were not counted | +20 |

| Package | Before | After | Package | Before | After |
|---|---|---|---|---|---|
| `model` | 53 | 72 | `host` | 7 | 4 |
| `ledger` | 30 | 31 | `origin` | 20 | 15 |
| `leader` | 10 | 7 | `checkpoint` | 6 | 3 |
| `peer` | 48 | 37 | `policy` | 25 | 18 |
| `lease` | 19 | 10 | `controller` | 14 | 9 |
| `cache` | 12 | 11 | `worker` | 10 | 9 |
| `health` | 11 | 10 | `gateway` | 3 | 1 |
| `negotiation` | 39 | 38 | | | |

No effective value changed. `ConstantsTest` rejects a higher count, a constant without Javadoc, and a literal other than 0, 1 and 2 outside
unit conversions and hash codes. It does not check units: most durations show theirs only through `Timing.fromMillis`. Where a reason was missing,
it was inferred from the constant's use, so it says what the constant is for, not that its value is the best.

## What failed

Merging seven values that were only close, such as polls of 20, 25 and 50 ms, and two durations of a burst. With
`simulate --processes-per-site 3` and seeds 1 to 3, the placed shares were the same, and the p99 waits in ms were:

| | `stadium` | `herding` |
|---|---|---|
| Before | 100, 104, 105 | 126, 128, 123 |
| Merged | 105, 100, 112 | 131, 130, 123 |

That may be noise, but four of six were worse, and one drain test failed. The seven were restored.

## Why not 130

Formats, documented limits and safety margins, which must not change, make up most of `model`, `ledger` and `lease`: 113 constants. Reaching 130
would thus take deleting nearly every policy. The selection rules that were [switched off one at a time](selection.md) and kept each had a gain.
Of 18 further rules, below, two could go. Those of `cache`, the probes, the survey and the search were not tried.

## Each rule switched off

`simulate --processes-per-site 3` with temporary switches, on 18 cities: `stadium`, `herding` and `overload` with seed 501, and five shapes of 18 to 60 sites
(demand 2, loose limits first, a full ring, small mixed machines, herding) with seeds 501 to 503. Each cell has the mean and the worst city, against
the unchanged rules. No run had a violation.

| Without | Share, points | p99, ratio | Why it stays |
|---|---|---|---|
| Nothing, but another simulator seed: **the noise** | +0.10, -1.3 | 0.98, 1.16 | |
| The least margin of a borderline link | +0.01, -0.2 | 1.00, 1.05 | **Deleted** |
| The spread by uncertainty | -0.14, -0.9 | 0.99, 1.38 | The ring's p99 |
| Weights among sites that are probably full | -0.01, -0.2 | 1.01, 1.24 | The p99 where room is short |
| The origin's own least radius | -0.07, -1.8 | 0.99, 1.06 | The share with 18 sites |
| The growth meter's short window at a burst's start | -0.01, -0.7 | 0.97, 1.03 | `surge`: a mean p99 of 96 ms against 92, worse with four seeds of four |
| The least spread | +0.08, -0.4 | 0.99, 1.09 | `surge`: 94 ms against 92, and up to 9% more messages |
| The reserve beyond the radius | -0.04, -0.6 | 0.97, 1.04 | Halving it [lost 0.5 points](selection.md#trials) on two cities that were not run again |
| A borderline risk under 1 | -0.06, -0.4 | 1.01, 1.10 | Within the noise, but worse in both |
| The cost of a likely decline | +0.09, -0.4 | 1.00, 1.06 | `herding`: 159 ms against 153, in one run. It is also what avoids borderline links |
| Wider rounds among full sites | +0.02, -0.6 | 0.98, 1.02 | \* Asking a full city 8 sites at a time would reach the deadline |
| Always asking when few sites are eligible | +0.05, -0.3 | 1.00, 1.04 | \* Prevents a refusal by an outdated report |
| The bound on a report's validity, relative | +0.03, -0.3 | 0.99, 1.07 | \* The same |
| ... and absolute | 0, 0 | 1, 1 | \* The same |
| The 16 holds that are never capped | +0.13, -0.1 | 1.00, 1.05 | \* Lets one origin fill a small site |
| Waiting 10 ms for a cheaper bid | -0.02, -0.3 | 1.00, 1.03 | \* Without a reserve price, no bids would be compared |
| Sharing a bidder within a batch | 0, 0 | 1.00, 1.05 | \* Saves processor time, which is not simulated |

\* These bursts hardly exercise the rule, so its reason is an argument, not a measurement.

**The discount for warm room under 8 tasks is deleted too.** By itself it was [within the noise](warm-capacity.md#what-each-mechanism-gains).
Without both deleted rules and with `--idle-s 120`, `herding` had a p99 of 144 ms against 142. Five cities with 50 models had ratios of 0.98 to 1.10,
the same placed share, and a warm share 0.2 points lower on average.

**A wrong guess.** We first took the weights, the short window and the least spread for worthless too. Without all five, the three large reference scenarios
were as fast or faster, but `surge` went from 90 and 94 ms to 100 and 107. The 18 cities had too few short bursts in a small city.
