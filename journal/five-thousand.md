# Five thousand nodes, and the rest at ten times its size

**Problem.** `found/five-thousand` had run for 52 minutes without a result, and we suspected something quadratic in the simulator. There
is none: 16 simulated seconds took 220 core-seconds with 1,000 nodes, and 1,280 with 5,000. But that short run missed **71% of its
frames**, because the clocks never locked. A count of the source's packets by type showed why. Its uplink is 25 Mbps.

| cause | rule |
| --- | --- |
| It passed every report on to the standby, at up to 52 Mbps, and sent 15 Mbps of receipts | So many in a tick, and of each node's news only the newest (`5670681`) |
| The clock's solver had 200 µs in each turn, however few the turns | Up to a fifth of the time, for over 200 members (`7b50e3a`, `72edba6`) |
| Each answer ranked all members for a roster, which was 5% of a source with 400 edges | Rosters are kept until the members change (`965205b`) |
| Nodes in trouble sent it 150 Mbps of reports | News is spaced by the size of the set (`179d59e`) |
| Relays were seated on the whole uplink, so a round of answers starved them, and the standby took the lead | Messages beyond a tenth of the uplink are set aside (`6206ef3`) |

The first three, with unlocked nodes reporting less often, brought the short run to 302 per million. Changing the solver's pace for small sets too broke three
tests, so those keep the old one.

## Result

Simulated, one seed, 120 s, on the changes up to `6206ef3` and the slower reports of unlocked nodes, before other work was merged. It took 5,200
core-seconds and 9 GB.

- The relay's death cost no frame in 841 failovers, and the source's none at 4,950 edges. Skew was at most 10.1 ms.
- **212 frames of 35,640,000 were missed**, all at six edges whose first lock came up to 13.1 s after all had started together.
- The sources sent at most 13.5 Mbps.

## A relay's cycles

`bench-cost`, real, alternately, three runs each on a quiet machine of 32 cores. Its floor is slower than on the machines of
[sending-path.md](sending-path.md), about 600 µs against 330, so the ratios are lower. On a loaded machine they were 2.4 to 3.2, before and after.

| | `7a55ca0` | `6f61fbf` | aim |
| --- | --- | --- | --- |
| times the floor, 400 children, the device segments | 1.67, 2.11, 1.73 | 1.63, 1.94, 1.82 | 1.7 |
| the same, 350 children, the kernel segments | 1.34, 1.19, 1.34 | 1.31, 1.25, 1.14 | 1.25 |
| of libsrt, 60 edges | 0.139 to 0.150 | 0.148 to 0.150 | 0.125 |
| the relay's peak with 400 children, MB; 23 with 60 | 41.0 to 42.1 | 29.5 to 31.1 | |
| so for each further child, kB | 55 | 22 | 16 |
| the source with 400 edges, % of a core | 8.3 to 8.8 | 8.0 to 8.1 | 5 |
| the source with 2,500, most of them in trouble | 33 to 37 | 21 to 25 | |
| an edge | 3.2 to 3.4 | 3.6 to 3.7 | 2.4 |

**The relay is no faster, within the noise.** In a profile the kernel is 44% and sealing with its copy 25%, and no function of ours is over 3%.
What remains is many small things. These changes were not timed one by one.

- **Sends.** A child had 22 turns a second, 4 of them cut short for parity that was no longer needed (`49db80b` ends those). Runs that overflow
  64 kB, offers, clock answers and routed messages make the rest. We calculate 4% for filling each send exactly, 3% for offers inside runs,
  and 1.5% each for folding probes into orders and for bundling routed messages. None was built.
- **Memory.** A newcomer lacks the whole window, and had a record for every symbol of it. It now has none for what is too old or not yet
  sent (`6abcb25`): 26 to 17 MB of heap with 400 children. The first version searched from the window's start for every order, which cost 1%.
- **The source.** We blamed edges' probes, but stand-ins never reach the source, and edges with five relays leave it alone. The cost was
  snapshots for the wall (a tenth, now less often, `f7f8e4c`), rosters and wake-ups. With 60 edges it already takes 7%.
- **An edge's tick** can wait for its next frame (`1b10bf9`). With that and the other changes, `dropouts` missed 13 frames in 48 seeds against 1,
  so it was taken out (`b292734`). Whether it was the cause is not known, and the sweep was not repeated.

The rest of that sweep, before and after: `tight` missed 0 and 5 frames in 6 seeds, `shared-lines` 1 and 1 at the worst edge in 8, `tournament` none.
Wire moved by at most 0.003. Of 800 `mixed` worlds 754 were kept, and 747 of 795. In one of them the source's gauge of its uplink stuck too low behind an upload, which
cost 12,957 frames; the others missed about as many as before.

## Four cores

Several relays on one host need no code, so threads were not built. Whole children, three runs at `6f61fbf`:

| | one relay | four |
| --- | --- | --- |
| 8 Mbps, the device segments | 700 of 700, each time | 2,098, 1,995, 2,099 of 2,100 |
| 32 Mbps, the kernel segments, one real edge | 130, 113, 130 of 130 | 400 of 400, each time |
| the same with four real edges | 123, 130, 130 | 37 to 69, with most in doubt; not traced |
| *simulated*, twelve feeds of 2 Mbps, edges | 10, and not 11 | 27, and not 33 |

At 8 Mbps the benchmark itself cannot take 1,600 stand-ins from a kernel that segments. With twelve feeds, overload is not graceful: 33 edges missed half of their
frames, and 42 missed 84%. We suspect that each feed's probes and clock at every relay are the cost.

## Other interfaces

Real, on a loaded machine.

| | took |
| --- | --- |
| `report` over a month: 60 sites for six hours a day, 2.2 GB, made up and unsealed | 77 and 97 s; 23 and 25 s with lines parsed on several threads (`5e076f5`), in 490 MB |
| `plan` for 600 sites | 3.6 s, and 0.5 s the next time |
| `status` for 1,000 simulated nodes | under 0.1 s; the wall's JSON is 1.4 MB, in 7 ms |

[apply.md](apply.md) has `apply` on 1,000 hosts, and [viewer-speed.md](viewer-speed.md) a rush of 12,000 viewers. Neither was run again here.
