# Match day on the wall

## The problem

An independent check ran a plan with matches in Chromium. The wall showed no match. Before kick-off a dead site and a ready one were both grey, a running
edge read "Last heard never", and the first red came 5 s into the match. Nothing said who lacked a plan. The cause is that telemetry travels in a feed's own
tree, and an edge with no right has no feed open.

## What a host with no right sends

Only the last option was built. The figures of the others are arithmetic, for 10,000 hosts with eight feeds and seven servers each.

| option | cost at a source | why not |
| --- | --- | --- |
| Open each feed early, without its frames | 80,000 reports a period | Beacons would show a site a feed that it has no right to, and relays would draw feeds for nobody |
| The source calls the roll, as `apply` does | 10,000 questions and answers a period | Each receipt costs a key exchange |
| Each relay lists the edges that it hears | 70,000 records a period | Seven times the bytes, and nothing of the line, the clock or the plan |
| Each host checks in with its servers in turn, and they pass that on in full packets | 10,000 records in 2 s | Chosen |

Simulated with 1,000 edges, two relays and two sources, a source received 20 packets and 18 kB a second, the servers' own traffic included. That took 17 s to run, so the test keeps 200 edges.
Signing each check-in would triple it and cost a source a fifth of a core at 10,000 hosts. It is left unsigned, and so only the wall uses it.
The program ticks it; the lab's simulated hosts do not, since it has no part in any promise, and its own tests run in virtual time on real links.

A host is gone after 11 s, or five check-ins. On real processes a killed edge with no right showed on the page after 11.3 and 12.4 s. A shorter limit would flicker: at 7% loss on each of two hops,
three lost in a row is 0.25% of hosts at any moment, and five is 0.005%. That is still one of 10,000 about half the time, if every path is that bad. Repeating each batch would remove the second hop's part, for twice the bytes.

The first version took whichever check-in came last. Its test showed an old one, through one relay, overwriting a newer through another, so they are now numbered.
It also counted only the servers that had answered already, and the browser test showed a restarted edge as "reaches only one server" for its first seconds.

An edge with no right keeps no feed time, so its lock cannot be shown. What keeps a clock from locking can: jitter, and an oscillator that is far off. Drift is given as the least that two round trips prove, against
the server that agrees best, so neither a queue nor one server's bad crystal blames a site. A line's rate is not measured, as that would need a burst to every waiting site.

## Ten thousand sites

`web/test/large.js` times a made-up set of 48 feeds, with eight for each site, one that all take, and 1% of sites dead. Times are CPU time, three runs each, on a loaded machine.

| page | 1,000 sites | 10,000 sites |
| --- | --- | --- |
| `/feeds.json`, whole | 3.8 MB, 160 to 180 ms | 37.5 MB, 1,350 to 1,572 ms |
| the same, as the wall now asks | 109 kB, 7 to 8 ms | 455 kB, 53 to 73 ms |
| `/status.json`, whole | 1.4 MB, 45 to 48 ms | 13.6 MB, 373 to 410 ms |
| the same, as the wall now asks | whole | 256 kB, 15 to 18 ms |
| `/matches.json`, 96 matches | 99 kB, 8 ms; 16 after a new plan | 108 kB, 70 to 72 ms; 143 after a new plan |

The wall asked for both whole pages four times a second, so it could not have worked. Paging was the other way, but an operator wants the trouble and not page 37.
The node therefore sends the sites that need a look, and the sums of all. Chromium then took 42 ms for a refresh of all feeds at 1,000 sites and 80 ms at 10,000, or 54 and 104 ms
with a match open; one feed took 58 and 27 ms. That made 2.3 to 3.1 refreshes a second. With the program's own code compiled without optimisation, the node's times were five to eight times these, and it made 0.8.

## The buttons

The status port has no password, so it stays read-only, and the browser calls the API. An extension is sent as a date, so a repeat extends once.

## The content

The list of PIDs is read behind the merge of the legs, since a spare leg's other programme is no alarm. A change counts as on air only if the feed was so a second earlier too, so that a slate may end on the kick-off.
