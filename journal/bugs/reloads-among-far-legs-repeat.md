# Reloads among legs that were seconds apart repeated pictures

**Found** by random reloads in `RandomLegs`, in 7 of 500 simulated worlds.

**How it showed.** Up to five seconds of pictures played again, or one picture or piece of sound twice.

**Cause.** There were four ways round the ledger. A leg that had been told apart from a stream stayed so after its encoder had restarted. A picture with no stamp could
not lie before a stream's first entry once its leg had run for 10 s. A new leg kept the bytes before its first picture as its tables, though they held sound that had
aired. And a new leg that showed no picture before the stream ended was put on air a second later.

**Fix.** Each now waits like any other copy. Being told apart ends with the run. Any picture may lie before the first entry, until its leg shows a stamp. An opening is
kept only if nothing in it has aired. A leg without pictures must have outlasted the stream on air.

**Test.** `RandomLegs.DoTheSameWhileReloadsDropAndAddLegs`, which began as [a trial](../trials/random-reloads.patch).

**Cost.** Of the 301,890 pictures that the 500 worlds without reloads played, 54 fewer play, all where stamps are few (simulated).

**What failed.** Two guesses changed nothing: ending the verdict at a leg's silence, and ignoring old pictures in a contradiction. The verdict came back through the
streams' lists of strangers. Making a leg without pictures wait only put the repeat off by 11 s.
