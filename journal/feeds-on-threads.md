# Feeds on several threads

The first three sections are the design as it stood on paper, when one thread ran all of a host's feeds. The rest is what was then tried and built.

## The problem

With 32 feeds of 8 Mbps, a source took 84% of a core, a relay 45% and an edge 59% (`bench-cost --feeds 32 --edges 2 --loss 0.03`, one run at `7c9bde39` on a shared machine).
The kernel had about a tenth of each. Most of the rest is inside each feed's `Node`: framing, hashes, signatures and cues.

## Options, weighed on paper

| option | verdict |
| --- | --- |
| A thread for each group of feeds, with a lock around the links | Little code, but the order of sends would differ from run to run, and the simulator would test another path |
| A `Host` for each thread | Each would need links and a name of its own, and would measure the same lines alone |
| Fork and join in each turn | The best. No state has two writers, and the result does not depend on the number of threads |

In a turn the host reads and opens datagrams, and queues each feed's messages. The feeds then take their input and messages and advance, side by side. The host then sends what they queued.
A relay needs a second fork, by peer, for sealing and sending. With a fifth of its work left on one thread, eight cores would give 3.3 times one (calculated).

## What a feed writes today that is not its own

| what | how it would be kept apart |
| --- | --- |
| Sends, dials and events | Queued in `FeedView`, and replayed in the feeds' order |
| `LineMeter`, from `Receiver` | Queued too, and replayed before the lines are shared out |
| `Gossip::may_feed` | Asked by the host as it queues an order or a probe |
| `Platform::are_outputs_current`, which can start a reload | Asked by the host, for the next turn |
| Every call of a `NodeService` | Put off until the host's part of the turn |
| The caches in `LinkTable::find` and `ReplyAddresses::source_for` | Readers that do not write |

A queued message points to its `Peer`, so the queue must drop those of a peer that goes down.

## A prototype, at 0.4.0

A throwaway of 600 lines tried the design on a shared Zen 3 machine. `C` is `bench-cost --system lockstep --input bursty --loss 0.03 --edges 2 --mbps 15`.

| design | evidence | verdict |
| --- | --- | --- |
| Fork and join | `C --feeds 48` was whole on three threads, with source, relay and edge at 161, 99 and 109% of a core | Built |
| Shards, as four sets of 12 feeds or two of 24 | Whole, at 175, 118 and 130%; and at 162, 111 and 122% | It saves nothing. Shards must split a link's nonces, and `Uplinks` serves all feeds by deadline |
| A pipeline alone | The pure work is 39% of a source, 61% of a relay and 49% of an edge, so it gains at most 1.6, 2.6 and 2.0 times (calculated) | Only sealing and sending were taken from it |

| `package-small` for 12 s, with no fault | missed of 42,600 | turns' share of the time: source; relay |
| --- | --- | --- |
| 0.4.0 | 19,200 | |
| a sending thread and cheaper work, but no fork | 22,026 | |
| the fork alone, on four threads | 13 | 96%; 83% |
| the fork and the sending thread | 0 | 85%; 59% |

On 22 cores it missed 0, 5 and 28 of `package`'s 317,400 frames. On 12 it was never whole, since real-time threads filled the cores.

## What was built

It is the only path, for one feed too, and the simulator runs it. It differs from the prototype in these ways.

| the prototype | the product | why |
| --- | --- | --- |
| Playout ran in the job | It runs on the host's thread, after the job | A channel is shared by all feeds, so the order of jobs could have changed what it airs. The price is an edge's own thread, below |
| A lock around the services | Only their `tick` touches what feeds share, and that is put off too | No lock, and one order |
| A meter got its datagrams at once, and its packets later | Both wait in one list, in the order of arrival | A loss is placed by the datagrams around it |
| A count of packets and jobs said how many threads to wake | The caller times its own jobs, and wakes threads while the rest would take it over a quarter of a turn | No constant for a processor or a role. A thread that is never needed is never started |
| No watchdog | Each thread has its own, and the host's rests while it waits for them | Otherwise a worker that merely lacks a core would end the node, and a stuck one would show the wrong stack |

`Jobs.*` runs a world of six feeds, with two deaths and two upgrades, in order, shuffled and on threads. The reports and the logs are equal.
Two random worlds of `feeds` were too, but took minutes, so they are not in the test. All 3,005 tests in virtual time passed unchanged with the new turn.

