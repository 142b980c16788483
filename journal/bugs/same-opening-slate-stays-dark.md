# Two ffmpeg streams pass for one for ever: the slate stays dark again, and gaps are invented

**Found** by an independent check, whose report follows.

**Promise.** docs/inputs-outputs.md, Two legs ("changes after 300 ms of silence"); FRAME-9 (a gap is a picture that was lost). The fix of fallback-slate-stays-dark (3a1d052) does not hold with ffmpeg's default stamps; the false gap is new with it. The last release passes both.

**How it shows.** Two x264/ffmpeg streams of one size and preset have a bit-identical first video packet, whatever they show (stamp 1.4 s, SPS, PPS, x264's banner).
- `same-opening-slate-stays-dark.py`: encoder and looped slate. At the encoder's second failure **edges are dark for 6.1 s**, 1 frame logged.
- `same-opening-bills-false-gap.py`: two encoders started 8 s apart. The change to the backup costs under 0.2 s, but **the edge logs 239 frames as lost**.

**Cause.** src/core/input/trail.cpp, `relate` (from `follow` and `extend`): one equal anchor makes two legs kin, and `kin` is never cleared. leg_merge.cpp `lead_with` then says `kSameStream` at every change, so
framer.cpp `handle_restart` keeps the repeat guard and `resumes_after_loss` bills the stamps' difference. It needs only that the two first pictures come within 10 s (or 2,048 pictures) of each other, once. By reading, legs that once
carried one stream and later carry two have it too. Cure: kin needs several pictures in a row, and lapses when a leg goes on with pictures that never pass.

**How often.** Every run on 5710397. `control` (stamps begin 0.1 s later) passes.

The report for that second case says only 0 or 1 missed, against the log's 239 to 241; I did not trace that.

**Fix.** Two legs carry one stream only once they have had two different pictures in common. Both scripts pass.

**Test.** `Trail.TwoStreamsThatOnlyOpenAlikeAreNotOne`.

**Left.** That still never lapses, so legs that carried one stream and later carry two are taken for one.
It lapses since [flapping-encoder-blocks-backup](flapping-encoder-blocks-backup.md), if their stamps overlap: `Trail.LegsThatHadOneStreamMayComeToCarryTwo`.
