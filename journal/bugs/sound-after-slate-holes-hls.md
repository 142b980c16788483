# sound-after-slate-holes-hls

**Found** by an independent check of the connectors, on real processes of `4bfc606f`.

**How it showed.** A feed of sound alone, as ffmpeg muxes it by default, has a slate. The operator turns that on and off four times. Right outcome:
the edge misses no frame, so its playlist has no gap, and HLS has all the sound that the decoder got. With `control` the slate is never turned on.

**Seen.** Four slates gave four `EXT-X-GAP` segments, and HLS lacked 4.1 s of sound, though the edge missed no frame (3 of 3; control 2 of 2). With
one audio frame in each PES it did not show.

**Cause (by reading, not traced).** The framer marks the seam only on the first frame that `starts_frame` (`begin_frame`, src/core/ts/framer.cpp), one
frame after the new segment has opened. `Numbering::advance` compares that step with the slate's `last_step`, and takes it for a loss (`skip_loss`).

**Fix.** The slate has left the legs ([slate-at-the-leader.md](../slate-at-the-leader.md)). The first frame after it bears the seam, and the numbering starts afresh there.

**Test.** `tests/cases/viewers/sound-after-slate-holes-hls.py` shows it.
