# Turning a crowd away

**Problem.** A relay that holds about 700 children kept 306 to 422 of 2,500, and its real edges missed frames
([sending-path.md](sending-path.md)). Each edge that was left out went on sending ten orders and five probes a second, to every relay.

Simulated figures are from `found/full-core`, whose relays hold about 18 edges each. They count edges that missed nothing in 10 s.

## The rule

- An offer can say `turns_away`. The edge then orders nothing, probes once a second, and prefers any other server.
- A server says so to those at the back of its queue: beyond the free seats and a fifth of the members. Only guests that get less
  than they ask for count. For the first two seconds of a queue it allows as many guests as members. A full line allows 100.
- An overloaded server does not act on the clock probes and reports of those that it leaves out, once these have waited a tick.

| | one relay, 100 edges | four relays, 120 edges |
| --- | --- | --- |
| `7a55ca0` | 10, 10 | 49 (one seed, with a larger uplink at the source) |
| turning away only when no seat is free | 17, 16, 17 | 46, 30, 57 |
| every guest counts against a free seat, and all probes are answered (`d5a4ef9`) | 16, 17, 17 | 64, 62, 66 |
| a rush is allowed for (`023f85a`) | 16, 15 | 63, 64 |
| reports and clock probes are passed over (`6f61fbf`) | 17, 17, 17 | 66, 64, 68 |

Real processes, `bench-cost --edges 4 --loss 0.03 --stand-ins 2500`, alternately on a quiet machine of 32 cores, where a relay holds 700:

| | whole stand-ins | missed at the worst real edge, of 240 |
| --- | --- | --- |
| `7a55ca0` | 426, 484, 375 | 240, 240, 239 |
| `6f61fbf` | 573, 651, 681 | 0, 0, 0 |

An earlier set of `7a55ca0` kept 430 to 449 and spared the real edges in one run of three. Without the last two rows' changes it was
476, 640 and 582, and the real edges missed 206 frames in one run.

## What we got wrong

- **One free seat drew seventy.** Edges that asked as backups took no seat, so the relay went on inviting all of them. Hearing them
  lowered its estimate of its processor, it shed members, and the cycle began again every second or two.
- **Withholding offers made it worse.** Their budget, meant for a thin line, also followed the processor. An edge without an answer
  probes faster, and leaves for "silence": 405 such moves in one run, and 17 afterwards.
- **Turning away at once cost a failover.** Two relays with 1,000 children each at 1 Mbps, and one killed: 1,085, 1,299 and 1,963 stayed
  whole, against 1,831 to 1,996 before. The orphans' first requests make the processor look smaller than it is. With the rush allowed
  for it is 1,998, 2,000 and 1,976, against 1,963, 1,999 and 1,998 in the same set. **So that failover still loses frames in two runs of
  three**, at a few children. At 8 Mbps no core here carries 2,000.

## A crowd that comes suddenly

Ten simulated edges play, and 90 more start within two seconds. The first guess was that orders drown the relay. A count by type showed
clock probes first, at 25 a second from each newcomer. Members then found the relay silent, left for a source with no room, and lost their seats.

| of the ten edges, in three seeds | whole, of 30 |
| --- | --- |
| `7a55ca0`, and `023f85a` | 0; each missed about 5 s |
| pass over all but orders and probes of non-members after 50 ms | 5 |
| the same after 20 ms, only while overloaded | 10 |
| that, and an edge does not leave an overloaded relay for one without room | 11 |
| that, and guests are held to the processor from the start | 10 |
| pass over clock probes alone, after 10 ms | 5 |
| pass over both after 10 ms, whenever there is a queue | 17 |
| **pass over both after 10 ms, while overloaded** (`6f61fbf`) | 21; 176 frames missed in all, from about 4,400 |

Only the last was committed. When all 90 started in the same instant, the ten still lost their seats with the first of these, and the last
was not tried. Real relays pace handshakes, which this slow simulated core does not feel.
