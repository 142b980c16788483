# watch-sound-stops-pictures (open)

**Found** by an independent check of the clients. Turning on MP2 sound leaves 11 pictures in 20 s.

**Cause.** By reading: the browser decodes only Layer III, and the page reopens with the sound again.

**No fix has been tried.** `cases/watch-sound-stops-pictures.py` shows it, as an expected failure.
