# Several feeds flood a thin line that is not stated

**Found** by an independent check, whose report follows. `tests/cases/lines/feeds-flood-thin-line.py` shows it.

An edge with several feeds floods its own thin line for good. It is sent 3 to 5 times what the line carries, and misses 5 to 35% of frames. One feed of the same total rate misses none.

Promise: B4, NET-1 (1.4 feeds on each line), NET-12 (its speed is found without being stated), NET-22, B5. The README's "thin lines lose frames" speaks only of simulations; this is real, and does not end.

Shows (a far edge unless said; the line is 1.5 times the feeds' sum, with a 50 ms queue):
- 3 feeds of 1.5 Mbps on 6.75 Mbps: 22.0 Mbps are sent; 157, 309 and 608 of 2,381 frames are missed. One feed of 4.5: 5.7 Mbps, none missed.
- The same with no loss on any path: 28.5 Mbps; 300, 333 and 567 of 1,781.
- 4 feeds on 9 Mbps: 36 Mbps for the whole run. An edge near its relay was sound for 50 s; after one cut of 2 s it was sent 30 to 43 Mbps until the run ended, and missed 550 frames.
- 2 feeds of 4 Mbps on 12 Mbps: sound until a cut of 2 s, then 16 to 33 Mbps, and 295 frames missed later than 2 s after it.
- A line of 2 times the sum, with 4 feeds: 127 frames missed later than 2 s after the cut.
The relays' uplinks carry the waste too.

Cause (by reading): each feed has its own Receiver and LineCapacity (src/core/pull/receiver.cpp:33), and nothing shares a measured line among a host's feeds; share_rates (src/core/host/host_feeds.cpp:294)
divides only a stated rate. Each feed gauges the whole line (line_capacity.cpp:101) and allows its suppliers all of it. It takes the other feeds' queue for a download (line 80), and so asks for firm parity
(plan.cpp, spend_slack) and pushes at 1.6 times the line (line 138). TCP would yield to that; its sister feeds do the same back.

How often: 4 of 4 runs with three or four feeds at a far edge, from the start (a fifth run is left out, since the test's own cores were full). The script's control passed with the machine's load at 80, and the emulator 0.00% late.
In one more run (3 feeds of 2 Mbps on 9) the edge was sound until a cut of 2 s, and then sent 29 Mbps to the end, missing 832 frames; with one feed, or with the `downlink` stated, it missed 0 and 3.

**Fix.** When several feeds use a line and could fill it, the host divides the widest rate that any of them has gauged, as it would a stated one (`core/host/line_shares.h`). As for one feed, a rate that would starve them is not taken for the line's while only one server has shown it.

**Test.** `Suppliers.FeedsShareALineThatIsMeasured`, on `scenarios/found/feeds-on-a-thin-line.toml`, which missed frames in 16 of 16 seeds without the fix. With keyframes of 6 frames' weight and 5% loss the simulator did not show the bug.

**Cost.** None was measured. Simulated frames missed in 16 seeds, with three feeds:

| line, over their sum | before | after |
| --- | --- | --- |
| 1.5 | 5,219 | 0 |
| 1.6 | 440 | 0 |
| 1.6, and a cut of 2 s | 3,014 | 353 |
| 2, and that cut | 185 | 2 |
| 2, and a relay dies | 7 | 0 |
| 3 to 5, with a download, a cut or a death; jitter; a throttled relay | 0 | 0 |

By reading, feeds now push no harder than the line's rate against a download, where one feed pushes 1.6 times as hard to catch up.

**Narrowed** after [thin-sources-starve-wide-line](thin-sources-starve-wide-line.md): only edges do this, and never with a rate that would starve the feeds.

**Left.** The 353 frames after a cut. A policer leaves no gaps to gauge, so there each feed still finds its limit alone. So does each feed of a thin uplink that is not stated.
