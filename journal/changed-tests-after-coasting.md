# The checker, the tests and the limits after coasting ended, read by someone who changed none

This is an independent check by a model, of what changed with [certain sizes](certain-sizes.md), [the end of coasting](no-coasting.md), the threads and the seats, and since [the last such check](changed-tests-of-sources.md).
Verdicts come from reading, unless they give a figure. All figures are simulated. Nobody else has read the rules that are tightened here.

## The checker

Four rules let a `hole` stand for a gap. None can hide a repeat or a gap that is too large. Each needs the line at that very frame, and the frames still count as missed.
So the question was whether a loss that the source could count, and that a bill should have, may now pass without a size.

| a `hole` will do | verdict |
| --- | --- |
| For the part of a skip that no gap names | Sound. A lone source's gaps must still cover all that aired |
| Across a restart of the encoder | **Tightened.** It also covered any number of the old run's frames that had come whole. Now it covers only that run's last. It still does not ask for the recent break that is the product's reason |
| At a leg that is held up | **Tightened.** It counted the legs of both sources, and slates. So a leader with one leg passed, and so did a hold-up at the standby. Now the leg must be the leader's, and the leader must have another of the encoder |
| Beside an RTP leg that is not merged | **Tightened**, for raw legs too. A fallback that is out from before the hole until after it excuses nothing |

Each tightening has a test in `Holes`. They were run on the 29 worlds that the rules had been made for, and on those 297 of the 400 fresh ones that have legs or restarts.
They refused no `hole` there, so the product does not use the room that it had.

## The tests

No file that was in `scenarios/` has changed, but for one new name.

| test | verdict |
| --- | --- |
| `NoPictureHasTwoTimesInASplit…` | **Eased, and tightened.** The stall is the design, but nothing judged the side that plays on. That side must now lose nothing, and the other at most 12 frames beyond the split's 400, where 450 passed. It loses 372 to 403 |
| `hiccups` 7910006 in `open.txt` | **Dropped, and replaced.** That seed now draws otherwise and shows no false gap. `pause-beside-a-loss` shows the cause with one fault |
| `AStandbyThatIsIsolatedWhileTheEncoderStutters…` | Eased with the design. The standby may have signed those ten pictures on time, so to skip them is the safe side. Only they may be lost, each must be logged, and the manual says so |
| `TheSmallerSideOfASplit…`, `TwinsThatPlayAPicture…`, `WithOneEncoderTheLosingSide…`, `one-edge-across-split-darkens-a-side` | Sound. Each demands the stall or its log line, and as much as before of what still plays |
| `Coasting` | Rightly deleted with its code. `SplitPair` and `LeaderFallsBehind` take its place |
| `OtherSound` | Sound. The pause of 10 s is bounded on both sides |
| `ASenderThatCallsAgain…` | As strict. It demands no count and a `hole`, where it demanded an estimate |
| The lab's looping file, which keeps its schedule for 2 s | Sound. It has the product's constant in place of a copy |
| `UnlistedRelaysVote…` | **Its world was changed, and is put back.** It passes with one edge, as before. Two tests of `ShortlistTest` rightly have two, since a lone edge's reserve is now the source |
| `ManyFeedsPlayAndStop…` | Replaced by one that also checks bytes and order. It records to files, so it no longer sends to UDP outputs |
| `SendingLoad` | Replaced with its code by `PortLoad`'s tests |
| `RandomHolders`, the account's sums, the report's columns, `Program`'s reading of logs, two scripts on bills and inputs | Stricter, with the old draws |
| `RandomSets`, `RandomCopies`, the test of SRT without repairs | Only split up or renamed |
| `ARestartedLeaderSoonTakesOver…` | **Eased, and put back.** Its demand of no missed frame was a disabled test that nothing ran. It passes again, though no mend is known, so the known issue stays |

## The limits

A limit must be something that no design can mend. An output that could have been withheld is a bug, whatever withholding costs.

| argument | verdict |
| --- | --- |
| A slower backup encoder on its only leg | **A known issue.** No wait covers every delay, but 10 s covers all that are supported, and a standby with unmerged legs already waits so long. At 3 s an edge repeats 35 frames (`slower-backup-encoder-repeats`) |
| The encoder leaves pictures out during a loss | **A known issue.** The count could be withheld, and a `hole` logged. The argument against that was its cost. An edge that lacks 9 frames logs 24 (`pause-beside-a-loss`) |
| A pause in sound alone at a constant rate | **A known issue**, for the same reason. The row was older than these changes |
| The padded stop | **A known issue**, as the last check found. To skip every picture that only a silence ends would withhold it, at the cost of every slide and every clip's last picture. Only a decoder could tell that it is short, and none if it is scrambled |
| A frame's rest that comes after a silence | Sound. The picture and sound that play are whole, and the rest is skipped and logged |
| A restarted encoder's first stamps; a leg that returns by a faster way; how many pictures a `hole` stands for; pictures in lumps | Sound. Each skips, or says that it does not know |
| Twins that both lose their disks; a host that goes back from a bad `listen` | Sound, as [an earlier check](changed-tests-of-answers.md#the-arguments-in-the-limits) found |

## Found on the way

Two of the 297 worlds, small `takeover --any-options` 83001111 and 83001126, leave sites apart: 20 frames by up to 442 ms, and 4 by up to 74 ms.
In both, a leg of the leader is held up and the other source takes over. Neither did so before coasting ended and the inputs were mended, though that may be chance.
This check did not trace them. They are `held-leg-parts-sites` and `late-frames-meet-spares`.

## Switches and leftovers

The only new switches that are off by default are the two of `cmake/ColdBuild.cmake`, which say what they gain, why they are off and who turns them on. The other new flags choose what a command, a bench or a world does.
A search of all that was added found no trial's variable or print.

## Changed after this check

Under the sanitizers `RandomLegs` ran only the first ten of its hundred worlds. After the day's rules on the safe side, the looping ones with reloads played 78% of their pictures, against a floor of 80%. The hundred play 82%.
The sanitizers now run all hundred, with the same floor, and so still judge those ten for wrong pictures.
