# fresh-standby-hides-input-loss

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** The leader's RTP input fails while the standby is down for a restart of 3 s. The encoder runs on, and its stamps keep time. The
standby comes back and takes the lead. Sites lack about 240 pictures, but their logs and the report count only those after the standby's start. Right
outcome: pictures lost before the source are counted by their stamps, and each is logged as a gap. `control` cuts the standby's input for those 3 s,
and leaves it running.

**Seen.** 2 of 2 runs of the script, twice in variants, and once under random load. The site lacked 209 pictures, logged 8 and 14, and the report had
`frames_missed` 0. In the variants `missed_seconds` was right, and a stall is logged. Control (the standby only loses its input): 180 lacked, logged
and reported. A lone source that restarts inside a 3 s dropout did the same: 183 lacked, 0 logged (one run). docs/limits.md excuses time in which no
source ran; here one ran throughout, and the RTP input's stamps kept time.

**Cause (by reading).** src/core/source/start.cpp. After a latency without input, `reached_by` sets `until` to the beacon's time, so
`Finder::frames_by_stamps` gives up (`reached.until != reached.newest.capture`). With `had_input` false, `go_past_tip` leaves no numbers by time
either.

**Not yet mended.** `tests/cases/sources/fresh-standby-hides-input-loss.py` shows it.

**Cause.** After a latency without input, a new source leaves no numbers, since the encoder may have paused.

**Fix.** None. We tried counting the pictures by the stamps, if those have kept time ([the patch](../trials/dropout-by-stamps.patch)). The script then had 209 logged and billed.
But seed 2267 of the record's random test has an encoder that pauses for 21 s while its stamps run on, and was billed 548 missed frames for 25.
A running source tells the two apart by RTP's numbers or the continuity counters. A new one would need the last of those in the beacon.

**Test.** The script, which is expected to fail.
