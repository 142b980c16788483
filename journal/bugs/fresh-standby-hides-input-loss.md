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

## Mended later

**Fix.** That patch, with the counters. A leader without input puts the last continuity counters of up to six PIDs into its beacons. A new source counts the silence by the stamps only if its own first packets
do not follow those, and do not open as a muxer does. Some source must also have been listening just before them, or a pause may have ended unheard.

**Test.** `Start.CountersTellADropoutFromAPauseWhoseStampsRunOn` and `Takeover.AStandbyThatSawNoneOfADropoutCountsItByTheStamps`. The script lacks, logs and bills 209.

**Cost.** A new field in the beacon, which 0.3.0 passes on unread. The first frame after such a silence is signed up to 120 ms later.

**Left.** A dropout is not counted if it ends while the only source restarts, or if the last source ran 0.3.0.
