# The sweep after the second half of the round

Simulated at `518a7b6`. docs/results.md gives the digest; this is every row, with the first seeds of each wrong answer in brackets.
[sweep-of-f59977b.md](sweep-of-f59977b.md) has the same rows for the first half, and for `f0c82e3`. The random worlds here are on seeds that
nobody had worked on, so they do not compare seed by seed. Worlds marked `clocks` have hosts that wake late, which must miss frames.

The machines were slower than we had reckoned, and the time limit cut the short jobs, which came last. So some rows have few seeds, and
`relays-squeezed` has none.

```text
all-relays                  kept 36/40 ppm 26.0 worst 3 wire 1.673 p99 2.1 skewmax 3.4 missed:4
blackouts                   kept 16/16 ppm 0.0 worst 0 wire 1.268 p99 1.5 skewmax 2.2
bloated-relay               kept 10/10 ppm 0.0 worst 0 wire 1.675 p99 0.5 skewmax 0.8
clocks                      kept 4/4 ppm 0.0 worst 0 wire 1.192 p99 3.7 skewmax 4.7
cold-start-skew             kept 20/20 ppm 0.0 worst 0 wire 2.319 p99 6.6 skewmax 9.8
crowded-death               kept 79/100 ppm 500.0 worst 51 wire 3.051 p99 0.6 skewmax 4.8 missed:21
download-begins             kept 42/60 ppm 1006.9 worst 17 wire 3.795 p99 0.5 skewmax 2.8 missed:18
dropouts                    kept 16/16 ppm 1.4 worst 5 wire 1.413 p99 1.5 skewmax 2.7
either-source               kept 99/99 ppm 0.0 worst 0 wire 1.308 p99 1.4 skewmax 2.3
either-source-400           kept 32/32 ppm 3.2 worst 5 wire 1.748 p99 1.5 skewmax 6.2
handovers                   kept 50/50 ppm 0.0 worst 0 wire 2.826 p99 0.3 skewmax 0.8
line-12-blip-small          kept 50/50 ppm 13.3 worst 1 wire 2.794 p99 1.4 skewmax 5.5
lopsided                    kept 4/4 ppm 0.0 worst 0 wire 1.194 p99 1.4 skewmax 2.0
maps                        kept 100/100 ppm 70.9 worst 3 wire 3.775 p99 1.5 skewmax 7.8  ratio med 1.38 p90 1.89 <=1.3: 37
match-day                   kept 16/16 ppm 0.0 worst 0 wire 1.331 p99 2.3 skewmax 3.2
one-path-1200               kept 16/16 ppm 13.9 worst 4 wire 1.220 p99 0.0 skewmax 0.0
one-path-230                kept 8/8 ppm 270.8 worst 9 wire 2.400 p99 0.0 skewmax 0.0
one-path-400                kept 4/4 ppm 0.0 worst 0 wire 1.808 p99 0.0 skewmax 0.0
one-path-700                kept 8/8 ppm 0.0 worst 0 wire 1.294 p99 0.0 skewmax 0.0
relays-squeezed none
restart-after-shorter-latency kept 30/30 ppm 0.0 worst 0 wire 1.691 p99 0.4 skewmax 1.6
restart-after-takeover-10s  kept 40/40 ppm 0.0 worst 0 wire 2.102 p99 0.4 skewmax 2.1
restart-behind-download     kept 0/50 ppm 12000.0 worst 39 wire 1.232 p99 0.4 skewmax 3.4 missed:50 slow_recovery:31
shared-lines                kept 16/16 ppm 0.2 worst 1 wire 1.401 p99 1.9 skewmax 2.6
sick-relay-keeps-seat       kept 50/50 ppm 0.0 worst 0 wire 2.220 p99 0.3 skewmax 0.8
source-dropout              kept 45/50 ppm 333.3 worst 6 wire 1.588 p99 0.4 skewmax 3.0 missed:5
takeover                    kept 16/16 ppm 0.0 worst 0 wire 1.212 p99 1.5 skewmax 1.9
takeover-cut                kept 60/60 ppm 0.0 worst 0 wire 6.325 p99 0.2 skewmax 0.8
takeover-far                kept 49/50 ppm 13.9 worst 1 wire 8.541 p99 0.8 skewmax 9.5 missed:1
ten-percent                 kept 16/16 ppm 0.0 worst 0 wire 1.319 p99 1.6 skewmax 2.3
thin-dropout                kept 49/50 ppm 27.8 worst 1 wire 3.900 p99 0.0 skewmax 0.0 missed:1
thin-jitter                 kept 30/30 ppm 27.8 worst 1 wire 7.141 p99 0.0 skewmax 0.0
tight                       kept 15/16 ppm 3.6 worst 11 wire 1.689 p99 1.5 skewmax 5.5 missed:1
tight-270                   kept 10/16 ppm 73.5 worst 19 wire 2.639 p99 1.6 skewmax 8.1 missed:6
tight-300                   kept 14/16 ppm 19.0 worst 19 wire 2.307 p99 1.5 skewmax 7.7 missed:2
tournament                  kept 16/16 ppm 0.0 worst 0 wire 1.195 p99 1.4 skewmax 2.2
two-lines                   kept 8/8 ppm 0.0 worst 0 wire 1.387 p99 1.2 skewmax 2.4
worlds-ailing               kept 255/350 ppm 815.8 worst 331 wire 2.625 p99 1.7 skewmax 14.0 missed:95
worlds-hiccups              kept 285/300 ppm 132.4 worst 29 wire 2.959 p99 0.5 skewmax 5.5 missed:15 segment_renumbered:1(700844)
worlds-mixed                kept 3708/3980 ppm 408.2 worst 802 wire 2.062 p99 1.6 skewmax 16.7 missed:271 slow_recovery:32
worlds-mixed-clocks         kept 156/1370 ppm 2262.3 worst 1345 wire 2.069 p99 5.8 skewmax 22.6 missed:1214 slow_recovery:32 late:4(710010,710327,711052) early:2(711072,710655) skew:2(711373,711667)
worlds-mixed-slates         kept 172/180 ppm 81.1 worst 63 wire 2.368 p99 1.5 skewmax 12.1 missed:8 slow_recovery:3
worlds-splits               kept 3261/3350 ppm 173.3 worst 70 wire 2.348 p99 0.5 skewmax 7.1 missed:73 rtp_reused:2(709700,700526) slow_recovery:20 unlogged:13(705664,703664,704520) segment_renumbered:10(709093,704337,708145)
worlds-takeover             kept 3128/3560 ppm 1451.9 worst 1840 wire 2.377 p99 1.6 skewmax 11.9 missed:430 slow_recovery:26 corrupt:1(702587) false_gap:1(702587) out_of_order:1(702587) repeated:1(702587) rtp_reused:2(702587,701058)
```

