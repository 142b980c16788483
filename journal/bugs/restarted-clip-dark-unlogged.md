# A clip that begins again just after a restart is skipped, unlogged

**Found** by an independent check, whose report follows. `tests/cases/sources/restarted-clip-dark-unlogged.py` shows it.

New with e99ca53: if a lone source and its encoder restart within 10 s of the encoder's last restart, and the clip begins again, every site is dark for as long as the clip had run, and those frames are in no gap.

**Promise.** Each frame is either output or logged as a gap (FRAME-5). The journal and docs/redundancy.md state the skip as a cost. They do not say that it is unlogged, and it has no case and no known issue.

**How it shows.** The clip has run for 8 s. The site is dark for 9.1 s, where the last release is dark for 1.2 s. 179 frames that came over 2 s after the return do not play. The log's gaps are the 46 frames of the restart itself, as in the control.

**Cause.** `PlayedPictures::has_just_restarted` takes equal bytes from any later epoch for an input that lags, even if that epoch is the same source's. Frames that are behind are dropped with no gap.

**How often.** 3 of 3. The control, where the clip has run for 11 s, passes. The last release passes, and so does a build from shortly before (b458f40).

No fix has been tried. The rule should hold only for another source's epoch. [The fix that brought it](lagging-standby-repeats-restart.md) stays, since that bug repeated pictures.

**Mended** with [the move onto the ledger](../source-on-the-ledger.md). A source that restarts keeps its run, so the clip plays. From another source it is skipped and logged.
