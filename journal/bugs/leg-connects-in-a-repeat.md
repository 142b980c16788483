# A leg that first connected while a program repeated played the wrong round

**Found by** reading, and then shown in simulation.

**Showed.** 92 frames played twice.

**Cause.** It had no past to show its round, so it passed for nearly level, and took over as the first in the list.

**Fix.** In a multiplex, a leg that is under 10 s old does not replace a working one while the pictures on air recur.

**Test.** `scenarios/pictures/leg-connects-in-a-repeat.toml`, which showed it before the fix.

**Cost.** A looped or still multiplex returns to its first leg after 10 s, and not 2. By reading, the repeat remains if the leg on air dies during it.