**Changes that had each passed a small sample failed a large one.** `takeover` missed 1,452 frames per million, against 518 that morning, and two worlds
of 3,560 held two thirds of them. The samples of about 100 worlds that had judged each change could not have shown that. We guessed at the source's
uplink, and were wrong: [where-frames-go.md](where-frames-go.md) has the cause and the cure. [one-deadline.md](one-deadline.md) has 702587 and the unlogged frames.

With those cures (`cea8bba`), `takeover` 700001 to 701800 missed 16,927 frames, or 453 per million, and 1,588 worlds kept every promise. Before them, the 1,760 of those
that had run missed 55,137, and 1,549 kept it. None was early, late or skewed. Five reused an RTP number (700913, 700916, 701058, 701504, 701557), where one of them had
before; we do not know whether that is chance.

## Real processes, one run to a machine of 8 cores

| run | missed at the worst edge; in all | skew at p99; at worst | wire | stalls over 8 ms |
| --- | --- | --- | --- | --- |
| `either-source` 1 | 3; 18 | 4.3; 7.9 ms | 1.32 | 8 |
| `either-source` 2 | 437; 24,243 | 6.8; 29.3 ms | 1.28 | 1,629 |
| `either-source` 3 | 2,354; 51,248 | 6.8; 13.9 ms | 1.37 | 927 |
| `tournament` 1 | 9; 219 | 5.3; 10.1 ms | 1.21 | 120 |
| `tournament` 2 | 6; 142 | 5.4; 8.2 ms | 1.20 | 75 |
| `takeover` 1 | 5; 73 | 5.6; 43.9 ms | 1.23 | 66 |
| `takeover` 2 | 2; 13 | 4.7; 7.3 ms | 1.21 | 5 |
| `tight` 1 | 2; 10 | 4.2; 7.3 ms | 1.67 | 5 |
| `tight` 2 | 2; 27 | 5.2; 8.2 ms | 1.79 | 14 |

In the second and third, the emulator was over 1 ms late with a third of all packets, and at worst 0.6 and 2.0 s. The third lost 529,250 packets in the lab's own sockets,
and its verdict has three partial frames and one that the encoder never sent. A tap that loses a datagram would show just that, but only the verdict was kept, so it is not proved.

We ran those two seeds again at `478c72e`, on 32 cores with nothing else of ours running. Seed 2 missed 3 at the worst edge and 65 in all, with 60 stalls and a late frame. **Seed 3 was bad
again:** 1,615 and 88,726, with skew of 20.7 ms and an `out_of_order`. That machine stalled 11,580 times, and the emulator was 158 ms late on average, while the nodes used 7.8 cores
against 4.1. One seed going wrong on two machines may mean that the set overloads the emulator, and not only the reverse. It is not traced.
