# A shorter manual

## Problem

The README and `docs/` had 41,700 words by `wc -w`, against 29,500 in release 0.5.0, and the changelog 8,500. Most of the growth was one sentence for each fix, written by the fix's author.
Such a sentence is true and cannot be used: `checkpoints.md` listed the special cases of `checkpoint_error` in four places.

## Options

| Option | Result |
|---|---|
| Shorter sentences with the same facts | Not done. The old pages were already too dense for a newcomer |
| Few, long pages | Not done. Code, error messages and tests name 14 pages, and a reader looks up one topic |
| **State each rule again, and cut what no user can act on or observe** | Chosen: 32,800 words at the release, and 2,100 in the changelog |

What stayed: every configuration key, limit, error, format and upgrade step that a user meets. What went: the thresholds of heuristics, which are named constants with comments in the code; the order of steps inside one mechanism, which its journal entry has;
and the fixes of each release, which the bug entries list. The checker's exceptions kept their causes and lost their time windows. Three short pages became sections.

To find losses, a script listed each term in backticks that the old pages had and the new ones lack, and each that the new ones have and the code lacks. That brought back a few facts.
The numbers were compared with the constants of `core`, and the shell examples of the local city were [run](new-user.md#release-060-the-readme-word-for-word).

About 30,000 was the aim. The rest is mostly tables of keys for the features that 0.6.0 adds, in which `wc` also counts each `|`.
