# second-leg-costs-sound-when-video-stops

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** One encoder comes by two flawless legs, the second 2 s behind. Its video stops, and its sound and PCR go on. Right outcome: as with
one leg, the site gets all the sound. With `control` the legs are equally fast.

**Seen.** The site lacks 2.0 s of sound, and logs one damaged frame (3 of 3). With equally fast legs it lacks none (2 of 2). RTP beside a default RIST
leg lost 1.4 s (one run).

**Cause (by reading).** `Legs::is_outdone` (src/core/input/legs.cpp) discards the bytes of the leg on air because the slower leg "still has pictures",
though those are copies of pictures that have already played.

**Fix.** The faster leg stays aside until the slower has lacked pictures for 1 s. By then that one has gone on with the next sound, as in
[failover-without-video-goes-silent.md](failover-without-video-goes-silent.md). To let the faster leg play on instead would repeat its sound whenever only that leg had lost the video.

**Cost.** The feed pauses by the slower leg's lag.

**Left.** If the slower leg first connects after the video has stopped on the faster, sound is still lost: 4 s in three runs of the first form of `DeadVideo`. Its video now stops after both legs have begun.

**Tests.** `DeadVideo` in `legs_test.cpp`. `tests/cases/sound/second-leg-costs-sound-when-video-stops.py` shows it.
