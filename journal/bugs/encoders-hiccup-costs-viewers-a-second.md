# An encoder's short stall cost viewers a segment

**Found** by an independent check of these fixes. `tests/cases/sources/encoders-hiccup-costs-viewers-a-second.py` shows it.

**How it showed.** Stalls of 400 ms lost sound, were billed as damage, and cost HLS 30 pictures each. ffmpeg's usual lumps logged gaps too.

**Cause.** The new rule for [a frame's late rest](frame-plays-in-two-pieces.md) skipped whatever was 125 ms late. It was never released.

**Fix.** Only a rest that is over 700 ms late is skipped, which is the longest that a frame is waited for.

**Test.** `Framer.AnEncoderThatSendsInLumpsLosesNothing`.

**Cost.** A rest that is less late can still play as a frame of its own. A later one still costs HLS its segment.
