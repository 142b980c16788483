# Measuring real processes, and what virtual machines did to the number

## Carrying packets without root

Nodes learn each other's addresses from packets and from gossip, so a proxy port for each pair would leak:
an address learnt by one node would be wrong for the next. Network namespaces solve that, and need root.
Instead each node has a private and a public loopback address, and the emulator owns the public ones. The
same trick ran `srt-live-transmit` unchanged; `ristsender` cannot bind its address, so the emulator adopts
the first stranger as that node.

Delays run from the kernel's stamp on the sending, so one thread can sweep the sockets every 0.2 ms and
still be exact. `tournament` costs the lab 0.8 of a core, and delivery is 0.1 to 0.2 ms late on average.
Steady skew on real processes with even paths is 0.12 ms, which bounds what the rig adds.

## Every missed frame was the machine's

Once parity and the warm standby were in (cf60f96), five runs of `tournament` and `ten-percent` lost
nothing to the network or to a failover, and still missed 0 to 22 frames at the worst edge. All were logged
as the host waking too late. The runs were on virtual machines, whose host takes a processor away for 3 to
20 ms; an edge that loses 8 ms at a deadline must skip the frame.

| tried | result |
| --- | --- |
| Idle-priority busy loops, so that no processor ever halts | A wrong guess. `tournament` missed 270 and 97 in all with them, 0 and 32 without. |
| Touching the memory first, in case the host backs it lazily | No effect that could be told from the choice of host. |
| A second timer thread on another core (2b866e1) | Of 1,600 stalls over 5 ms, any other given processor was running during 59%, so this was expected to save about that share. |
| Writing up to 7.5 ms after the deadline instead of 6.5 | Many of the host's time slices end in between. |

With the last two (7dcf1aa), five of seven runs missed nothing. The other two shared a host that stole a
fifth of the processors' time, and missed 22 and 16 at the worst edge. Hosts differ far more than commits
do, so these few runs do not show how much each change gave. The cure that remains is a processor of the
edge's own.

The idle timer first woke every 4 ms, and sometimes saw nothing while seven edges skipped a frame: a
timer reads a stall short by up to its period. It now wakes every 2 ms, on every processor.

## True time across machines

| option | why, or why not |
| --- | --- |
| Trust the hosts' dates | They agreed only to tens of milliseconds. |
| Calibrate before the delays are set and after they are lifted | Blind in between, and changing the network twice holds a large cluster idle. |
| One more machine, outside the delays, polled all through the run | Chosen. The bound is half its round trip, 1.05 ms at the median machine. |

The bound is far from tight: with symmetric paths, 60 edges on separate machines measured 0.49 ms of steady
skew in two runs, the reference's errors included.

## Being fair to the peers

The first comparison had SRT missing 2% of frames even at 2,000 ms. It had taken up to 25 s to connect over
a 380 ms path with 10% loss, and those frames were counted against it. A peer now owes nothing before its
first frame (daf0b4f).

## What separate machines showed

The protocol behaved as in the simulator. On 999 machines (f8d8744) wire was 1.172 against 1.168
simulated, the source sent 8.03 feeds against 8.08, and the power cut of a relay with 234 edges below it
lost no frame to the network. What the simulator cannot show decided the result: all 134 missed frames
were late wake-ups, and 7 frames left late, most likely because the machine froze between the edge's last
look at its clock and the write.

We expected a second processor at each edge, and so the second timer, to settle this. It did not: 65
machines with one processor an edge missed 22 and 2 frames in all, and a later run with two missed 66, on
hosts that stalled five to twenty times as often.

## Twins on separate machines

Since no processor count cured the late wakings, each site got a second host. These runs used virtual machines, with
one core for each edge and three for each relay. Paths had the middle of `tournament`'s round trips and losses, the
same both ways, with up to 4 ms of jitter and no bursts. That flatters the skew.

| question | choice | why |
| --- | --- | --- |
| How the checker learns of a region's cut | It takes the scenario's `cut` as written (bc22424) | It knew of no network fault, and would have counted the cut's frames as missed. Reading the cut from the nodes' logs would let the product excuse itself. |
| How the cut is made | Each machine drops the other side's packets with nftables, at the set time | The recovery is judged from that time, so all machines must agree. Six that were looked at acted 11 to 23 ms after it, by their own dates. |
| How a dead relay stays silent | Its machine sends no ICMP errors | Cutting it off first would move its edges before its record ends, and the failovers would go uncounted. |
| How twins are merged | Afterwards, from the records: the first copy of each frame | A real merge needs a third machine at each site. So these runs do not test the RTP legs, which `run` and the audit do. |

`field` with `sixty-twins.toml`, on 65 machines and a reference, once on each commit. The busiest relay lost its power
while it sent about 255 Mbps, and a region of 12 hosts was cut off for 15 s. Both runs kept every promise.

| | 6c3612f | 2726b92 |
| --- | --- | --- |
| missed by sites, of 263,880 | 0 | 0 |
| missed by hosts, of 527,760 | 2 | 2 |
| late, at hosts or sites | 0 | 0 |
| skew of hosts: steady, p99, worst | 0.45, 1.70, 7.10 ms | 0.59, 2.13, 6.98 ms |
| failovers that lost nothing | 27 of 27 | 27 of 27 |
| the region played again after | 369 ms | 385 ms |
| wire; the source's feeds | 1.237; 3.98 | 1.235; 4.08 |
| true time good to, at the worst machine | 1.20 ms | 1.16 ms |

All four misses were late wakings, which the twin covered. Runs of this size cannot show one miss in a million.
The reference machine was loaded by mistake for under a minute of the first.

