# A jump of the leader's oscillator darkened every site, and then played frames seconds late

**Found** by an independent check of the core (`tests/cases/clocks/leaders-clock-jumps.py`). After a jump forward by 3 s every edge was dark for 3 s, and
then played up to 170 frames in a burst. A lone source did the same.

**Cause.** The network needs a round trip to refute a clock, and the leader signed meanwhile. Capture times and beacons only rise, so a few from the
future pinned all later ones until that future had come.

**Fix.** A source signs nothing from the first sign of a jump until its clock is borne out (`source/clock_check.h`). The signs are a freeze of the
process, stamps that leap over 100 ms ahead of the oscillator, and a refutation. The encoder bears the clock out when a new picture keeps its usual
time, which after a plain freeze is at once. Otherwise the peers are asked. If the mapping has been set right by then, the frames that waited are
timed anew by their stamps, and all else that was learned in local time is dropped.

A source that nobody answers for 2 s goes on by its oscillator. If that turns out to have been ahead, it opens a new epoch, whose times may be lower.
With a jump of 5 s and a cut of 3 s, that took a lone source from 338 frames missed and 53 off to 161 and 1 (`Migration.*`).

**Tests.** `ClockJump.*` runs whole nodes in virtual time, and `CheckedClock.*` tests the class. Simulated at 50 fps, as frames missed and frames off:

| fault | before | after |
| --- | --- | --- |
| a leader jumps by 0.3 s | 0, 20 | 0, 0 |
| a leader, a lone source or both sources jump by 3 s | 1, 156 | 0, 0 |
| the same by 100 s | dark for the rest of the run | 0, 0 |

Jumps and standstills of a relay cost nothing before the fix, and those of an edge at most 17 frames off.

**Cost.** When an encoder's own stamps leap ahead by 0.1 to 10 s, or a freeze ends while the input is late or absent, frames and beacons wait for one
round trip to the nearest relay or edge. If none answers they wait for 2 s. A refuted source whose encoder does not bear it out waits for its lock, up to 10 s.

In 16 simulated worlds each of `hiccups`, `takeover` and `mixed`, the same promises were kept with and without the hold, and one failover more in 1,602 lost a frame.

**What failed.** At first every freeze voided the answers so far, so a host that stalls more often than the round trip would never have signed. Now only one of
over 300 ms does. And a leader that held its beacon back after a freeze called itself stalled, which broke off its record of a time off air.
The seeded test of the record caught that.

**Considered.** To have a refuted leader step down would have been shorter, but the wrong frames are signed before the refutation.

**Left.** A jump under about 0.1 s gives no sign, and up to 14 frames are off by that much. A source whose only peer is one edge cannot be outvoted, so feed time
jumps with it.
