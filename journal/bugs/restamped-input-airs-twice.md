# An input with the feed's pictures under new stamps airs them twice

- **Found by** an independent check of the mended takeover. 0.5.0 did not have it.
- **How it showed.** One encoder reached the standby 8 s late, with other stamps. Both sources died, and the standby returned. The site played 239 pictures twice.
- **Cause.** The standby judged a new input after half the latency, which is 0.6 s. The samples of what has aired are a second apart, so an input that began just after one matched none, and passed for another encoder.
- **Not mended.** We tried waiting until the input spans more than the samples' step. The script then passed, but a standby that had just returned played 200 ms past the promised 2 s (`Dark/Losses.CostNoFrame/standby_returns`). The next idea is to wait only if the input's stamps fall among the samples'.
- **Test.** `tests/cases/sources/restamped-input-airs-twice.py`, an expected failure.
