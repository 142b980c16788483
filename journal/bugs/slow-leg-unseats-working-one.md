# A slow first leg took the lead with what the fast one had missed

- **Found by** an independent check of the legs' fixes, which caused it: every edge was dark for 5 s with both legs whole.
- **Cause.** Pictures from the fast leg's outage are not in the trail, so after 2 s of them the slow leg seemed to be another stream.
- **Fix.** A picture whose stamp belongs in a hole of the trail counts as behind.
- **Test.** `FarLegs.AFastOneThatIsBackIsNotUnseatedByWhatItMissed`. `tests/cases/inputs/slow-leg-unseats-working-one.py` shows it too.
- **Cost.** Another encoder whose stamps happen to lie in such a hole waits until they have left it.
