# A loss that took no video cost sound that had arrived

**Found** by an independent check, whose report follows. `tests/cases/sound/loss-between-pictures-skips-sound.py` shows it.

After a counted RTP loss that takes no video, in a feed of slow or stopped pictures, sound that did arrive is skipped and HLS loses pictures.

**Promise.** docs/inputs-outputs.md: "A frame that lacks only audio or tables plays."

**How it shows.** One picture a second, and four outages of 0.35 s between pictures. The edge logs 2 gaps, 4 packets of sound are dropped, and HLS has 14 of 16 pictures.
With `stops` (pictures stop for 11 s, sound goes on), 120 of 1,030 packets of sound are dropped, about 0.4 s for each outage. Before the change 2 were.

**Cause,** by reading. 954d3bb marks any frame that opens after a counted loss without a frame's start, unless the tables name no video. It does not ask whether any video was lost.
The damaged frame then sets `lost_video_`, so the next picture passes for one after a loss.

**How often.** 4 of 4, and 3 of 3 with `stops`. The controls pass. 954d3bb brought it in: the program from just before it passes 3 of 3, and the last release 1 of 1.

**Mended** by undoing [the change that brought it](lost-pictures-sound-plays-as-frame.md). It has no test but the case.
