# A takeover by a standby over 5 s behind makes the RTP sequence jump by thousands, though nothing is lost

**Found** by an independent check, whose report follows. `tests/cases/sources/lagging-takeover-rtp-jumps.py` showed it.

**Promise.** NEW-56 and docs/redundancy.md, Two hosts at a site: the sequence jumps only "if a source that cannot hear the other loses input or restarts". 134f208 says that numbers are kept for 10 s of lag. Low harm: receivers count false losses.

**How it shows.** One encoder, the standby 7 s behind, the leader cut off for 3.5 s. Every picture plays, but the sequence jumps **9 to 11 times, by up to 12,663, about 21,000 in all** (at 0.7 Mbps; 19,898 at once with a lag of 9.5 s).
If the leader is just killed there is one jump of 1,236 to 1,488, at lags of 5.5 to 9.5 s. Lags of 1, 2 and 4 s have none.

**Cause.** Not traced. The limit is near 5 s (`kLongestHoldUp`). The repeated jumps come only when the old leader is back, and so point at `Marker::commit`'s margin being added again for each of its unmatched numbers (src/core/marks/marker.cpp).

**How often.** 2 of 2 for the script, and 7 of 7 by hand at lags over 5 s, on 134f208. `control` (a lag of 2 s) passes.

**Traced.** A leader that waited for its input committed RTP numbers for the pictures that it only passed over. The other source's numbers for frames over 5 s ahead then counted as
played and never matched, and each cost a margin. The same leader also made landmarks of those pictures, and told nobody that it had left no numbers, which caused three more bugs.

**Fix.** One rule: a leader whose input is behind, by bytes or by stamps, stands at the last source's newest picture until it has caught up (`Handover::is_behind`). It uses and commits no numbers,
makes no landmark, and its beacon says from when pictures are uncounted. It keeps comparing its input with the feed's past meanwhile. Numbers wait for their frame for the 10 s that inputs may be apart.

**Tests.** `InputsApart.TheSequenceRunsOnThroughTheLeadersDeath` and `AndWhenTheOldLeaderComesBack`, which failed at lags over 5 s without the fix.

**Cost.** A restarted source that lags, and has no bytes to compare, logs its whole wait as a gap, since it cannot tell itself from another encoder.
