# Reaching any host through the set

## The problem

An independent check tried 0.4.0 as the operator of 2,000 shops. `doctor` and `upgrade` ran only beside a node, nothing fetched a log or restarted a host, and shops are behind NAT.
An edge 242 ms from its relay refused to upgrade, and advised a restart off air, which a channel never is.

## How a request travels

| option | outcome |
| --- | --- |
| An entry in the log of decisions, which the edge sees in its view | Not built. It needs a vote, which is what fails when a log is most wanted. Reading a log would fill the history, and an answer has no way back |
| A signed, dated record by courier, with a list of used ones on the host's disk | Not built. It works once only while that disk is neither lost nor put back, and expires only while the host's date is right. The relay would read the logs, and hold up to 256 KiB for each call |
| A visitor's whole link, tunnelled through a relay | Not built. Links know peers by their addresses, so each would need a made-up one |
| **A Noise XX handshake of its own, which a server passes on packet by packet** | Chosen. The server keeps one id for each caller. The host's half of the handshake is the only state, and lasts 10 s in memory |

The handshake alone proves the caller. The request is signed as well, with the host's name and challenge, so that what the host obeys does not rest on one mechanism.

A restart or an upgrade ends the process that holds the handshake, so success cannot be an answer. The caller goes on hailing, and each greeting bears a number for the run and one for the program's file.
A new run with another file is an upgrade. A new run with the same file has gone back. Versions would not do, since a rebuilt package may keep its number.

The log goes to standard error, and the service's user cannot read the journal. A ring in memory would be lost in just the crash that it should explain. So a second queue and thread append to a file in the state folder.

A site is another company's if it has followed either step of its page in the manual: its own key, or a `local.toml`. A key in the plan was the other choice, but then an operator could switch it on for them.

## The far edge

An edge wanted 200 ms and five round trips in hand: the handshake, a probe, an order and two rounds of repair. The first guess was that round trips had to be saved, by handing over a half-made handshake or the supplier's last offer.
A trace showed that no repair is needed. The relay sees that the first frames have no time for one, and sends parity with them.

All figures are simulated: 8 Mbps at 1.2 s, one relay, two edges, and bursts of 30% loss. With no test of the frames in hand at all:

| edge to relay, loss | relay to source | runs that missed frames |
| --- | --- | --- |
| 242 ms, 10% | 20 ms | 1 of 30 |
| 242 ms, 10% | 200 ms | 3 of 30 |
| 280 ms, 10% | 20 ms | 2 of 30 |
| 300 ms, none | 20 ms | 0 of 30 |
| 300 ms, 10% | 20 ms | 13 of 30 |
| 320 ms, 3% | 20 ms | 23 of 30 |
| 340 ms, none | 20 ms | 30 of 30 |

The test also picks the moment, since an edge waits up to 5 s for one at which it holds enough. With 200 ms and three round trips, in 40 runs each:

| edge to relay, loss | relay to source | upgraded, of 80 | frames missed |
| --- | --- | --- | --- |
| 242 ms, 3% or 10% | 20 or 150 ms | 80 in each of the four | 0 |
| 260 ms, 10% | 20 ms | 80 | 0 |
| 180 ms, 10% | 500 ms | 80 | 0 |
| 140 ms, 10% | 700 ms | 80 | 0 |
| 242 ms, 10% | 200 ms | 2 | 0 |
| 242 ms, 3% | 380 ms | 0 | 0 |
| 100 ms, 10%, at a latency of 650 ms | 20 ms | 80 | 0 |

Margins of 150 and 100 ms missed nothing either in the first, third and fourth rows. But a simulated process starts in no time, so 200 ms stays.

## Left

- An edge that is far from a relay which is itself far from the source still refuses. Handing over the supplier's offer would save one round trip of the three.
- The old program decides, so an edge on 0.4.0 still wants five round trips.
- A request that a relay holds back can still be done up to 10 s later, after its command was killed.
