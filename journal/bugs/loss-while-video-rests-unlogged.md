# A dropout is not logged while a feed's pictures rest

**Found by** an independent check of connectors. 0.3.0 has it too.

**How it showed.** The PMT listed video, but the pictures had stopped, so frames were cut every 20 ms. Three dropouts of 0.3 s on RTP left no gap in the log and no missed frame in the report.

**Cause.** Frames that are cut by the PCR were counted only if the tables listed no video. No picture's stamp counted these either.

**Fix.** The framer counts the lost frames between any two cuts by the PCR that have no picture and no seam between them.

**Tests.** `Dropout.IsCountedWhileTheVideoRests`, and `sound/loss-while-video-rests-unlogged.py`, which now logs three gaps of 15 frames.

**Cost.** None seen.

**Not covered.** A loss that begins within 0.3 s of the last picture, or runs into the next, is still counted only by the pictures' stamps. A frame that lacks part of its sound plays,
as it does beside pictures. Dropouts of 2 s, and slide shows, were not run again.

**What failed.** The first version also counted by a new sender's cuts before its tables had come. That used up the seam, and `Radio.EachLostFrameHasAPlace` found the lost frames uncounted.
