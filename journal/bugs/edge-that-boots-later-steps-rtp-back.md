# edge-that-boots-later-steps-rtp-back

**Found** by an independent check of the core under power cuts, on real processes. **It is open.**

**How it showed.** A feed of 8 Mbps plays, and all nodes lose power. Every disk is sound. All but one edge are back at once,
and that one 18 s later. Its decoder runs throughout. No path loses packets.

Right outcome: the RTP sequence at the decoder never steps back.
Control: that edge is back with the others.

**Cause,** by reading. `Cutter::follow_earlier_run` opens the seam only for another timeline whose count is lower. It never asks whether the count is over half the circle ahead of the note. `restarted-edge-of-fast-feed-steps-rtp-back` has the same cause. A restarted output should judge its first frame by the 16-bit distance, on any timeline.

`tests/cases/power/edge-that-boots-later-steps-rtp-back.py` shows it.
