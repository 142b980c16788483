# Edges with one path in heavy jitter, after the source restarts

Found by sweeps of random worlds. With no relay, no links between edges and 19 to 27 ms of jitter, the feed hides the floors of each edge's only path. A restarted source cannot
measure through it, so the edges go by their oscillators, unlock, and sometimes lock again too far apart.

`mixed` 903319, 901021, 900885, 902237 and 900283 now stay inside the gate, the last two by under 0.4 ms, but no rule was aimed at them, so that may be chance. All but 902237 miss 5 to 17% of
their frames; 903319 missed only 2 frames before. On ten seeds of the world of 901021, 15.5% are missed against 16.3%, and the worst skew is 14.9 ms against 19.3. All are simulated.

Taking the feed's own wait for a route kept edges playing, and broke the gate: see [back-on-a-longer-route.md](back-on-a-longer-route.md).

## Traced

At a later commit 903319 broke the gate again, at 21.7 ms. Printing each link's state beside the two mappings showed three causes.

| cause | rule |
| --- | --- |
| A link that searched behind the feed took the lower direction to be clear. Reports hide that floor too, so it was 10 to 19 ms wrong and stated 1 | Behind the feed no direction is clear. After a restart of one end, the link takes its offset from the two sure mappings, unless a packet refutes that |
| A rebooted source measured new floors behind the feed and split them evenly, 12 ms wrong. The solver preferred that end of the link | The mappings divide such floors, and the solver counts what jitter hides when it picks an end |
| The source led by its encoder's time, never locked, and so solved nobody. After 25 s every edge unlocked, and idled its line for 4 s | Where most paths have heavy jitter, the encoder's time locks the source, once it has been steady for 100 ms |

| simulated | missed before | after | worst skew before, ms | after |
| --- | --- | --- | --- | --- |
| `mixed` 901021 | 2,289 | 0 | 12.2 | 9.4 |
| `mixed` 903319 | 78 | 4 | 21.7 | 11.6 |
| `mixed` 900885 | 2,359 | 5 | 8.1 | 5.1 |
| `found/one-path-in-jitter`, 16 seeds | 21,903 | 949 | 17.5 | 9.4 |
| the same with 19 ms of jitter | 1,795 | 174 | 10.2 | 8.0 |
| that, with one reboot and a faltering encoder | 0; 2 seeds had early frames | 0; none had | 8.9 | 6.3 |

**Tests.** `PeerClock.BehindTheFeedItTakesNoHiddenFloorForATrueOne` and `Restart.MostEdgesWithOnePathInHeavyJitterPlayOnThroughTheSourcesReboots`.

**Cost.** In heavy jitter a rebooted source leads up to 100 ms later. Its encoder's time may be as wrong as its neighbours allow, if the encoder faltered just before the reboot or drifted
through a long outage. It then states 4 ms all the same, and an edge whose packets refute it may follow it.

| tried, on the 16 seeds at 26 and 19 ms | missed | why not |
| --- | --- | --- |
| No clear direction, and nothing else | 20,895 and 10,109 | Right, but dark |
| With the offset from the mappings, but no lock by the encoder | 15,771 and 171 | The source is seldom sure |
| A lock by any time that the neighbours allow | 276 and 174 | A faltering encoder locked it 12 ms wrong, and edges were 12.9 ms apart |
| Only within 5 ms of the neighbours' own estimate | 12,960 | That estimate is up to 30 ms off, and a wrong time still passed |
| Leading at once, and locking only if the encoder had been steady | 8,593 | Half of the sources lead before they can tell |

**Two false log lines** showed in these runs. An edge that drifted out of its lock blamed a cut, though its peers answered. And an empty roster from a new leader was logged as
"other edges can be reached again". `EstimateTest.AClockThatUnlocksBlamesSilenceOnlyIfNoPeerAnswers` and `FeedClockTest.AnEmptyRosterDoesNotMeanThatEdgesCanBeReachedAgain` hold the fixes.

**Left.** 5 of those 96 edges still unlock once. `mixed` 900283 and 902237 are at 17.4 and 17.2 ms, of which 16 are steady, as [one long uneven path](../idle-line.md) gives.

## Why those two stay

With `--set 'path.*.asymmetry=0'` and nothing else changed, the worst skew of 900283 falls from 16.7 to 2.8 ms, and that of 902237 from 16.4 to 2.0. The steady part falls from 16.1 ms to 1.2 and 0.6.
Neither world has a relay, and their edges cannot reach each other, so each edge has one path and no loop to check it by.

Make a path `d` slower outwards and `d` quicker back, and set the edge's oscillator ahead by `d`: every packet is then sent and received at the same readings as on an even path.
No rule can tell the two apart, so an edge that plays in one plays `d` off in the other. To wait instead would keep every edge with one long path dark for good, even ones included. We tuned nothing.

**Closed** by [stated-error](../stated-error.md). What no packet can show is in `docs/limits.md`.
