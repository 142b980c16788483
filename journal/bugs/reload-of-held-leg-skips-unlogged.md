# Reopening a held leg's port skipped 3 s with no log

**Found** by an independent check of sources and legs. `tests/cases/sources/reload-of-held-leg-skips-unlogged.py` shows it.

**How it showed.** A reload changed an option of a leg that was being held back by 3 s. 148 pictures were skipped, and none was logged.

**Cause.** The backlog was thrown away. The new leg's stamps then leapt by more than the silence, so the framer took it for another encoder.

**Fix.** The backlog [plays out](reload-drops-held-legs-backlog.md). The two legs never had a picture in common, so the new one goes on from its first, and is held in
turn. The framer is told how much less it is held than the last picture was, so it counts what came while the port was shut.

**Test.** `HeldLeg.LosesOnlyWhatCameWhileItsPortWasShutAndMarksThat`.

**Cost.** If the new leg has another encoder whose stamps are up to 10 s ahead, that is held too, and catches up at 4%. The script loses no picture.
