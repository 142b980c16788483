# Frames that were held up before the source played late

**Found** by independent checks of the inputs, of separate machines, of a record of clients and of the connectors. All on real processes:

| script | it showed |
| --- | --- |
| `feedin/slow-srt-backlog-plays-late` | 480 pictures up to 8.5 s late, as GStreamer caught up |
| `feedin/restarted-source-airs-srt-backlog` | 80 pictures 8 s late at a new process |
| `inputs/rist-slow-backlog-plays-late` | 340 pictures up to 2 s late |
| `machines/stalled-leader-plays-late` | 76 ms late after a stall of 100 ms |
| `machines/held-standby-parts-sites` | sites 235 ms apart in a split |
| `record/slow-handover-plays-frames-late` | 25 frames up to 465 ms late in an upgrade |

**Cause.** A frame's time was its arrival, smoothed by 50 ms at most.

**Fix.** [One line of time](../one-line-of-time.md), which also has the costs and the wrong guesses. Where that line moves later, a source signs no spare,
and a parted leader treats the frame as one that leaves the feed's times.

**Tests.** `CaptureClock.*`, `Input.AStalledMachineOrASenderThatCatchesUpMovesNoFrame` and `Input.AHoldUpThatTheLatencyHasRoomForCostsNoFrame`. The lab's checker no longer excuses a late frame for a leg that was held.
