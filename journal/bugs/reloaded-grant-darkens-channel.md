# reloaded-grant-darkens-channel

**Found** by an independent check of the mends to rights and matches, on real processes of `cc16a2d7`.

**How it showed.** Oslo's channel carries the studio. A match on another feed, to which it had no right, is long over. The owner grants Oslo that feed
in the plan, runs `lockstep plan`, installs the folders and reloads. Right outcome: a grant takes nothing away, so the studio stays on. With the
argument `control`, the same plan is applied instead.

**4bfc606f shows it too; the cause is that of reloaded-plan-reopens-played-match.** A channel carries its `channel.feed`. A plan grants the site
another feed, on which a match was played earlier, and is rolled out by `plan` and a reload. The channel goes dark. 2 of 2; with `apply` it plays on.

**Cause,** by reading: a rights file's entry (`change_of_file`, core/control/desk.cpp) never passes through `keep_past`.

**Not yet mended.** `tests/cases/matchday/reloaded-grant-darkens-channel.py` shows it.
