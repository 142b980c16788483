# switch-during-upgrade-breaks-channel

**Found** by an independent check of the mends to upgrades and lines, on real processes of `8d120b11`.

**How it showed.** Twins have a channel on feed a, at 8 s of latency. One is upgraded, and half a second later the operator switches the site to feed
b, at 1.2 s. The old process hears nothing of it, and keeps the output for its 8 s of feed a, while the new one makes the cut. Right outcome: both
twins send the same datagrams, and no RTP number steps back. With the argument `control`, the switch comes when the upgrade is over.

**Showed.** With the old feed at 8 s of latency and the new at 1.2 s, the upgraded twin skipped the new feed's first 29 frames (logged; 2 in a second
run). Its RTP numbers leapt by 442, and its datagrams differed from its twin's from then on. The control passes. The last release fails too.

**Cause, from the code.** `is_near_cut` knows only the turns at the handover. A later switch reaches only the new process. If the two latencies differ
by more than the notice (3 s at least), the cut lies among the old process's frames. That keeps the baton and plays the old feed on.

**Fix.** At an edge with a channel, the old process plays only for its shortest latency plus 2 s, which is over before any switch that it has not
heard of can cut. The new one fetches the rest again. The other way, to ask the old process for the baton at the cut, was not tried: the two would have
to agree within a frame's time.

**Tests.** `PlayoutTest.AnUpgradeLeavesTheFramesAfterItsLimitToTheNextProgram`, and the script of this name.

**Cost.** Where latencies differ by over 2 s, that much of the slower feed crosses the line twice. A feed that the edge does not carry at the handover is
not counted.
