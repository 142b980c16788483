# A change to a slower leg skips a frame's sound (open)

An independent check of the mend of [kept-rest-plays-as-a-frame](kept-rest-plays-as-a-frame.md) found this regression.

**Showed.** With a still picture and a second leg 300 ms slower, 3 of 8 changes of leg lost sound or tables, and logged a gap. Release 4bfc606f plays every byte.

**Cause, by reading.** Silence ends the frame after 250 ms, so the slower leg brings its rest too late.

We have tried no fix. The mend stays, since it turns a part of a frame that played as a whole one into a logged gap.
