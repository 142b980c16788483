# slow-leg-loses-restart

**Found** by an independent check of the sources' fixes. With a second leg 2 s behind, an encoder's restart loses about 44 pictures, unlogged. It is older than those fixes.

**Cause.** The slow leg could not be lined up, so it took over in the encoder's pause, with pictures that the guard then dropped. While it
brought those it counted as working, and the fast leg's new run waited, of which only the last second is kept.

**Fix.** A leg that is behind does not take over ([slow-leg-repeats-opening](slow-leg-repeats-opening.md)), and one that is over a second
behind keeps no other waiting.

**Test.** `FarLegs.ARestartOfTheEncoderIsFollowedAtOnceAndWhole`, with the slow leg first and second in the list. It fails without the fix.

**Cost.** None is known. A slow leg that is first in the list is no longer preferred to a faster one of the same stream.

`tests/cases/inputs/slow-leg-loses-restart.py` shows it.
