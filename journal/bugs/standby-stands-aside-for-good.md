# A standby that had stood aside kept the next match dark

**Found** by an independent check of these fixes. `tests/cases/sources/standby-stands-aside-for-good.py` shows it.

**How it showed.** The leader died with one of two relays, and the lagging standby waited. It went on waiting when the encoder began a new run with no lag.

**Cause.** The measured lag was kept for as long as the leader was unheard. That was never released.

**Fix.** It is forgotten once the input has stopped for a second.

**Test.** Only the script.

**Cost.** A lagging standby whose input drops out in a split can then play apart.

**What failed.** The trouble's advice needs a vote, which the same deaths may rule out. Restarting the standby works, and the manual now says so.
