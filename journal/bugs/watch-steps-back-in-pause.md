# The watch page steps back in a long pause of the feed (open)

**Found** as a lead by an independent check of the clients: 15 to 17 pictures, in a pause of 6 s. `cases/watch-steps-back-in-pause.py` showed a step of 352 to 452 ms in two of three runs, on a busy machine.

**Cause**, from reading. The page starts hls.js afresh when it has brought nothing for 4 s. The new player starts `viewers.delay` before the playlist's end, and shows that picture.

**Tried, and failed.** To put the fresh start off at each timeout of a blocking reload. The step only came 1.5 s later, so there seems to be just one such timeout.
To put it off at each playlist that has not changed was not tried: a player that is really stuck sees those too, and would never start afresh.
