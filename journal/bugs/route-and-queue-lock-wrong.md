# An edge that rebooted on a longer route locked up to 60 ms wrong, once the other direction moved

**Found** by simulated worlds made for it. 225 fresh `mixed` and `takeover` worlds with new routes, input dropouts and recurring content had no early, late or skewed frame.
So we drew small ones, of 2 to 6 edges, and put the faults close together:

| kind | what happens | worlds with wrong times |
| --- | --- | --- |
| A | One to three hosts change route, and one to three reboot, pause or are cut off | 1 of 600 |
| B | One host reboots, its route changes up to three times, and in 60% a TCP flow or two fill its line | 23 of 200 |

**Cause.** The bracket takes a calm direction to be on its old floor if the other one moves as a queue does. On a longer route it is not, and the lock is wrong by the rise. It went wrong in three ways:

| cause | rule |
| --- | --- |
| One step of the route, in one direction, passed for a queue's wandering. The calm direction had to return twice as often as the other did to any *one* level, which it does when the step is as old as half of the evidence | It must also return a third more often than the other does to any *two* levels |
| The peers had seen both directions rise, but a queue in one of them kept them from taking up the route. A calm direction that they remembered as high only needed three times the proof | If both were last seen high, a direction is clear only when the round trip, or what is left of a running node's last sure time, leaves no room for its old height |
| The route grew while the host was down, or just before, or while queues both ways hid it | None; see below |

**Tests.** `BracketTest.NorDoesOneThatLeavesItAsLongAtEitherLevel` and `ADirectionThatWasLastSeenHighIsClearOnlyIfTheRoundTripLeavesNoRoomForThat`.

| 200 worlds of kind B | before | after |
| --- | --- | --- |
| with wrong times | 23 | 5 |
| frames played, right or wrong | 767,151 | 763,690 |
| with a return of over 5 s | 30 | 43 |

The one world of kind A is mended too. These figures include [the source's new rule](source-reboots-on-longer-route.md), which gained 3,036 frames in two worlds.

**Cost.** The edges that played wrong now wait, until the queue ends or dips below the old height. That has no limit. Of the 177 worlds that had been right, two lose more: 98 frames, and 418 at an edge
whose route had grown by 7.4 ms. It had locked about that far off, which was inside the gate.

**Wrong guesses.** The second rule at first kept a running edge dark, whose line had been full both ways. Its present estimate could not free it, nor should the sight of that direction falling by its old height:
queues drain on top of routes too, and 10 worlds were wrong instead of 5. Half as many returns again as at two levels made a slowly rising queue take over a second to tell, which an existing test forbids.

**Left.** In all five worlds the route grew within a second of the reboot. If it grows while the host is down, nobody has measured it: a rise of 30 ms each way beside an upload's queue of 50 ms
gives the same packets as a queue of 110 ms and a clock that is 30 ms off. To wait there would keep every edge that reboots behind an upload dark. A rise in one direction only, with a new queue in the other, is not
caught by the second rule either, though the peers have seen it.
