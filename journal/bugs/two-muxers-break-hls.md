# With two muxers, a takeover breaks HLS though no frame is lost (open)

**Found** by an independent check, whose report follows. **No fix has been tried.** `cases/two-muxers-break-hls.py` shows it, as an expected failure.

Older than the day's changes: with two muxers, a takeover in which the edge misses no frame still breaks HLS: a GAP, a DISCONTINUITY, sequence numbers up by 100,000, and the earlier segments unlisted.
Promise: VIEW-8, "A takeover with the same encoder is unseen in HLS". The new paragraph in docs/redundancy.md lists what two muxers cost, and names neither HLS nor the jump of RTP numbers.
Shows: the whole group in which the leader died (2 s) is in no listed segment. Before, the edge logged 49 frames as a gap; now nothing in its gap log shows the hole.
Cause (likely, not confirmed): numbering is matched by fingerprint (is_same_frame, marker.cpp), which another muxer's frames do not share, so Marker starts a new count of segments.
How often: script 2 of 2 at 2fc17ad; 4 of 4 other runs had the discontinuity. Control passes.
