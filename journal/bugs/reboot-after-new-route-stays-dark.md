# An edge that rebooted behind an upload, just after its route had grown, never played again

**Found** by an independent check of [route-and-queue-lock-wrong](route-and-queue-lock-wrong.md), whose rules caused it. Before them the edge played 20 ms wrong.
`tests/cases/clocks/reboot-after-new-route-stays-dark.py` shows it: the upload ended at 24 s, and the edge was still dark at 200 s, in 8 of 8 runs.

**Cause.** While peers remember a queue, no path takes up a new route. The only way out was to take the calm direction for clear when the other moved, and both new rules refuse that.
The heights that the peers remember never fit again, since one of them included the queue.

**Fix.** The bracket notes when one direction moves while the other stays calm. If both then rest for 21 s, the calm one is taken to be where the peers last saw it, or clear if the round trip
has no room for that. The result must also lie within 12 ms of the middle of the gap, as on a route it does.

**Tests.** `BracketTest.ADirectionThatNeverMovedIsWhereItWasLastSeenOnceTheOthersQueueHasGone` and `QueuesThatComeToRestUnevenlyAreNoRoute`. In the script the edge is back 21 s after the upload ends, 1 ms off.

| 80 simulated worlds with a reboot behind TCP, 60 of them on a route that had just grown | wrong times | dark to the end |
| --- | --- | --- |
| before this fix | 4 | 29 |
| with the rule about two high directions undone | 35 | 3 |
| with this fix | 4 | 2 |

**What failed.** Undoing that rule alone left the rule about two levels, which kept an edge dark for good when a queue at rest ended. Not waiting in over 6 ms of jitter freed no more edges, and put four more wrong.
Noting a move only where the old rule would have locked missed a queue that ends in one step. The check against the middle was added when `steady-tcp-passes-for-a-route` failed once without it, but that case can also fail without this fix.

**Neighbouring cases**, on a loaded machine. `steady-queues-pass-for-a-route` failed 1 of 4 runs with the fix (91 ms wrong) and 0 of 3 without. Its sibling `steady-tcp-passes-for-a-route` failed its one run without (111 ms)
and passed its one run with. Both errors look like a path that takes two queues for an even route, but that was not traced. `old-queue-hides-new-route` failed 1 of 4 with (dark) and 1 of 3 without (wrong).

**Left.** These edges still stay dark for good, if their peers remember a queue or a route that had just grown:

- The queue ended while the host was down, or no direction is ever calm, as in heavy jitter. That was so before either change. Of 80 further worlds three were dark, and all three were so before.
- The two directions have gained over 24 ms more or less than each other, or the route changes again before the edge has locked. By reading, some of these used to lock, mostly wrong by the rise.

## When the queue ends while the host is down

**Cause.** No move is ever seen, so the rule above never applies.

**Fix.** If both directions were last seen high and now rest for 21 s, the lower one is taken to be where it was. The round trip must have gained twice that height, to within 12 ms, as on an even route.
It must not have gained as much as the higher one, to within 6 ms, since that queue may still be there alone.

**Tests.** `BracketTest.ARouteIsWhatIsLeftOnceAQueueHasGoneUnseen`, and `TheQueueThatIsLeftOfTwoIsNoRoute` for the other side.

| simulated worlds with one reboot behind TCP | dark 40 s later, before | after | with wrong times, before or after |
| --- | --- | --- | --- |
| 80 whose route grew by 8 to 60 ms each way, and whose queue ended while the host was down | 13 | 4 | 0 |
| 80 likewise, with one way gaining 0.3 to 1.7 times the other | 15 | 10 | 0 |
| 40 with an even route, whose queue ended later | 0 | 0 | 0 |
| 200 with queues both ways and no new route, of which at least one goes on | 9 | 9 | 0 |

**Cost.** By reading, a wrong lock: if of two queues one goes, and the other then rests for 21 s at twice the shorter one's old length, the packets are those of such a route. No world above did that.

**Still left.** Routes that the two conditions shut out. `scenarios/found/route-as-long-as-queue.toml` shows one. The other worlds that stay dark were not traced; their rises are uneven, or at most about 30 ms.

**Undone.** An independent check made that wrong lock happen on real processes: [resting-queue-passes-for-gone-route](resting-queue-passes-for-gone-route.md). A wrong time is worse than a wait, so the fix of this last section and its two tests are gone, and the figures under *before* hold.

## Ending the wait after a minute (undone)

A queue ends and a route does not, so an edge that waits for certainty can be dark for good. A delay that has stood still is now taken for an even route after a minute,
whatever the peers remember. That is what an edge with no memory does at once, and it [states all that the guess could hide](../stated-error.md).

In seeds 60 to 90 of `route-as-long-as-queue`, run for 110 s, 7 edges were dark for over 70 s, six of them to the end. Now each is back after 61 s, within 0.6 ms. The other 24 seeds are unchanged (simulated).

**Cost.** An edge that reboots behind a queue which rests for over a minute now plays off by half of that queue, with a warning, where it used to stay dark.

**Test.** `Restart.AnEdgeOnARouteAsLongAsItsOldQueueIsNotDarkForGood`, which is now only in the patch.

**Undone.** An independent check pointed out that this is [resting-queue-passes-for-gone-route](resting-queue-passes-for-gone-route.md) again, only later than its case looks. Whatever ends the wait in one world plays
at a wrong time in its twin, and a restart may cost time but never a right answer. The edge waits and says why. The rule is kept as [a patch](../trials/a-minute-then-a-route.patch).
