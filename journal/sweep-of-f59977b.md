# The round's last sweep

Simulated, `f59977b` (new) against `f0c82e3` with the same checker (old). docs/results.md gives the digest; this is every row, with the first
seeds of each wrong answer in brackets, so that they can be replayed. Worlds marked `late` or `clocks` have hosts that wake late, which must miss frames.

```text
all-relays                  new kept 66/80 ppm 92.9 worst 20 wire 1.706 p99 2.0 skewmax 4.9 missed:14
all-relays                  old kept 71/80 ppm 79.9 worst 17 wire 1.712 p99 2.1 skewmax 8.2 missed:9
blackouts                   new kept 16/16 ppm 0.1 worst 1 wire 1.300 p99 1.5 skewmax 2.2
blackouts                   old kept 8/8 ppm 0.0 worst 0 wire 1.313 p99 1.6 skewmax 3.7
bloated-relay               new kept 90/90 ppm 0.0 worst 0 wire 1.730 p99 0.6 skewmax 0.9
bloated-relay               old kept 1/90 ppm 1507.4 worst 48 wire 1.519 p99 0.6 skewmax 7.4 missed:89
clocks                      new kept 3/3 ppm 0.0 worst 0 wire 1.210 p99 3.7 skewmax 4.0
clocks                      old kept 4/4 ppm 0.0 worst 0 wire 1.212 p99 3.7 skewmax 4.8
cold-start-skew             new kept 0/40 ppm 62723.3 worst 170 wire 2.240 p99 10.9 skewmax 15.7 missed:40 late:1(9014)
cold-start-skew             old kept 49/60 ppm 0.0 worst 0 wire 1.869 p99 11.4 skewmax 21.7 skew:11
cold-start-skew-200         new kept 0/200 ppm 61918.3 worst 183 wire 2.241 p99 10.8 skewmax 19.8 missed:200 skew:9(67,83,101) early:3(83,101,36) late:3(98,128,191)
crowded-death               new kept 70/100 ppm 974.4 worst 36 wire 3.192 p99 0.6 skewmax 4.6 missed:30
crowded-death               old kept 36/50 ppm 410.3 worst 15 wire 3.139 p99 0.6 skewmax 3.8 missed:14
download-begins             new kept 57/100 ppm 1135.4 worst 15 wire 3.882 p99 0.4 skewmax 4.1 missed:43
download-begins             old kept 14/100 ppm 6281.2 worst 40 wire 4.542 p99 0.3 skewmax 2.3 missed:86
dropouts                    new kept 16/16 ppm 0.0 worst 0 wire 1.433 p99 1.6 skewmax 2.7
dropouts                    old kept 8/8 ppm 0.0 worst 0 wire 1.508 p99 1.4 skewmax 2.5
either-source               new kept 100/100 ppm 0.0 worst 0 wire 1.340 p99 1.4 skewmax 2.3
either-source               old kept 0/8 ppm 81825.2 worst 941 wire 1.304 p99 1.7 skewmax 8.2 missed:8
either-source-400           new kept 29/32 ppm 13.6 worst 8 wire 1.806 p99 1.5 skewmax 7.9 missed:3
either-source-400           old kept 0/8 ppm 118596.9 worst 1032 wire 2.002 p99 5.5 skewmax 8.1 missed:8
handovers                   new kept 100/100 ppm 0.0 worst 0 wire 2.923 p99 0.3 skewmax 3.1
handovers                   old kept 0/90 ppm 33214.5 worst 2711 wire 2.856 p99 19.9 skewmax 21.6 missed:90 skew:90 early:25 rtp_back:1 late:11
handovers-100               new kept 100/100 ppm 0.0 worst 0 wire 2.928 p99 0.3 skewmax 3.7
line-12-blip-small          new kept 89/90 ppm 7.4 worst 2 wire 2.840 p99 1.5 skewmax 6.0 missed:1
line-12-blip-small          old kept 85/90 ppm 296.5 worst 23 wire 2.879 p99 1.4 skewmax 6.7 slow_recovery:3 missed:4
lopsided                    new kept 4/4 ppm 0.0 worst 0 wire 1.212 p99 1.3 skewmax 7.6
lopsided                    old kept 4/4 ppm 0.0 worst 0 wire 1.222 p99 1.4 skewmax 5.7
maps                        new kept 100/100 ppm 74.1 worst 3 wire 3.534 p99 1.4 skewmax 7.8  ratio med 1.52 p90 1.99 <=1.3: 23
maps                        old kept 30/30 ppm 24.4 worst 3 wire 3.130 p99 1.5 skewmax 8.3  ratio med 1.61 p90 2.03 <=1.3: 0
match-day                   new kept 16/16 ppm 0.0 worst 0 wire 1.356 p99 2.2 skewmax 3.1
match-day                   old kept 8/8 ppm 0.0 worst 0 wire 1.359 p99 2.2 skewmax 3.3
mixed-late                  new kept 80/600 ppm 2402.5 worst 869 wire 2.061 p99 5.4 skewmax 16.2 missed:520 slow_recovery:10
mixed-slates                new kept 185/200 ppm 327.8 worst 375 wire 2.236 p99 1.5 skewmax 7.4 missed:15 slow_recovery:1
mixed-steps                 new kept 528/600 ppm 853.0 worst 1956 wire 2.067 p99 2.9 skewmax 14.5 missed:71 slow_recovery:17 early:2(5270,5129) late:2(5181,5217)
one-path-1200               new kept 28/28 ppm 0.0 worst 0 wire 1.249 p99 0.0 skewmax 0.0
one-path-1200               old kept 28/28 ppm 0.0 worst 0 wire 1.258 p99 0.0 skewmax 0.0
one-path-230                new kept 28/28 ppm 267.9 worst 10 wire 2.445 p99 0.0 skewmax 0.0
one-path-230                old kept 0/28 ppm 2615.1 worst 66 wire 2.444 p99 0.0 skewmax 0.0 missed:28
one-path-400                new kept 28/28 ppm 17.9 worst 9 wire 1.851 p99 0.0 skewmax 0.0
one-path-400                old kept 28/28 ppm 17.9 worst 9 wire 1.849 p99 0.0 skewmax 0.0
one-path-700                new kept 28/28 ppm 11.9 worst 6 wire 1.328 p99 0.0 skewmax 0.0
one-path-700                old kept 28/28 ppm 15.9 worst 4 wire 1.401 p99 0.0 skewmax 0.0
relays-squeezed             new kept 0/4 ppm 2588.0 worst 121 wire 1.737 p99 1.9 skewmax 7.4 missed:4
relays-squeezed             old kept 0/4 ppm 9682.1 worst 532 wire 2.271 p99 4.0 skewmax 7.9 missed:4
restart-after-shorter-latencynew kept 90/90 ppm 0.0 worst 0 wire 1.733 p99 0.4 skewmax 1.2
restart-after-shorter-latencyold kept 3/90 ppm 11989.3 worst 213 wire 1.666 p99 0.4 skewmax 0.9 early:86 late:32 missed:86 rtp_back:45
restart-after-shorter-latency-100new kept 100/100 ppm 0.0 worst 0 wire 1.731 p99 0.4 skewmax 2.7
restart-after-takeover-10s  new kept 0/90 ppm 29290.5 worst 303 wire 2.102 p99 0.4 skewmax 0.7 missed:90 slow_recovery:90
restart-after-takeover-10s  old kept 0/90 ppm 28972.9 worst 299 wire 2.084 p99 0.3 skewmax 0.8 missed:90 rtp_back:43 slow_recovery:90
restart-behind-download     new kept 3/90 ppm 7107.6 worst 45 wire 1.251 p99 0.4 skewmax 3.8 missed:87 slow_recovery:44
restart-behind-download     old kept 0/90 ppm 18271.6 worst 65 wire 1.256 p99 0.4 skewmax 5.4 missed:90 slow_recovery:13
shared-lines                new kept 15/16 ppm 5.2 worst 15 wire 1.426 p99 1.9 skewmax 2.9 missed:1
shared-lines                old kept 8/8 ppm 0.0 worst 0 wire 1.429 p99 1.8 skewmax 2.8
sick-relay-keeps-seat       new kept 90/90 ppm 0.0 worst 0 wire 2.279 p99 0.3 skewmax 0.7
sick-relay-keeps-seat       old kept 0/100 ppm 126591.7 worst 324 wire 2.507 p99 0.3 skewmax 6.2 missed:100 rtp_back:3
source-dropout              new kept 72/100 ppm 1395.8 worst 9 wire 1.630 p99 0.6 skewmax 3.5 missed:28
source-dropout              old kept 13/100 ppm 11427.1 worst 23 wire 1.591 p99 0.7 skewmax 5.5 missed:87
takeover                    new kept 16/16 ppm 0.0 worst 0 wire 1.236 p99 1.5 skewmax 1.9
takeover                    old kept 8/8 ppm 0.0 worst 0 wire 1.236 p99 1.6 skewmax 6.4
takeover-cut                new kept 100/100 ppm 0.0 worst 0 wire 6.559 p99 0.2 skewmax 0.9
takeover-cut                old kept 0/90 ppm 24201.4 worst 16 wire 6.016 p99 0.2 skewmax 5.5 missed:90
takeover-far                new kept 98/100 ppm 48.6 worst 3 wire 7.832 p99 0.9 skewmax 5.8 missed:2
takeover-far                old kept 9/90 ppm 12222.2 worst 23 wire 9.275 p99 1.0 skewmax 9.2 missed:81
ten-percent                 new kept 16/16 ppm 0.0 worst 0 wire 1.344 p99 1.6 skewmax 2.4
ten-percent                 old kept 8/8 ppm 0.0 worst 0 wire 1.345 p99 1.5 skewmax 6.3
thin-dropout                new kept 90/90 ppm 0.0 worst 0 wire 4.017 p99 0.0 skewmax 0.0
thin-dropout                old kept 0/90 ppm 24089.5 worst 28 wire 4.109 p99 0.0 skewmax 0.0 missed:90
thin-jitter                 new kept 96/100 ppm 333.3 worst 15 wire 7.338 p99 0.0 skewmax 0.0 missed:4
thin-jitter                 old kept 4/90 ppm 16185.2 worst 62 wire 8.101 p99 0.0 skewmax 0.0 missed:86
tight                       new kept 16/16 ppm 2.3 worst 4 wire 1.712 p99 1.5 skewmax 6.0
tight                       old kept 8/8 ppm 3.5 worst 4 wire 2.226 p99 1.5 skewmax 5.5
tight-270                   new kept 4/16 ppm 192.3 worst 23 wire 2.695 p99 1.5 skewmax 8.6 missed:12
tight-270                   old kept 0/4 ppm 6116.9 worst 458 wire 2.626 p99 6.4 skewmax 8.6 missed:4
tight-300                   new kept 14/16 ppm 27.5 worst 11 wire 2.353 p99 1.5 skewmax 7.3 missed:2
tight-300                   old kept 2/4 ppm 189.2 worst 38 wire 2.429 p99 1.5 skewmax 6.9 missed:2
tournament                  new kept 16/16 ppm 0.0 worst 0 wire 1.216 p99 1.4 skewmax 2.1
tournament                  old kept 8/8 ppm 0.0 worst 0 wire 1.219 p99 1.4 skewmax 4.7
two-lines                   new kept 8/8 ppm 0.0 worst 0 wire 1.410 p99 1.3 skewmax 2.1
two-lines                   old kept 8/8 ppm 0.6 worst 1 wire 1.393 p99 1.4 skewmax 3.1
worlds-ailing               new kept 300/460 ppm 1841.8 worst 303 wire 2.824 p99 1.6 skewmax 17.8 missed:159 late:3(900124,900476,900137) slow_recovery:1 early:3(900476,900478,900226) skew:1(900226) rtp_reused:1(900376)
worlds-mixed                new kept 3697/4000 ppm 389.1 worst 1377 wire 2.062 p99 1.6 skewmax 26.0 missed:296 slow_recovery:31 early:7(902123,900521,903657) late:6(900521,903657,901468) skew:6(902237,903319,903657) false_gap:1(902857)
worlds-mixed                old kept 1673/1980 ppm 361.6 worst 1135 wire 2.081 p99 1.6 skewmax 21.8 missed:172 rtp_back:155 slow_recovery:25 skew:2
worlds-mixed-clocks         new kept 175/1890 ppm 2319.7 worst 1185 wire 2.104 p99 5.7 skewmax 22.1 missed:1714 slow_recovery:25 late:5(910560,910343,911620) early:7(910961,911393,911171) skew:2(911605,910657)
worlds-mixed-slates         new kept 420/470 ppm 710.7 worst 1030 wire 2.335 p99 1.6 skewmax 19.2 missed:49 skew:1(900283) unlogged:1(900491) slow_recovery:5
worlds-splits               new kept 4841/5300 ppm 170.6 worst 121 wire 2.410 p99 0.6 skewmax 7.0 missed:154 rtp_reused:248(900698,900700,904190) unlogged:20(904176,905651,902595) segment_renumbered:43(904200,904291,900786) false_gap:44(904277,900784,902134) slow_recovery:26 part_differs:11(902595,902842,904926) corrupt:1(902402) rtp_differs:8(905095,905098,902550) name_reused:4(904926,905844,903035)
worlds-splits               old kept 476/950 ppm 264.6 worst 81 wire 2.329 p99 0.5 skewmax 7.2 rtp_back:233 rtp_reused:198 segment_back:69 segment_renumbered:202 corrupt:18 unlogged:18 part_differs:26 missed:56 slow_recovery:3 false_gap:2 late:1
worlds-takeover             new kept 3425/3960 ppm 517.5 worst 911 wire 2.420 p99 1.6 skewmax 39.7 missed:521 rtp_reused:20(900637,902529,900830) early:11(903452,902285,900292) late:19(903452,900923,902418) false_gap:2(902529,900436) name_reused:1(902529) rtp_differs:10(902529,902068,901820) skew:10(902285,900292,902512) slow_recovery:29 no_keyframe:1(902565)
worlds-takeover             old kept 1675/1940 ppm 596.2 worst 782 wire 2.389 p99 1.6 skewmax 11.7 missed:252 slow_recovery:12 rtp_back:10 rtp_reused:11 segment_renumbered:1 late:1
```
