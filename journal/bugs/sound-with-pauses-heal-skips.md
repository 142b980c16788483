# A healed cut skips sound that has pauses (open)

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-with-pauses-heal-skips.py` shows it.

F, also before ef0472b (the 18:40 program lost 0 and repeated 22): sound-heal-skips-lag is not mended for AAC that has pauses. The healing of a cut skips 22 of 156 pieces, about 2.5 s, and logs 21.
Promise: docs/redundancy.md, "Two leaders meet ... If its input lags, they pause for the difference"; SOURCE-3. The journal has this as "Left, by reading"; it has no case.
Shows: ffmpeg AAC 256k, silent for 1 s in 4, standby 2 s behind, leader cut off, heal 3 s after the takeover. The standby logs "a node holds a newer record".
Cause (by reading): count_alike (handover.cpp:318) needs one period, and ffmpeg's lumps go from 85 ms to over 300 ms in silence.
How often: script 2 of 2, and 2 of 2 other runs. Control passes. Load average 60 to 80.

No fix has been tried.

**Rejected by reading.** To take two counts for alike if the stamps lie between the shortest and the longest lumps' worth. That would pass a miscount of many frames, and a source whose input lags has not yet seen the frames that it would have to count.

**A lead beside it,** in simulation only. With even lumps of 170 ms and a standby 2 s behind, a cut that healed 400 ms after the takeover lost 11 pieces and logged 15.
The old leader gave way, and led again 190 ms later, while the standby still waited for its input. It is not traced further.

**Mostly mended** with [the move onto the ledger](../source-on-the-ledger.md). A leader that moves above another's numbers skips nothing, and edges drop the copies by position.
It then passed once, and once lost 1 piece of 156 and logged 2, on a busy machine. That was not traced.
