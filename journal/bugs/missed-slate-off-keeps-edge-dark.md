# An edge that missed `slate off` comes back late

Found by an independent check of the mend that keeps the match off air under a slate, which caused it.

**Showed.** At latencies of 5 to 8 s, a returning edge lacked pictures for up to 4.8 s.

**Cause.** By reading, `SlateGate::bars` is asked once, when a frame arrives, and not when it is due.

**Not mended.** The script of this name is an expected failure.
