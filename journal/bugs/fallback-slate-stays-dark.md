# A looped slate stayed dark when the encoder failed twice

- **Found by** an independent check of the legs' fixes: 6.1 s, with 1 frame logged.
- **Cause.** The slate's pictures had passed in the last 10 s, so the guard dropped them. The last release played only those in the slate's first 500 ms.
- **Fix.** The merge knows that a leg which goes over its own pictures is not behind. When it changes to another stream, the guard starts afresh.
- **Test.** `TwoLegs.ASlateThatLoopsTakesOverAgainAtOnce`. `tests/cases/inputs/fallback-slate-stays-dark.py` shows it too.
- **Cost.** None is known.
- **A wrong guess.** Only the earlier runs were forgotten at first, and the script still failed: the encoder's stamps leapt forward, which begins no new run.
