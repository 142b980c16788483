# A reload threw away what a held leg had brought

**Found** by an independent check of sources and legs. `tests/cases/sources/reload-drops-held-legs-backlog.py` shows it.

**How it showed.** A reload moved the input to a leg that was 3 s quicker, which is then held back. A second reload moved it to a third leg, and 147 pictures were lost.

**Cause.** The third leg was tied at once, so the second was closed, with the three seconds that it held.

**Fix.** What is held belongs to the stream. `LegChooser::close` keeps a leg until its numbered datagrams have gone on air, though its socket is shut at once.

**Test.** `HeldLeg.PlaysItsBacklogWhenAReloadDropsIt`.

**Cost.** None. The script loses no picture.
