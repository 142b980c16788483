# The watch page steps back in a long pause of the feed

**Found** as a lead by an independent check of the clients: 15 to 17 pictures, in a pause of 6 s. `tests/cases/viewers/watch-steps-back-in-pause.py` showed a step of 352 to 452 ms in two of three runs, on a busy machine.

**Cause**, from reading. The page starts hls.js afresh when it has brought nothing for 4 s. The new player starts `viewers.delay` before the playlist's end, and shows that picture.

**Tried, and failed.** To put the fresh start off at each timeout of a blocking reload. The step only came 1.5 s later, so there seems to be just one such timeout.
To put it off at each playlist that has not changed was not tried: a player that is really stuck sees those too, and would never start afresh.

**Fix.** Before a fresh start, the page reads the playlist itself. While that ends with the part that was loaded last, nothing is stuck, so the
player stays. A stuck player differs from that: the playlist goes on without it.

**Test.** The case, which failed 4 of 4 runs before and passes now.

**Cost.** A stuck player starts afresh 0.3 s and one request later. In the case, the first picture came 4.5 s after the pause, against 4.0 s.

**Left.** For two more segments after such a pause, hls.js loads only whole segments, and the picture moves in bursts. It did so before too.
A longer run measured one step of 116 ms as that ended, which may be the case's way of dating pictures.
