# A pause in sound at a constant rate is logged as lost frames

**Mended:** such a pause is [a `hole`](../last-wrong-sources.md#the-known-rows).

**Found** by an independent check, whose report follows. `tests/cases/sound/sound-pause-at-constant-rate-false-gap.py` shows it.

New with 1ec97e1: when a constant-rate muxer of sound alone pauses on raw UDP, the pause is logged as lost frames, though every byte that it sent plays.

**Promise.** Each frame is either output or logged as a gap (FRAME-5). The journal of muxrate-sound-loss-unlogged names this as a cost "by reading"; the known issues do not, and no case shows it.

**How it shows.** The muxer pauses three times for 0.35 s, with its PCR run on and all counters unbroken. The edge logs 50 frames as "damaged before the source". Over RTP it logs none. The script makes the pause by cutting ffmpeg's stream and counting afresh; no real muxer was shown to do so.

**Cause.** `follows_shortfall` in `Cutter::read_pcr` counts as a loss by itself, even if no counter of the sound or the tables ever confirms it.

**How often.** 3 of 3. The control passes. The last release logs no such gap.

**Not undone.** Without that rule, a real dropout of such a feed is in no record ([muxrate-sound-loss-unlogged](muxrate-sound-loss-unlogged.md)). That takes only an ordinary fault, and no real muxer is known to pause so.

**Not tried.** At the cut, a pause and a loss can be the same bytes: a packet with a PCR and no payload. Counting the frames once a counter confirms them would put the gap some frames too late.
The cut could wait for the sound's next packet and the tables, as a picture does in `SeamWait`.

**A limit.** Two worlds give the source the same bytes at the same times, so [docs/limits.md](../../docs/limits.md#what-an-input-cannot-show) states it, and the script is gone.
