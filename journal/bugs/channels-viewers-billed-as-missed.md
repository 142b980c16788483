# What a channel's viewers got was billed as missed

**Found by** an independent check of viewers. 0.3.0 has it too.

**Showed.** A viewer got 585 of 600 pictures, and the report had none as played, since the channel's SRT output had no caller.

**Cause.** The record asked only whether the feed's own viewers were there.

**Fix.** Within 10 s of a viewer, a channel with outputs has one more, `channel viewers`.

**Test.** The script of this name: 576 pictures got, and 576 played.

**Left.** A channel with only viewers was once seen to be billed for two overlapping matches in full, with no standby. No mend was tried.

[A patch](viewers-billed-for-waiting-feed.md) then took that from 300 frames to none in one run. It was left out until the tests had seen it, and is now in.
