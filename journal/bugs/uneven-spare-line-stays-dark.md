# An edge that knew the time stayed dark on an uneven spare line

Found by an independent check of [the mend for guessed clocks](../no-lock-by-a-guess.md), with `route-between-matches-darkens-edge`.

**Showed.** The way in grew by 30 ms. An edge that had only been cut off, one that rebooted with a right date, and one between two matches all stayed dark.

**Cause.** Only an even route was ever proposed, and the oscillator and the date both refuted it. A feed that closed between matches also forgot its clock.

**Fix.** Once the delay rests as a route's, an oscillator that was locked in the last five minutes divides it. Otherwise the date does, if it is within 16.5 ms of even.
A host keeps the clock of a feed that it closes.

**Tests.** `FeedClockTest.AnOscillatorOrARightDateDividesAnUnevenRoute`, and both scripts.

**Cost.** A wrong date can now fall in a window of up to 33 ms by chance, where it was 12 ms. We first allowed 40, and an independent reader showed that this could put a site on an even route over a frame off.
On an uneven route it still can, and the known issues say so.
