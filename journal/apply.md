# One command changes the tournament

**Problem.** The running set did not know the plan, so moving a relay took 71 logins and a new feed 135.

## What travels
| option, on paper | trouble |
| --- | --- |
| The plan itself, from which each host works out its file | Every edge would get, and parse, 100 KB or more. Its secrets would need a second scheme |
| Only the parts that changed | Two plans that cross would leave a mixture that nobody wrote |
| **Every host's settings, sealed to its key, all with one version** | A server stores about 1 KB for each host, and is sent it all at each change |

Parts are ordinary signed records, so storage and catching up were already there. They are compared apart from the controls, for two
reasons: the feed waits for the controls to agree and must not wait for a megabyte of parts, and an edge holds only its own. The table of
rights is handed in last, and a host takes its part only once it has that table. So a command that is cut short changes nothing.

Until the last of 1,000 hosts has its part and the table, from the first record handed in; simulated (`PlanAtScale`), with 200 ms round
trips, 5% loss and 900 bytes of settings each:

| relays | time |
| --- | --- |
| 2 | 1.6 s |
| 49 | 3.6 s |

Real processes (1baab27), each time adding a feed to a running one of 150 kbps. Times are from the command's start until the last host
logs its part:

| set | time | the running feed |
| --- | --- | --- |
| 205 hosts on loopback, on a loaded machine | 0.9 s | 6 gaps in four applies and a relay's move, all `this host woke too late` |
| 1,000 hosts, 141 to a machine of 8 cores; round trips of 150 to 300 ms, 3 to 5% loss | 5.1 s, then 6.6 s, then 10.4 s | cannot be judged |

That misses 5 s. The machines were too small: each new feed raised their load, to over 75 by the third, and frames were lost from the
second on and stayed lost. But about 2 s of each run passed before anything was signed. The command wrote 1,000 folders first, fetched a
table that it had, and dealt with any server, however far. It now does none of those (729687b). With the same plan and only its 15 servers
running, on loopback, the source has its part after 1.1 s.

The second trial added a feed, removed it and added another, 12 s apart:

| set | until the last host has its part | the running feed |
| --- | --- | --- |
| 1,000 real hosts, 66 edges to a machine of 8 cores, and 14 relays on two more; round trips of 150 to 300 ms, 3 to 5% loss (a69c708, nearly) | 3.0, 4.8 and 3.3 s | **lost about 260,000 frames**, nearly all from when the second feed began |
| 285 real hosts on loopback, 70 edges to a relay, 3% loss, a loaded machine (8bc3e75) | 2.0, 1.3 and 1.3 s | 9 frames, all `this host woke too late` |
| 980 simulated edges and 14 relays, 120 ms, 4% loss; all open a second feed at once and close it again | | 0 frames |

So the time holds, though the command itself took 8 s in the first row, waiting for receipts. That no other feed loses a frame is still not shown
on 1,000 real hosts. Putting all relays on two machines was my mistake. Their processors were half idle and the edges said "cut off", so it was
probably the machines' network, which is a tunnel in user space; that was not measured. In the simulated set, with larger frames, the relays handle 270,000
packets a second for one feed, 550,000 for two, and 1.35 million in the second in which the new one opens. That peak is ours, and could matter on
a relay that is nearly full.

## What a plan costs the feed
The scenario format now has the fault `plan`. All figures here are simulated, and the run on 1,000 real hosts was not repeated.

**A plan's own bytes.** A server charges all that it sends to its uplink's budget, but letters did not ask that budget: long ones went at 45 Mbps, and views unpaced. So they went
before the feed. And the source has an entry first, so every edge that is linked to it asked it for its view. In `found/plan-on-a-full-uplink`, of 35,000 frames:

| seed 1 | missed | the last host has the plan after |
| --- | --- | --- |
| no plan | 0 | |
| as it was | 204 | 4.4 s |
| long letters get half of what the feeds leave | 1,118 | over 5 s |
| views too | 0 | over 5 s for one relay, 4.9 s for the rest |
| edges give relays 2 s before they ask a source, with no pacing | 30 | 3.3 s |
| all three, which is kept | 0 | over 5 s for two hosts, 3.9 s for the rest |

