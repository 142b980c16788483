# After an encoder's restart and a slate, the slower leg played pictures again

- **Found by** an independent check of the fix for [flapping-encoder-blocks-backup](flapping-encoder-blocks-backup.md), which caused it.
- **How it showed.** The legs were the match, the match 5 s late, and a slate. The encoder restarted, the slate filled in, and the faster leg died. 70 pictures played twice.
- **Cause.** The trail left no room before a picture whose stamps had stepped back. So the new run's opening, which never aired, did not show the slower leg to be behind, and it led.
- **Fix.** Before a restart any pictures may be missing, for a leg that is known to be a copy. Other legs are not held back by a clip that loops.
- **Tests.** `TwoLegs.TheSlowerRepeatsNothingOfARunWhoseOpeningTheFasterMissed`, and `tests/cases/inputs/slow-leg-repeats-after-slate.py`.
- **Cost.** None in twelve neighbouring cases.
- **Wrong guess.** That this mends [slow-leg-repeats-after-restart](slow-leg-repeats-after-restart.md) too. The test was first written with that case's overlapping stamps, and failed with the fix as well.
