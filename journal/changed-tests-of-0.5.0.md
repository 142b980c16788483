# The changed tests of 0.5.0, its switches, and rights over the plan

By an independent check, which wrote none of what it read. It covers 166fbaf2 to 12c30db0, and the switches since 0.4.0.

## Rights over the plan, on real processes

One source, two relays and three edges ran on loopback. No media ran: `lockstep controls` showed who held what, and that was compared with what `apply` printed.

| tried | outcome |
| --- | --- |
| 108 grants and withdrawals by the API during 120 runs of `apply`, a quarter with `--force --keep-grants` | None was refused. The rights matched a model after each command |
| One feed of a match is withdrawn, and the match moves in time | The other feed moves with it |
| The same, and the match's other feed is replaced | The site loses that feed and does not get the new one, and moving back restores nothing. `apply` prints the loss. The manual now says so |
| A site is removed, and added again | It inherits neither a grant nor a withdrawal |
| `--force`, with and without `--keep-grants` | As the manual says. Each right that changes is printed |
| Old or empty disks at one of three servers, and at edges | Nothing is lost |
| Old or empty disks at all three servers at once | The servers go back to what they have. Edges that ran on kept the later rights 9 s later, but with empty disks `apply --check` said that the set matches the plan. Not mended; the manual now warns of it |
| A set begun, planned and granted with 0.4.0; the new `apply` before and after the upgrade on air | The overlay is kept, with a grant by 0.4.0 in between. The `apply` of 0.4.0 stops |
| A thief's grant and withdrawal, an `apply`, and `--undo-since` | Both are undone |
| **A match is withdrawn from a site, and the plan moves it to a feed that the site holds** | **Wrong.** The site gets the match, and `apply` goes on listing it as withdrawn |
| **A thief reverses the owner's grant and withdrawal, a plan is applied, and `--undo-since` follows** | **Wrong.** It says `Done` and undoes neither. Without the plan in between it undoes both |

### The two faults

Each mend has tests in `OverThePlan` or `OwnersRightsReversed`, and made its trial on real processes come out right. They were written after the freeze, and landed just after 12c30db0.

**The moved match.** The search for a withdrawn right that returns gives both tables the new plan's matches, so that a move is no gain. That also hides a move into another right.
The mend asks, for each withdrawn match that moves, whether its holder reaches a feed of it that it did not reach before. If so, `apply` stops.

**The theft.** The undoing took a plan for the owner's word on all but what lay over it. A thief who reverses a command leaves nothing over the plan, so his work passed for hers.

| option | against |
| --- | --- |
| Take a plan for her word only on the rights that it changes | It would restore a grant whose site or match has left the plan, or the old times of a match that has moved |
| **Lay the plan over the table as it would have been without the thief** | It costs two merges for each plan since the theft |

Only the second was built. The log does not say whether an `apply` was forced. If a plain one would have given the same table, it counts as plain, and the owner's earlier commands return.

## Changed tests

| test | change | finding |
| --- | --- | --- |
| `account/deaf-receiver-counts-as-played`, `account/taker-without-an-edge` | A loss may be `unknown` as well as missed. Played frames are held to 3 over the decoder's count | Stricter on played, but **looser than needed**: all of a cut could be unknown. Once the receiver is dropped the loss is known. A limit of 7 s was written for the cuts in both directions; five runs of each showed 5.1 to 5.2 s. With the way out alone cut, all 15 s are unknown by design |
| `Statement.WhatASilentReceiverMayHaveHadIsNotMissed` | Replaced | The statement no longer splits the time. `RandomOutputs` checks the record's split, with 300 more seeds; the first 1,100 draw as before |
| `Blame`'s helper | Drops no gap | Stricter |
| `plans/last-minute-right-is-refused` and its line in `steady.txt`, `APlanWithAFurtherRight`, `ApplyTest.RefusesToUndoAGrant…`, `decisions/apply-drops-extra-time` | They required `apply` to stop after a grant | Replaced behaviour. Their successors check who holds the right, and that a withdrawal or a change of members still stops it |
| `stress/refused-apply-revokes-site` | `group` stops the plan, where `grant` did | Needed, since a grant no longer does. It still fails unless the plan is stopped |
| The checker's `two_leaders` | A process's start ends the lead of the one before | The old rule was wrong for upgrades. A real successor logged its own epoch 11 to 28 ms after its start, in three of three, so it is still counted. A successor that starts and fails would hide the old leader until its next epoch |
| The lease's `RandomSets` | A restarted source answers only for the time since its last call | Only where it finds that call, which in this test is four new groups of seeds. The first eight draw as before, under the old rule |
| `Scenarios.ManyFeedsOnScarceLinesStayExact` | Was loosened to a rate, and put back | It is as in 166fbaf2 |
| `open.txt` | `lost-sound` with `none` became two timings that fail; `spare-beside-a-new-muxer` left | The first still runs in `TwoSources`, and the second must now pass in `FoundWorld` |
| `scenarios/field-match.toml` | The last two deaths overlap two more, and every node is upgraded | Its timing changed, towards a harder run. No test runs it, and its figures cannot be compared with earlier ones |
| Five upgrade cases | Start from 0.4.0, not 0.3.0 | 0.5.0 takes over from 0.4.0 only. All five passed with that program |
| `packaging/test/guide` | Its set-up moved to `hosts.sh` | The checks are the same |
| The others | New names and paths, or further checks | No demand changed |

## Switches that are off by default

The build options, the uses of the environment, and the new keys and flags were searched. The keys and flags are all features or permissions, and the new variables belong to the lab.

| switch | finding |
| --- | --- |
| `LOCKSTEP_CHECK_INVARIANTS` | Says all four things |
| `LOCKSTEP_PRECOMPILE`, `LOCKSTEP_UNITY` | The comment gave no figure, and only implied when to turn them on. A fuller one was written with the mends |
