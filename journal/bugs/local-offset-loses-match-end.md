# A site's own `offset` loses the end of a match (open)

**Found by** a reading of the code, and then shown on real processes.

**Showed.** With `offset=800ms` only in `local.toml`, the decoder got 163 of the match's last 180 frames. The report has the 17 as missed.

**Cause.** A right to a match lasts for the largest offset in the plan, and an edge plays nothing after its right.

**No fix has been tried.** The output has seen those frames at their deadlines, and could keep them and send them later. That would play up to 0.8 s past the right, and needs the same of channels and takers.
Or every right to a match could last 0.8 s longer, and every other output would then play that much of what follows the match.

**Test.** `decisions/match-end-cuts-late-output local` is an expected failure.
