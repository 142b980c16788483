# Legs with datagrams of two sizes played half a keyframe at a start

**Found** by an independent check, whose report follows. `tests/cases/inputs/uneven-legs-play-half-keyframe.py` shows it.

With two legs of one stream in datagrams of different sizes (ffmpeg's defaults: UDP 1,472, SRT 1,316), an encoder's start or restart plays a cut keyframe, and then the same one whole (97e32fb).

Promise: B1, B2, FRAME-10 ("no half picture plays at a start, stop, restart"). Nothing is logged.

How it shows: input = [udp://, srt://], fed by `ffmpeg -f tee "[f=mpegts]udp://…|[f=mpegts]srt://…"`. The edge outputs a signed frame with the tables and the first 12,301 of the keyframe's 52,925 bytes,
then the tables and the whole keyframe again.

Cause (from reading, and a debugger's count of one lead_with and one restart for each start): lead_with leaves 64 free numbers before the leader's first datagram (core/input/leg_merge.cpp:189) and waits for another leg to fill them.
A small picture fits one datagram, which is equal on both legs, so the SRT leg lines up there. It has needed more datagrams to get that far, so line_up (:125) places its first ones before the leader's first,
although those in between do not match (`datagram.count < count` ignores that). The framer then sees a start, and the same start again, with no habits yet to call the first cut.
It needs such a small picture early: within the wait, or in the burst that the sender lock lets go after a restart within about 200 ms.

How often: the script 3 of 3 runs, at all 4 starts of each; control (1,316 on both) 2 of 2 pass. With real ffmpeg, killed and started at once: 11 of 26 restarts at load 40, and 0 of 11 at load 150, where it took over 200 ms to start.

**Fix.** When a leg is lined up, what it has brought before the anchor counts only back to the last datagram that differs from the merged stream's.

**Test.** `LegMerge.ALegWithSmallerDatagramsAddsNothingBeforeTheLeadersFirst` fails without the fix.

**Cost.** None is known.
