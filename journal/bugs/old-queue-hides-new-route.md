# An old queue hides a new route

**Found** by an independent check of the clock's fixes, and older than they are. An edge that was uploading restarts onto an evenly longer route, and plays 20 or 40 ms late: 8 of 8 edges.

**Cause**, by reading: `is_floor` trusts the direction that had no queue. `tests/cases/clocks/old-queue-hides-new-route.py` shows it.

## The fix

The reading was right. Any gap up to the longest remembered queue was taken for that queue, though a route of the same length gives the same round trip.

A remembered queue now counts only while the present fits it:

- One that had been at rest must rest at the same length, within 6 ms and a tenth.
- Any other must show itself. Its packets must vary more than the clear direction's by four standard deviations, or it must have moved by 20 ms.

A queue that had lately fallen and climbed again, and then stands still for 20 s, has gone, and the delay is taken for a route. The script's edges play after 21 and 23 s, with no frame off.
A restarted process counts its saved clock anywhere in such a gap after 8 s. `QueueWatch` keeps the notes.

**Tests.** `FeedClockTest.AQueueThatHasGoneDoesNotHideANewRoute`, `AQueueThatRestsAtAnotherLengthIsTakenNeitherForTheOldOneNorForARoute` and
`ASavedEstimateLocksOnANewRouteThoughAnotherQueueIsRemembered`.

**Cost.** Of 100 simulated reboots behind an upload, 6 took over 2 s against 5, and the median went from 1.65 to 1.70 s. A queue that had been at rest, and rests at another length with no
more jitter than a clear line has, keeps a rebooted edge waiting until it moves or ends.

| tried on those 100 reboots | over 2 s | why not |
| --- | --- | --- |
| Only the test of variation | 88 | The edge's own catch-up makes the clear direction vary too |
| That, and no feed until the edge has locked | 65 | The feed then starts a round trip through the queue later |
| A queue that moves far by small steps | not run | Replayed on recorded bounds, it passed 32 to 34 of 100 new routes with 20 ms of jitter |

**Wrong guess.** We first trusted the direction that the peers had not yet marked as queued. The marks need four exchanges, and one direction gets there first: locks 30 and 206 ms wrong in 5 of 6 seeds.
A direction whose last packet was late is no longer the clear one.

## What no fix can reach

In each pair below, every probe arrives at the same reading of the edge's oscillator, and the peers remember the same. Whatever the edge does in one world, it does in the other.

| the edge must play here | so it plays wrong here |
| --- | --- |
| It reboots on a route that is 125 ms longer each way | Queues of 200 and 50 ms begin while it is down, and never move |
| Its process restarts on a route that is 30 and 50 ms longer | It is restored from a snapshot that has lost 10 ms, on a route that is 40 ms longer each way |
| It reboots behind a queue that rests as before | That queue has gone, and a new route adds just as much |

Waiting would keep the left column dark for good. Only loading the line on purpose could tell a queue at rest from a route, and that was not tried.

## The same at a source

A random world with new routes found it again: a standby's paths grow by 27 ms each way, it leads a split, and reboots 2 s later. It locked 27 ms wrong in 19 of 40 simulated seeds before this fix,
and in none after. It now waits, and the edges that only it can reach play again after 5.7 s.
