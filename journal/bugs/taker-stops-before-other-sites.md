# A taker's timed right ended 50 ms early

**Found by** an independent check of the ends of rights.

**Showed.** A taker stopped one or two frames before an edge with the same right.

**Cause.** Its gate went by what is owed, which leaves a margin, and not by what is allowed.

**Fix.** It ends on the frame that an edge ends on.

**Test.** The script.
