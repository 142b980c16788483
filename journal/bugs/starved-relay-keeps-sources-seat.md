# A relay that was starved of processor time kept the only seat

Found by an independent check of transport.

**Showed.** Sites missed 341 to 580 of 2,081 frames.

**Cause.** A relay counted as a dead end only while another relay waited at it.

**Fix.** It is one too if nobody in reach counts on it, or if it stands still for longer than it runs, and it says so at once. The script
then missed one frame at most.

**Tests.** The tests `PartialFault.ARelay*`, and the script of this name.

**Cost.** [Partial faults](../partial-faults.md) has the figures, what failed and the wrong guesses.
