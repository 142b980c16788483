# Enrolling by a code

## The problem

`plan` wrote 2,003 folders in 12 s, and each had to reach the right box by hand. A blank host should need only an address and a code, and should make its own key.
But only the admitting key can certify a key, that key must stay off the network, and a certificate's layout is fixed for good.

## Options

| option | outcome |
| --- | --- |
| The desk stays online, and certifies each host as it calls | Not built. It is the least code, but makes the desk a server that holds the admitting key, and an installer at night would find it off |
| The ticket delegates: a key that follows from the code signs the host's certificate | Not built. Whoever finds a used code could sign another key, and no node could tell. Every 0.4.0 node would refuse such a host |
| Servers accept a key because the log lists it | Not built. Edges link to each other too, and have no log |
| The ticket holds the host's folder, and that is all | The desk would keep every secret, and a used code with any server's disk would give the key for a year |
| **That, and the host names its own key in its claim. The next `apply` certifies it** | Chosen. The host plays at once, and the change of key is the renewal that exists already |

## What makes it work once

Two servers must not both honour one code, so a claim is an entry of the log. As a new kind of document it would have stopped every server on 0.4.0, which refuses what it cannot read.
It is an added field instead. Those servers see an empty change, vote on it, and come to the same views, since no view holds a claim. They find the claims when they are upgraded and read their log again.
A server puts all claims that came during one vote into the next.

## What went wrong first

- The first keys were to be revoked. But a set holds 2,048 revocations, and each goes to every edge, so 2,000 shops would have used them up. They are facts of the log instead, which only servers obey. Such a key can still open a link to another edge, which gives it no feed.
- To retire a key in the entry that brings the next would cut the host off before it had heard. So `apply` makes a second entry, 5 s after its roll call. A host that was off gets its part with the refusal of its first key, as one with an expired key does.

## Figures

By `bench/fleet.py`, with real processes on one busy machine, a feed of 200 kbps at 10 fps, and paths with NAT but no delay or loss. One run each.

| hosts, cores | inviting and enrolling | waves | frames missed at rest | while keys change | in the waves |
| --- | --- | --- | --- | --- | --- |
| 200 on 12 | 1.9 s | 65 s | 0 of 120,000 | 0 of 17,400 | 0 of 130,200 |
| 50 on 3, with `--wave 10` | | 47 s | 44 and 8 of 10,000 | 0 of 2,950 | 35 of 23,300 |
| 200 on 3 | 2.0 s | not reached: the cores were overloaded, and some hosts never played | | | |

In a set whose source and one keeper ran 0.4.0, a host enrolled at the one new relay. Once upgraded, that source refused the code to a second host.

An independent check raced one code at three servers, and one won. It also tried twins, two sources, an edge on 0.4.0, a broken program, two upgrades at once, a restart of the leader and a revoked operator. It found no fault and no lost frame.

## Left

- A server that starts takes up 160 retired keys a second, so with 2,000 it accepts some for 12 s.
- A host that has claimed its code, but has not got its box by the next `apply`, must be replaced.
- Sources and relays do not enrol, and nor does a site that passes only TCP.

## With Prometheus, and a relay's death

The script then gained a dead relay, which is to raise one page. **Both runs of 200 hosts failed.** Every host enrolled and was upgraded, and no frame was foreign.

| cores | missed: at rest | while keys changed | in the waves | at rest again | after the relay's death |
| --- | --- | --- | --- | --- | --- |
| 24 | 1 of 60,000 | 20 of 14,000 | 215 of 125,600 | 0 of 60,000 | 94 of 118,000 |
| 32 | 61 of 60,000 | 0 of 14,400 | 168 of 123,200 | 122 of 60,000 | 0 of 118,000 |

The second run counted the causes, and all 351 misses were `this host woke too late`. Two hundred edges share the machine and wake at one instant, so that may be the trial's own doing, but the earlier run on fewer cores had none. I did not trace the difference.
At 10 fps two missed frames are over 0.1% of two minutes, so those sites raised `LockstepFramesMissed`, rightly. The first run had five pages in all.

## On the release's code

One run of `bench/fleet.py 200`, at `80d1df13` on a quiet machine, passed with Prometheus and Alertmanager watching. All 204 nodes were upgraded in 63 s. None of 377,400 frames was missed,
at rest, in the waves or at the relay's death, and the only page was for that relay.
