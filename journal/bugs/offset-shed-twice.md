# After an encoder's pause, every edge was up to 40 ms early

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000027 and 5000108.
- **Cause.** A leader whose input is ahead gains 4% of the time since its last frame as it opens the next. A frame that needs an epoch of its own is opened twice, so it gained twice, and after a pause that is a lot.
- **Fix.** The offset gives way once for each frame.
- **Test.** `Shedding.APauseThatOpensAnEpochGainsNoMoreThanAnyOtherTime`, which is 31 ms out without the fix.
- **Cost.** None is known.
- **Wrong guess.** That these were edges changing over, like [the other early frames](split-end-hurries-a-picture.md). They outlasted that fix, and all four edges were early alike.
