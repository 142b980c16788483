# A lost picture's tail with a PCR plays as a frame

**Found** by an independent check, whose report follows. `tests/cases/inputs/lost-pictures-tail-with-pcr-plays.py` shows it.

After a long RTP loss that began in mid-picture, a lost picture's tail still plays as a frame of its own if it holds a PCR, and that frame is not logged.

**Promise.** No part of a frame whose video is lost is output, and each frame is output or logged. The changelog now says that such packets no longer play alone after a long loss on RTP.

**How it shows.** Three outages of 1.4 s in a constant-rate stream. 2,256 bytes play that are in no whole frame. 129 frames do not play, and 126 are logged.

**Cause,** by reading. The PCR has leapt by more than `kVideoSilence`, so the cutter makes a timed cut there and sets `starts_frame`. 954d3bb marks only a frame that the very first packet opens without `starts_frame`.

**How often.** 2 of 2, and in one of three runs with random outages. The control, whose tails hold no PCR, passes. 954d3bb did not bring it in, but leaves it: the program before it and the last release play 3,384 bytes.

No fix has been tried. The change that the report speaks of has since been undone.

**Mended.** What the PCR leaps over at a loss no longer counts as a silence of the video, so nothing is cut there ([ledger](../ledger.md)).
