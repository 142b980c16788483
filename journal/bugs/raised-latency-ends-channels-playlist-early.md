# A raised latency ended a channel's playlist before its match

**Found by** an independent check of twins.

**Showed.** With a raise of 3.8 s just before the end, viewers lost the last 44 pictures.

**Cause.** The channel reckons the date from its last frame, so it took the pause for the end.

**Fix.** The playlist now ends only [6 s after the last frame](prompt-switch-ends-channels-players.md).

**Test.** `matchday/raised-latency-ends-channels-playlist-early`.

**Left.** A raise of over 6 s, and of more than is left of the match, still does it.