## What each step gained

`package` on real processes, on 32 quiet cores of an AMD EPYC.

| | missed of 317,400 | |
| --- | --- | --- |
| one thread, with the lease (`73991a22`), seed 1 | 168,026; 197,626; 168,588 | 0.4.0 had missed 77,019 to 113,140 on another day |
| the jobs alone (`99044583`), alternately with that | 53,206; 90,304; 50,420 | Some feeds were shed for the whole run |
| with the sending thread, mimalloc, cheaper signatures and cues, rests between turns and lent seats; seeds 1 to 6 | **22,960**; 38; 35; 1; 6; 23 | In the first the machine stalled, the lab fell 153 ms behind, and the centre shed feeds for 18 s. Most of the others' misses were one or two feeds at the centre, just after the leader's death |

**A wrong guess:** that the jobs alone would nearly carry it, as they had carried `package-small`. By reading, a server that turns without a pause is busy by the clock whatever its load, so what it has shed at the start never returns.

**Rests between turns**, by themselves, on 13 cores of a busy machine with `package-small`, one run each:

| | turns a second | the leader's own thread, % of a core | the whole leader | a relay's own thread |
| --- | --- | --- | --- | --- |
| without | 600 to 670 | 49 to 54 | 215 to 240 | 41 to 44 |
| with: a turn's period is three times its length, up to 4 ms | 290 to 370 | 40 to 46 | 190 to 215 | 37 to 39 |

## Overload

A source's turn takes in all that came during the last, so past its processors its turns grow by a constant factor. Waiting 2 s to be sure cost every feed frames.
`Shedding` now acts on four turns that each grew by a fifth, if the last two took over 50 and 200 ms, and keeps what that factor allows. One stall cannot make that pattern.
In the model of `shedding_test.cpp`, a sudden load of 1.25 to 2.5 then never makes a turn of 500 ms.

Not built: running only the first feeds' jobs when time is short, and leaving the others' input queued. It would lose nothing by a false alarm. But after a stall it would make the last feeds wait longer than they do now (calculated: 1.25 s for 0.8, after 500 ms at a load of 0.6).
A relay or an edge reads for a bounded time, so its turns do not run away, and it still waits 2 s.

**A source that another program starves** (`starved-source-sheds-nothing`) shed nothing in 30 s. We guessed that its late wakings were not counted as load. With those counted it shed after 25 s in one run and 10 s in another.
A print showed the rest: its turns wandered between 190 and 480 ms, and each shorter one began the count of its strain afresh. A shorter turn now takes back only half a step.

## What one thread carried

These stood in the manual while one thread ran all feeds. `L` is `lockstep-lab`.

### A standby's cost

Real, with `L run scenarios/cliffs/NAME.toml`, and with `--set source.standby=false` for one source alone. Shares of a core are the busier source's.

| scenario | frames missed | alone, % | with a standby, % |
| --- | --- | --- | --- |
| `standby-16-feeds`, three pairs of runs | 0, 0, and 16 of 14,400 in a run in which the machine stalled | 45 to 53 | 57 to 66; 22 to 32% more |
| `standby-one-fast-feed --set feed.mbps=200`, two pairs | 0 of 720 | 18 to 20 | 25 to 27; 28 to 53% more |

### Many fast feeds at one edge

Real, at `14758d92`, with `L run scenarios/cliffs/one-site-16-feeds.toml` on ten cores of a quiet machine, three times each. Every run kept every promise.

| | frames missed | the edge, % of a core |
| --- | --- | --- |
| 16 feeds of 25 Mbps, whose keyframes fall together | 0 of 19,200 | 38 to 41 |
| the same, with `offload=0` on the outputs | 0 of 19,200 | 55 to 64 |
| one feed, with `--set 'extra_feed=[]' --set feed.mbps=200` | 0 of 1,200 | 9 to 10 |

## Beside 0.4.0

At `2c1175ed`, alternately with 0.4.0 on seeds 11 to 13, `package` missed no frame and kept every promise. 0.4.0 missed 176,521, 161,593 and 101,540. The lab's own sockets lost about 5,000 packets in two of the three new runs.

One weakness was left in the pool: a thread that was refused its watchdog's timer ended but kept its place. It now tries again when it is next called.
