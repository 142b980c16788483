# The rest of a frame came late by a loan or a slow leg, and played as a frame

**Found by** the random worlds: lagging `splits` 8100078, and `splits --any-options` 41300120.

**Showed.** 1,316 bytes of sound or other programs left alone.

**Cause.** A rest was judged by when it was due at the source, which a loan or a slow leg puts well before it comes.

**Fix.** It is also skipped and logged if it was kept for over 250 ms, or came over 700 ms late.

**Test.** `scenarios/pictures/lent-rest-of-a-frame.toml` and `scenarios/pictures/held-rest-of-a-frame.toml`, which showed it before the fix.

**Cost.** Those packets, and a gap of one frame, which the lab calls false since no picture is missing.

**What failed.** [Always waiting 700 ms for a frame's end](../trials/always-wait-for-the-rest.patch) kept these frames whole. But it delays the last frame at every stop of the encoder.
Of 360 small simulated worlds 31 had a wrong answer, against 28 with this fix, and at least nine tests failed, four of them of a standby that lags by 800 ms. So a rest that is under 700 ms late on the source's own input still plays alone.

**Later.** A multiplex shows when more is due, so a frame now waits up to 700 ms while another program's picture is unfinished. That mends 41300120 (`scenarios/pictures/stall-inside-a-multiplex.toml`).
The first try ended the frame as soon as that picture had ended, and the third program's 752 bytes played alone. What comes together with the awaited tail now stays in the frame.