## What the audit found on 67 machines

`audit prepare --seed 7 --relays 4 --edges 60 --seconds 280 --quiet-end 40`, on the same paths, once on each commit.
One region was also cut off for 10 s. The 15 edges with viewers had three cores, and the rest had one. After the first
run the audit dropped 11 uploads from the plan's end, and before the third it changed its rules for reports and RTP.

| | 5dd5f26 | 557619a with the change of 7d839d8 | 7533b5d |
| --- | --- | --- | --- |
| 8 Mbps feed: missed of about 866,000; worst edge | 443; 84 | 266; 73 | 370; 79 |
| 2 Mbps feed: missed of about 875,000; worst edge | 29; 9 | 66; 31 | 86; 20 |
| of all those, through a host's stall | 22 | 3 | 70 |
| missed at the worst twin site | 5 | 0 | 0 |
| breaches of `99.9%` | 6 | 8 | 7, and 1 through stalls |
| frames lost in takeovers that broke the limit of 12 | 61, 34 | 34, 39, 16 | 18, 32, 42 |
| slowest return from a restart (limit 2 s) | 2.10 s | 2.12 s | 2.22 s |
| frames late | 0 | 1, by 9.3 ms | 4, by 8.1 to 12.6 ms |
| worst skew | 9.9 ms | 10.5 ms | 13.1 ms |
| other breaches | `report` 247, `delay` 16, `site` 2, `spares`, `rights` | `report` 8, `spares` 2, `rights` | `spares`, `rights` |

No frame was wrong or out of order. The third run's hosts stalled six to twelve times as often as the others'.

**Catching up on a full line is not solved.** The same six edges broke 99.9% in every run. Each has one line of three
times its feeds, which the kernel's CUBIC keeps full, and five have a queue of 300 ms. Their losses follow a takeover,
a relay's death or their own restart, and go on for up to 2 s. Some then change relay as if the path were at fault.
Edges with no queue lost up to 6 frames in the two takeovers that cost these most. The first fix (7d839d8) plays on from an earlier epoch
while the next only repeats it, and did not cure this. One run of each commit cannot rank them.

**The `rights` breach is probably not the feed.** An edge with no right was sent 26 to 27 kB in one second, where the
audit allows 25. In the run that was looked into, that was the second in which a new record of rights arrived, and the
seconds around it had 1 to 6 kB. The audit counts all bytes, and cannot see into them.

**The run on 1,000 machines was not made,** since it was to follow only a clean audit. `thousand-twins.toml` is ready
for it. Simulated on 5dd5f26 for 36 s, with its faults moved to 5 and 13 s, none of its 920 hosts missed a frame.

## After the rule for crowded lines

**The whole match ran to its end** at `410f029`: no site missed a frame of 14.6 million. It found what no short run had. A host that restarts behind an upload takes
2.1 to 2.5 s to play. `10f4836` cut that from 30 to 5 of 60 simulated restarts, but the first 500 s of the match, rerun at `9146697`, still had six slow returns, of up to 2.8 s.
So the simulated gain did not carry over to real processes, and we do not know why.

**The audit got only 28 machines** this time, so it cannot be set beside the table above. One edge broke 99.9% there, mostly after its own restart. On one machine,
the runs that still break a promise are those in which both sources freeze in turn, 2.5 s apart: the edge has not yet caught up from the first.

## A thousand machines, with twins and a standby

`field` with `thousand-twins.toml`, once, at `c98d93f`. Edges had one core, relays three and sources four. Each pair of regions had the middle of the scenario's round trips
and losses, the same both ways, with up to 4 ms of jitter and no bursts. One of the fifteen pairs, `sa` and `af`, was not confirmed by every machine when it was set.
The rehearsal was `sixty-twins.toml` at `878ce64`. Its sites were clean, and two of its hosts wrote four frames late in stalls.

| | the rehearsal | a thousand |
| --- | --- | --- |
| missed by sites | 0 of 263,910 | 1 of 4,123,200 |
| missed by hosts; by the worst | 38 of 527,820; 20 | 4,684 of 8,246,400; 352 |
| late at sites; at hosts | 0; 4 | 1; 229, at 86 hosts |
| worst skew of sites | 3.0 ms | 7.6 ms |
| skew of hosts: steady, p99, worst | 0.8, 4.8, 8.0 ms | 1.2, 8.1, 27.7 ms |
| failovers that lost nothing: the relay; the source | 26 of 26; 60 of 60 | 86 of 87; 948 of 948 |
| the region played again after, at worst | 433 ms | 1,964 ms; 347 at the median |
| wire; the source's feeds | 1.257; 4.8 | 1.129; 9.2 |
| the busier source's CPU | 19% | 40% |
| stalls over 8 ms; the longest | 155; 45 ms | 18,833; 139 ms |
| true time good to, at the worst machine | 1.7 ms | 2.2 ms |

The target was at most 1 per million at sites, none late, and skew inside the gate. The first and last are met, and one frame was late at both hosts of a site.

**No frame that was owed was lost to the network.** Every gap outside the cut region says that the host woke too late, and 20 hosts hold two thirds of them. The one frame that a site
missed is counted against the relay's death, which came 2.6 s before it. But both of `na-edge-98`'s hosts logged a late waking for it. In the simulator, where
no host stalls, the same faults cost no host a frame.

The slowest return was 36 ms inside the promise, where the simulator gives 400 to 430 ms. We first blamed these machines' tunnels, which delay the first packet
to a peer. But the three slowest hosts logged that they played again after 300 to 410 ms. They then woke late, and the checker dates a return from the last hole.
