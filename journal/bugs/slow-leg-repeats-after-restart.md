# After an encoder's restart, a slower leg plays seconds again

**Found** by an independent check, whose report follows. `tests/cases/inputs/slow-leg-repeats-after-restart.py` shows it.

Also before (but one random timeline repeats only with the change): after an encoder's restart, a slower leg that is listed first takes over and every site plays 4.5 s of the match twice.

Promise: B2, FRAME-1; docs/inputs-outputs.md ("Pictures that have passed in the last 10 s are dropped"; "A leg that is 1 to 10 s behind fills no holes").

Shows: legs are [match 5 s late, match, slate]. The encoder restarts with lower stamps, the slate fills in, and the faster leg misses the new run's first 0.5 s. So the run's
first 2.5 s never air. The edge plays up to picture 450, steps back to 300, and plays 136 pictures again. No slate is needed if the faster leg misses 2.5 s.

Cause: src/core/input/trail.cpp `room_before` gives no room when the stamps step back, so the slow leg's unaired opening does not count as behind, though the legs are kin.
After `kSteadyFor` it leads (leg_merge.cpp `choose_leader`). RepeatGuard::judge takes its first picture for a fresh start, moves what has aired to `former_`, and
then returns `kNext` for those pictures before it looks in `former_`.

How often: 5 of 5 at 0918763 over three variants, 3 of 3 on c2a63df; `control` passes, as does a run in which the faster leg misses nothing.
In one random timeline (lag 8 s, a looped slate) 0918763 repeated in 2 of 2 and the older program in 0 of 1, probably since `room_before` no longer measures from the slate's stamps.

**Tried.** The trail now leaves room before a restart ([slow-leg-repeats-after-slate](slow-leg-repeats-after-slate.md)), which mends a restart with much lower stamps. This case still repeats 135 pictures.
By reading, its two runs have the same stamps, so `Kinship::compare` sets one leg's new run against the other's old one, and calls the legs strangers. Runs should be compared only with their like.
Looking in `former_` first was rejected by reading: a looped clip that was joined in its middle would go dark.

**Fix.** That reading was right. Two legs that are kin are not parted for 10 s after either's stamps have gone back, which is as long as one may hold a run that the other has left.
Numbering each leg's runs was rejected by reading: a leg that alone changes to an encoder with lower stamps would never be compared again.

**A second cause.** After a short run, the new one may have overtaken its stamps before it comes on air, so the trail saw a small hole and no restart. It now goes by the leg's own step back, on air or not.

**Tests.** `LegsWithASlate.ASlowLegRepeatsNothingAfterARestartWithTheSameStamps` and `NorIfTheNewRunHasOvertakenTheOldWhenItComesOnAir` each fail without their part, at all four lags.
`Trail.EvenIfOneGoesBackToDoSo` checks that legs still part. The script repeats 0 pictures, from 135.

**Simulated**, on 300 random restarts (lag 1.1 to 8.1 s, either order, RTP or raw, with a slate or without): 80 stepped back before, 11 with the first part, 3 with both. None of the other 220 plays fewer pictures.

**Cost.** What the faster leg missed of the opening is not played. A leg that is changed to another encoder with lower stamps passes for a copy for 10 s more.

**Left.** In those 3, the faster leg missed more of the new run than the old one had lasted (under 3 s), so it never saw stamps go back. Holding back any copy that restarts was rejected by reading:
a faster leg that had missed the old run's end would wait for the slower one.

Those are mended in [slow-leg-repeats-missed-restart](slow-leg-repeats-missed-restart.md).
