# Several lines on one link

A peer had one address, so a site with two ISPs went dark for 13.7 s when one was black-holed.

## The shape

| option | outcome |
| --- | --- |
| A link for each pair of lines | Not built. Up to 16 handshakes for a peer, and every layer above would have to join them into one peer again |
| One link, with one counter and a wider replay window | Not built. At 120 Mbps the window of 4,032 packets is a third of a second, less than a full LTE queue. A packet's path would also be a guess from its address |
| One link, with the path in four bits of the nonce (dc01764) | Chosen. The header does not grow, the tag covers the path, and each path counts its own packets. A test sends 13,000 packets a second over paths 890 ms apart and loses none |

The proved address belongs to the path and not to the peer's line, because a NAT may give each pairing a port of its own.

A pong used to go only to the proved address. That would deadlock here: if the first path dies before a second opens, both ends
answer each other's challenges down the dead one, and the challenges that they hear keep them from shaking hands again. So the first
pong of a path goes back the way that the ping came. It is no larger than the ping.

## When small messages leave a path

Hearing from a peer shows only one direction, so a path is judged by checks that come back. The first idea was a time limit: one
check unanswered for a round trip and 150 ms. On paper it fails, since a repeat takes another round trip, and so one lost packet
would move any long path. The rule is a count of overdue checks in a row.

Simulated, with two lines at each end and a message each way every 10 ms. The outage is the worst of 30 deaths of a line, in one
direction or both. Needless moves are those of one end in an hour, with 7% lost each way. Only `kChecksToFail` differs.

| checks | outage at a round trip of 20, 200 and 380 ms | needless moves |
| --- | --- | --- |
| 2 | 180, 320, 500 ms | 151 to 964 |
| 5 (chosen) | 240, 500, 680 ms | 2 to 3 |
| 8 | 300, 560, 860 ms | 0 |

The feed does not wait for this: `core/pull` judges each path for itself. An idle link of four paths costs 2 kbps in all.

## Two hosts with one key

A restart must take its node's place at once, and looks just like a second host. Asking the old one first would add a round trip to
every restart. But a process that has ended never comes back, so a displaced boot that shakes hands again proves the duplicate, and
keeps the place from then on. The first host loses its link once, for a few round trips. Each server decides alone, so the two hosts
may each hold a different relay; no agreement between servers was tried.
That left sites dark, and was [replaced](one-key-two-hosts.md).

## What a core dump opens

Moving the seed on is not enough, since the session key in memory opens all that it has sealed, and that was up to 70 minutes. A
hash ratchet inside a session would need a key for each path and a trial of two keys at each step. Shaking hands every four minutes
needed one constant, and costs about a kilobyte each time. A test reads the process's own memory after five minutes, then works the
first secrets out again from the seed and looks for them.
