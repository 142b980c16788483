# A source that changed muxer during a loan stayed on the loan

**Found by** the random worlds: `splits --any-options` 31300049.

**Showed.** When the lender's line sagged, a frame played without its other program's packets.

**Cause.** The loan was to end once the source's own packets had waited long enough. But it kept just ahead of them, so each was skipped as lent, and none waited.

**Fix.** The loan ends at the next picture once the own input has begun the same one.

**Test.** `scenarios/pictures/loan-beside-another-muxer.toml`, which showed it before the fix.

**Cost.** None is known. `splits --any-options` 41300010, which also changes muxers, still repeats a frame; its shrunk world no longer does.
