# second-leg-costs-sound-when-video-stops

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** One encoder comes by two flawless legs, the second 2 s behind. Its video stops, and its sound and PCR go on. Right outcome: as with
one leg, the site gets all the sound. With `control` the legs are equally fast.

**Seen.** The site lacks 2.0 s of sound, and logs one damaged frame (3 of 3). With equally fast legs it lacks none (2 of 2). RTP beside a default RIST
leg lost 1.4 s (one run).

**Cause (by reading).** `Legs::is_outdone` (src/core/input/legs.cpp) discards the bytes of the leg on air because the slower leg "still has pictures",
though those are copies of pictures that have already played.

**Not yet mended.** `tests/cases/sound/second-leg-costs-sound-when-video-stops.py` shows it.
