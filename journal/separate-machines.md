# Two questions for separate machines

## The questions

1. **What does a single host miss when it has stalls of its own?** On one machine all edges stall together, so twins hide nothing, and the lab's own load makes stalls.
   `scenarios/field-match.toml` needs twelve machines, one for each node, and a thirteenth for the reference clock. Fewer would put two nodes under the same stalls.
2. **Does a plan, a vote or an upgrade cost frames across hundreds of hosts?** On one machine all hosts share a disk and a kernel, and a loss under that load cannot be told from the product's.
   `bench/changes_on_air.py` spreads 275 edges at 300 kbps over twelve machines.

## What came of them

The figures are in [the results](../docs/results.md#separate-machines). A first match, at `14492172` on machines of two cores, was lost with its machines. In its first 194 s,
sites of one host missed 0, 34 and 67 frames, all in their own stalls, and sites of two missed none. The second was ended after 37 minutes.

# Three questions for a whole match

Written before any machine was borrowed. One machine of 32 cores cannot answer them: all of its nodes stall together, and the lab's own load makes most of the stalls.

1. **Do single hosts miss at most 10 frames in a million, or no more than a bare timer beside them?** At 195 frames a second that is 10 frames in a match, so it takes the whole 90 minutes.
2. **Do real hosts' stalls trip the lease, or the short silences after which a relay's seat is lent?** On one machine a voter and a source stall at the same moment, and neither sees the other fall silent.
3. **Why did a frame once leave 20 ms late at several hosts?** It was seen only on separate machines.

`scenarios/field-match.toml` on twelve machines and a small thirteenth for the reference clock answers all three, and shows whether memory levels off. Fewer would put two nodes under the same stalls.
The machines have four cores, as in the second match above, so that the two can be compared. The scenario now ends with the target's pile of failures and an upgrade of every node.

## What the match showed

It ran once, at `3303e221`, which has none of the last mends of 0.5.0. [The results](../docs/results.md#separate-machines) have the sites' figures. No new plan was applied, since `field` cannot bring that about.

A rehearsal of 50 s came first. It showed that one host, `as-edge-0`, stalled far more than the rest: it missed 126 frames, and the other sites none. We kept that machine, since the questions are about stalls.
It also showed `two_leaders` after the leader's upgrade. That was the checker's fault, which never ended the old process's lead, and is mended.

| host | missed | gaps at a stall of its own | stalls of over 8 ms | worst stall, ms |
| --- | --- | --- | --- | --- |
| `as-edge-0` | 9,795 | 9,700 | 24,652 | 221 |
| `na-edge-0` | 5,344 | 5,319 | 16,566 | 140 |
| `as-edge-1` | 3,115 | 3,030 | 6,713 | 171 |
| `eu-edge-0`; its twin | 1,211; 5,901 | 1,139; 5,937 | 3,596; 10,913 | 98; 195 |
| `eu-edge-1`; its twin | 615; 1,250 | 519; 1,175 | 1,997; 4,046 | 57; 64 |
| `source`; `standby` | | | 11,417; 56,161 | 108; 498 |

1. **Single hosts miss far more than 10 in a million here**, and about a hundred times more than in the last match. Each missed 0.3 to 0.5 frames, of all feeds together, for each stall of the bare timer.
   The timer counts stalls and not deadlines, so that does not prove that an edge is no worse than it. All but about a hundred of each host's misses were logged as waking too late or writing too much at once.
2. **Stalls do trip takeovers, and the lease.** The lead moved with no fault in four episodes, each while the leader's host stalled.

   | at, s | feeds | the leader's longest stall just before, ms | cost at each site of two hosts |
   | --- | --- | --- | --- |
   | 302 | one | 65 | none |
   | 901 | three | over 90, among about a thousand in 10 s | 53 frames. Edges logged that the source lacked the lease |
   | 5,332 | one | 108 | none |
   | 5,348 | one | 117, among 121 in 3 s | 17 frames |

   So the leader that died at 40 s had the lead back from 901 s, and the death at 4,920 s hit the standby. **The pile of failures was therefore run without a leader's death.**
   Relays and edges changed parents 316 times, or 0.27 times a minute at the mean edge. We did not sort those by cause.
3. **A frame leaves late at several hosts when the leader's host stalls.** In this lab each source has a copy of the encoder on its own machine, and the checker dates a frame by the copy that sent it first.
   At 68.0 s the leader's machine stood still for 78 ms, with its encoder. The next frames of three feeds left all hosts 16, 23 and 26 ms late, and within 0.2 ms of each other in the feed that we compared.
   So those frames reached the leader late, and kept their latency from then. We traced only that instance. Hosts had 3,258 late frames by the checker, and logged 1,169 writes that a stall had made late.

The 43 frames that passed the skew gate were not traced. The first of each feed was late at a single host that stalled often, which fits a stall inside the write.

| peak MB, up to minute | 9 | 18 | 27 | 36 | 45 | 54 | 63 | 72 | 81 | 90 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `source` | 88 | 102 | 105 | 110 | 114 | 117 | 118 | 120 | 123 | 191 |
| `standby` | 86 | 101 | 105 | 109 | 113 | 118 | 130 | 132 | 134 | 185 |
| `na-relay-0` | 48 | 50 | 49 | 49 | 49 | 49 | 49 | 50 | 50 | 53 |
| `na-edge-0` | 58 | 61 | 62 | 63 | 63 | 63 | 63 | 63 | 64 | 67 |

Our guess is that a source's growth is its account, which it keeps in memory up to 16 MiB a feed: the edges logged 22,379 gaps, and its folder had 14 MB after 45 minutes. No profile was taken.
