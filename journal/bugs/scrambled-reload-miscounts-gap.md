# A reload that changed an input's buffer miscounted a scrambled feed's gap

**Found** by an independent check of connectors. `tests/cases/inputs/scrambled-reload-miscounts-gap.py` shows it.

**How it showed.** Shortening a RIST buffer from 2 s to 0.3 s cost 60 pictures, and 9 were logged. The way back cost 9, and 60 were logged.

**Cause.** Where a picture beside the seam shows no clock, the loss is counted by capture times. Those had moved by the change of buffer.

**Fix.** The change, in either direction, now reaches `PicturePace`, which moves its last reading by as much.

**Test.** `PicturePace.CountsALossByTimeAcrossAChangeOfBuffer`. The script's twelve gaps are now all exact.

**Cost.** None.
