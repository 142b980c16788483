# A leader's death just after a longer latency costs 25 frames

**Found** by an independent check, whose report follows. `tests/cases/sources/latency-change-spoils-takeover.py` shows it.

If the leader dies just after it has taken a longer latency, every site loses 25 frames, and the log says that the latency was shortened.

**Promise.** docs/promises.md: a source's fault costs at most 12 frames, and only a shorter latency excuses skipped ones.

**How it shows.** Two sources share an encoder. `lockstep latency` raises the latency by 0.6 s, and the leader is killed about 25 ms after it has taken
that. All edges log "skipped frames 1572 to 1596: the latency was shortened". With the kill 1 s later they lose none.

**Cause**, by reading. The leader's last frames have the new latency, but it has sent no beacon with it yet. The standby gives its spares the latency
of the last beacon (src/core/source/understudy.cpp:108), although it has the control itself. Edges bar them all as shortened (src/core/feed/playout.cpp:515).

**How often.** The window is one beacon, under 100 ms. 2 of 5 kills at 20 to 25 ms, and once by chance in a random run on lossy paths. The script tries four times, so it can pass by chance.

**Last release.** It has it too: 3 of 4 kills.

No fix has been tried.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). A spare takes the latency of the leader's newest frame, if that is newer than its beacon.
