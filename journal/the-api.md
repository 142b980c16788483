# The API is a process of its own, and a visitor like any operator

## The problem

Reports and match-day controls needed a shell on a node. A booking system could not give a right, and a taker could not see its own report without
seeing everyone's. Each rival that we looked at has an API with logins.

## Where it runs

| option | for | against |
| --- | --- | --- |
| In the node, as an `[api]` table | Nothing more to start | A port that faces the internet would share its memory, its locks and its fate with playout. A report's memory has no bound. The node's own HTTP server has no TLS, and one thread that may not block |
| Behind nginx | No TLS to link | Tokens would cross a plain port, and "never open" would rest on someone else's file |
| **A process of its own** | It can be killed, starved or upgraded on air. It can stand on another machine | One more unit |

Only the third was built. It reaches the log as `lockstep grant HOST:PORT` does, over UDP with an operator's key. The node's local socket was the first
idea, but the API would then die with one source, and whoever took it over could have the source sign. So `node` is optional.

Beast and OpenSSL were already in use. cpp-httplib would have been fewer lines, but it holds a thread for each connection, so a few silent
ones shut everybody out.

## The same code as the commands

Running the command for every request would have been the simplest. But a command fetches and checks the whole log each time, which a server's own
thread has to send, and it has no place to check a token's feeds against the change that is really made. So changes are drafted in the API's process,
by the functions that the commands use (`console/orders.h`, `console/rights_edits.h`), on a copy of the log that it keeps.

Reports, `apply` and the doctor go the other way, and run as commands. They can take any time and memory, and a process can be ended.

A copy of the log that lives for months meets what no command does: a set that has lost every disk and begun again at a lower position. The client would have
kept its own, higher log for good. A server's answer now names its head.

## Tokens

- One file for each, named after it, and read for each request. One table would have needed a cache, and a way to tell the server of the command's changes.
- They are not in the log. That would let several API servers share them, but every relay would hold the hashes, a revocation would need a vote,
  and a token could not be checked while no server answers.
- Signed tokens need no store until one is revoked, and then need the same one.
- An operator's limit to some feeds is checked on the facts that a change edits. Checking only the request's names was the first plan. It misses that
  withdrawing one feed of a match turns the holder's right to the other into one that no longer follows the match.

## The shape of the calls

Paths are the commands' names, with fields in the body, and not resources such as `/matches/final`. The manual then describes both, and one table gives
the routing, roles, checks and OpenAPI description. The schemas of the answers are written by hand, so a case holds each real answer to them.

`extend` by a length is the only change that does harm if it is repeated after "unknown", so it also takes the new end. Keys for idempotency would have needed a store.

## Measured

`bench/api.py`, on a machine that others kept busy. Median and worst of nine, in ms.

| sites, feeds, matches | `grant` by the API | by the command | `site-status` | all sites' report | changes in 20 s, back to back | gaps at the one running edge |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 1, 1 | 75, 96 | 87, 97 | 21, 24 | 22, 24 | not run | 0 |
| 450, 48, 192; a status kept for 0.5 s | 121, 167 | 133, 154 | 189, 234 | 426, 475 | not run | 0 |
| the same, kept for 2 s | 126, 150 | 139, 168 | 28, 278 | 454, 563 | 153 | 0 |
| 5,000, 6, 24 | 792, 898 | 826, 913 | 24, 266 | 732, 821 | 23 | 0 |

- We had guessed that the kept log would make a change much faster than the command. With a log of some twenty entries it gains about 12 to 34 ms. A long log was not timed.
- A site's status is cut from the source's page of all sites, which is 1.8 MB at 450. Open pages would have had the source write that for a good part of its time, so it is kept for 2 s.
- With 2,000 sites and 48 feeds, `site-status` failed with 503 in both runs of the benchmark. We first blamed Beast's limit of 8 MB, and raised it, but the page was 7.3 MB.
  With no API running, that source's own thread was already at 100% of a core. That was not traced.
- A site's report reads and checks every site's record. Only records of about a minute were timed.
- `tests/cases/api/bad-requests.py`: in three runs, the slowest refusal took 48 to 65 ms beside 700 silent connections, and 1,466 to 2,439 calls in 15 s cost the decoder no frame.
- In Chromium, a match that had just begun showed an availability of 0.25% with no word of why. The command said so only on its standard error, so that is now a remark of the report.
- The taker's life (`tests/cases/api/takers-life.py`) first failed at its last step. After a match had been granted and withdrawn by the API, `apply` refused to remove
  the site, though nothing was left to undo. It now goes on if the rights in force are again those that its folder last signed.
- The description's case caught its first fault at the first merge: `apply --json` had gained the key `local`.

## Two thousand sites, traced

The full main thread did not come back. The plan of `bench/api.py 2000 48 192` ran with a source, two relays and one edge, and nothing playing, on three cores of a shared machine.

| the source's threads, by `/proc/PID/task` | first 15 s of one run | first 10 s of another |
| --- | --- | --- |
| main | 8% of a core | 8% |
| the two busiest others | 33% and 17% | 35% and 14% |

`perf` also gave 8% for the main thread. In a profile of a lone source, most time went to the collector's `ClusterView::snapshot` and the record's `AsRunFiles::recall`.
`top -H -p` showed 22% in the main thread's row, which looks like the sum of all threads. The earlier 100% may have been read that way; that was not checked.

The 503 did come back, in one run of the benchmark that shared its three cores with 49 other nodes. The API asks the source for every site of every feed, and waits 3 s.
A second run, of a slightly later build and without those nodes, passed. Median and worst of nine, in ms:

| `status` (8.9 MB) | `site-status` | `grant` by the API | all sites' report |
| --- | --- | --- | --- |
| 537, 1,302 | 37, 910 | 273, 334 | 2,270, 2,988 |

Its edge logged one gap, `damaged before the source`, which was not traced. Asking the source for only the one site is left to try.
For those 4,000 edges a first `plan` took 23.5 s, with 6.3 s of processor time. `apply --check` took 5.3 s, of which it waits 3 s for the hosts that were not running. Each was timed once.

## Left as it is

A right that the API gives is not in the plan, so `apply` stops until the plan has it too, as it does after `lockstep grant`. A flag to keep the rights in force
was considered and not built: the plan's folder would then know that table, and the next plain `apply`, or `plan` and a reload, would drop the booked rights without a word.

Since then, such rights [lie over the plan](rights-over-the-plan.md).
