# A full relay that takes every first copy

All figures are simulated frames missed at sites. "The world" is `worlds feeds --seed 5`, run with other seeds for its packets.
The names in capitals are switches in [full-relays.patch](trials/full-relays.patch), which applies to the code before this rule. `DUMP` there prints each server's seats and rates.

## The problem

`ManyFeedsOnScarceLinesStayExact` missed 254 frames, and had [passed by luck](first-rolls-and-forgotten-votes.md#a-test-that-passed-by-luck) before: 11 of 24 packet seeds broke a promise.

The standby has about one seat for each feed, and gives it to the nearest relay. In the world that relay has 21 Mbps, which one feed's edges have nearly filled.
At the takeover it got the first copy of two to four feeds, and had no room to pass them on. The two far relays, with 41 Mbps each, waited at the standby and got next to nothing for about a second, and so did their edges.
Seven losing seeds were traced, and in each the near relay's line was full while it held such a seat. It was no dead end by the rules so far, since it served somebody, and a stated limit never overflows.

## The rule

A relay says that it is a dead end for a feed if its other feeds leave it less than three relays' copies of that one. It then has a seat only while no other relay asks for it.
The rule goes by the other feeds' load alone, so taking the seat does not undo it. It needs no new message, and leaves hosts with one feed and limits of the processor as they were.

| trial, packet seeds 1 to 36, the first 8 s | runs that lost frames | missed |
| --- | --- | --- |
| before | 19 | 4,615 |
| A relay without a seat may move to one that is still catching up (`LEAVE`) | 17 | 3,288 |
| The source names the first copy's holder to relays that wait (`NAME`) | 17 | 4,705 |
| Less parity on a short line (`NOPAR=1.3`) | 17 | 5,131 |
| A dead end at over 90% load (`DEAD=90`) | 7 | 2,162 |
| The same at 105% | 6 | 569 |
| At 90%, unless it feeds a server already (`NOFC`) | 8 | 309 |
| **A dead end with room for under three copies (`UNC=3`)** | 7 | 298 |

In the worst run of `DEAD=90`, the seats and the lead went round before any fault. No other number of copies than three was tried.

Relays go on sending to a standby for up to a second after it has taken the lead, at up to 5 Mbps. `NOLEAD` ends that, and was not run by itself.
These ran for 7.5 s: with `NOLEAD` and `NOFC`, `UNC=3` missed 497 in 7 runs, and `DEAD=90` 372 in 4, or 1,240 in 8 with `LEAVE` too.
**A wrong guess:** that `UNC=3` gains from `NOLEAD` and `LEAVE`, since the three missed 119 in 3 runs. On seeds 101 to 136 they missed 357 in 5, where the rule alone missed 202 in 4.

## Before and after

Other changes had drawn the packets afresh by then.

| | broke a promise | missed |
| --- | --- | --- |
| the world's own seed | yes; no | 254; 0 |
| the world, packet seeds 1 to 24 | 9; 3 | 1,902; 109 |
| the world, fresh packet seeds 101 to 136, the first 7.5 s | 14; 4 lost frames | 4,041; 202 |
| 30 fresh `feeds` worlds, from 9910001 | 12; 10, none newly | 11,933; 9,950 |
| 20 fresh `takeover` worlds, from 9910001, which have one feed | 6; 6 | the same |

Two of the `feeds` worlds got worse: 9910023 from 1,592 to 1,949, and 9910027 from 962 to 995.
`cliffs/feeds-uplinks-sag` is as it was: seeds 1 to 6 missed 21,784 before and 20,826 after.

## What is left

- About one packet seed in eight still loses frames, so the test's seed can again be spoiled by a new draw. Before the last one it missed 11 with this rule.
- A standby that draws a feed late through a full relay signs spares for frames that relays have. They draw those too, with much parity, which took up to 14 Mbps of its 20.
