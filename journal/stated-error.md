# A clock that has guessed says so

Figures are simulated unless they say otherwise.

## The problem

Two wrong answers of the clock had outlasted every rule: 17 ms between edges that have one long, uneven path each, and about 0.1 s at an edge
that reboots while its line's delays change. [one-path-in-heavy-jitter](bugs/one-path-in-heavy-jitter.md) and
[old-queue-hides-new-route](bugs/old-queue-hides-new-route.md) show that each has a twin world with the same packets, in which the edge is right.

What could be mended was what the edge said. In the first case it already stated more error than it had. In the second it stated only what it had
measured, and the guess that it had locked by counted for nothing, so the wall had no reason to warn.

## Options

| option | why, or why not |
| --- | --- |
| Wait whenever the lock would rest on a guess | Not built. Every edge that reboots behind an upload would be dark until the upload ends, and one on a longer route for good. Several mended cases ask for the opposite |
| More rules for telling a queue from a route | Each earlier one moved the wrong answer to another world |
| Note in each path's memory the last route that two good clocks measured, and bound the guess by that | Not built. A running clock takes a queue that rests for 20 s for a route, so that bound can be false too |
| **State all that the least delays ever seen leave possible, until that has once been under 6 ms** | It needs no judgement, so no world can make it too small while routes only grow |

No packet is quicker than its path's floor, so each exchange bounds the offset from both sides. A second `Bracket` takes those bounds by the lowest floors, and
ignores the longer routes that paths have taken up. The stated error is at least the distance from the clock to the far end of that gap. Once
the gap has closed, the oscillator tells any new delay from an offset, and the bracket is dropped until the next reboot or jump.

Until then the node does not stand as solved, so no path is calibrated by its clock. Otherwise its peers would hand the guess back after a second reboot, as
a floor.

**Cost.** An edge that restarts behind an upload warns until the upload ends, though it is nearly always right. One that reboots after its route has grown for
good warns until its peers forget the old route. A larger stated error also leaves less room for waking late.

## The case that failed now and then

`steady-queues-pass-for-a-route` and its sibling `steady-tcp-passes-for-a-route` had been put down to those twin worlds, untraced. We printed each path's
memory whenever it took a rise for an even route, on real processes. Two runs of three failed, with edges 98 and 99 ms off. Every such path remembered a
queue that had swung, and the rule for those says that the queue has gone once the delay stands still. But it did not stand still: packets waited 11 to 19 ms on
average in the calmer direction, where they had waited 2 to 4, and 34 to 44 ms in the other. The test for a steady route allows any jitter, and the rule had borrowed it.
Now a queue has not gone while either direction moves by over 20 ms, which is how the bracket already knows a queue, and the edge waits. So one that reboots from a
swinging queue onto a longer route with that much jitter stays dark. We first allowed 6 ms in the calmer direction, which kept an edge dark on a new route with 10 ms
of jitter, and an existing test forbids that. Nine runs of the case then passed; in one of them the rule held an edge back.

**Tests.** `FeedClockTest.AQueueThatSwungHasNotGoneWhileTheDelayStillMoves`, `AnEdgeThatLocksByAGuessStatesAllThatTheGuessCouldHide`, `ARunningEdgeStatesNoMoreErrorForAQueueOrALongerRoute` and
`Restart.EdgesWithOneLongUnevenPathStateNoLessErrorThanTheyHave`.