My first guess, the long letters alone, made it worse: relays had the entry later, so more edges asked the source. Seeds 1 to 4 missed 204, 10,778, 8,721 and 2,796 frames, and now none.
In seeds 2 to 4 the plan is everywhere within 5 s.

**The feed that it adds.** The 260,000 were lost from when the second feed began, so that is the likelier cause there. With 60 edges and relays' lines of 32 Mbps, unstated, an added feed
that does not fit now misses 483 frames itself and costs the first none. Hosts have since come to share a line in the feeds' order. One line was still offered 1.16 times its rate.

Relays whose processors are far overloaded (`relay_core_mbps=110`) do not get to vote, so no plan is applied at all. The simulator charges nothing for working out views.

**Real processes.** `bench/changes_on_air.py` was written to ask this of many machines, for a grant and an upgrade too. It was tried twice on loopback, on three cores of a shared machine. Frames missed:

| edges | quiet before | `apply` | `grant` | servers' upgrade | edges' upgrade | quiet after |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 0 | 0 | 0 | 0 | 0 | 0 |
| 45 | 2.7% | 1.8% | 2.3% | 5.6% | 9.9% | 10.1% |

The second run shared those cores with a source of 2,000 sites and its benchmark, so it shows only that misses are counted. Of its 9,609 logged gaps, 9,552 were `this host woke too late`.
In both runs every host was upgraded, and no frame was wrong or repeated.

## A new feed needs a new key
A source's certificate names its feeds. Sending a new secret would let a stolen key read its own replacement, and would fail if `plan` had
been run first. So `plan` now keeps a host's secret when it renews or widens its certificate, and a part carries only certificates. A secret
changes when its file is deleted, which also revokes it. `apply` never does that by itself: a laptop without `hosts/` would shut out
the whole set.

My first version took whichever certificate came with the part. A plan from a folder that had missed a renewal was then refused by the
source, which cannot go back to an older key while it runs. The newer certificate now stays.

## The part, or the host's own file
Both `plan` with `reload` and `apply` must work, in any order. Dates of files say nothing after a copy. So a part holds until the own file's
settings change, and each file that `plan` writes bears the version of the last table, so that a host with an empty disk does not
take an older part over a newer file.

## Who has it
The hosts' status goes to a feed's source, and an edge with no right reports nothing. So the command visits the servers, which ask
their neighbours and pass the answers on. Nothing is kept or sent otherwise. A plain digest of a host's settings would let a relay try
passphrases against it, so it is keyed by the secret that the host's and the operator's keys agree on.

## Going back
A host keeps what it had until it has run 15 s with all of the new part, restart included. If it cannot start, or hears no server for
10 s of those, it starts again with the old. An outage at just that moment is blamed on the plan. Trying the part a second time would
tell the two apart, but would take a playing site off air again, so the host says what it did and waits for the next `apply`.

## Operators
A new role would have made every test of "not an edge" a test of three things. An operator is an edge's certificate with a name that
no node can have. What an operator signed falls when the key is revoked, as a source's controls do; otherwise a thief's table with the
highest version would stand for good. That leaves a set with no table, which used to mean "all to all". So running servers keep the fallen
table until the next, a server that knows of a revoked operator and has no table allows nothing, and the command that revokes signs a new
table too.

## A file's table at a start
A reload refuses a table that would undo a `grant`. A server with an empty disk had nothing to compare its file's table with, and spread it.

| option | trouble |
| --- | --- |
| Allow nothing until a peer has been heard | A lone source would show no plan, and take no `grant` |
| Running nodes refuse a table that was not made from theirs | Two that crossed in a split would never settle |
| **The node goes by the table, but does not pass it on until it holds what some peer does** (13bee58) | It feeds no other server meanwhile. In a set with no table yet, that is a second |

If every peer that it meets in that second has lost its disk too, the file's table still wins, and the wall names the grant as undone.

## Left open
- Spreading a plan is limited to 2,000 records a second from each server, and does not come out of a stated `uplink`.
- A `grant` that crosses an `apply` and wins keeps its rights, while the hosts keep that plan's settings. `--check` shows it.
- `grant` still runs beside a node or on a file; from elsewhere, edit the plan.

## Since then
Dated records, their merging and the gossip of parts have given way to [one log of decisions](log.md). Revocations and the rule of catching up before serving stay.
