# A RIST input that calls lost an outage's pictures with no gap

- **Found by** an independent check of the clients: a cut of 8 s cost 241 frames, and the report said 0 missed.
- **Cause.** A call that goes unanswered is made anew, so the same stream came back as a new sender, and nothing was counted across that.
- **Fix and tests** are those of [viewer-after-seam](viewer-after-seam.md). `tests/cases/peers/rist-caller-outage-unlogged.py` now logs and reports all 241.
- **Left.** A listener loses 30 fewer in the same cut, since it still asks for what the sender has kept.
