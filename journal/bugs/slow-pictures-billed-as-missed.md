# An input of one picture a second counts as stalling

**Found by** a reading of [this journal](../slate-key.md), where a slate of one picture a second had 399 frames missed on the wall.

**Tried again**, with an encoder that goes from 30 pictures a second to one for 15 s. The decoder lacked none of 495, and the wall and the report had none missed. The script of this name checks that.

**Still so.** The edge logged 17 stalls, and the report has 14.5 s without input. By reading, a frame that silence ends keeps the last pace as its length, and a pause of half a second beyond that is a stall.
No fix has been tried. The script with the argument `stalls` is an expected failure.
