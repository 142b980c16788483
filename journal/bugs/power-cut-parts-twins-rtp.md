# power-cut-parts-twins-rtp

**Found** by an independent check of the core under power cuts, on real processes. **It is open.**

**How it showed.** A site's two hosts send a channel of 4 Mbps by RTP. All nodes lose power, three times, and come back with sound disks.
The second host is a little slower to boot. No path loses packets.

Right outcome: the hosts never give one RTP number to two frames, nor two numbers to one.
Control: the same is asked of the feed's own output.

**Cause,** by reading. The new count is below the note, so each host first lands on its own note and rests there (`RtpSeam::move_on`). That landing should be on the twins' common grid too.

`tests/cases/power/power-cut-parts-twins-rtp.py` shows it.
