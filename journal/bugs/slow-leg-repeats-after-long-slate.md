# After a slate of 13 s, a slow leg repeated the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slow-leg-repeats-after-long-slate.py` shows it.

**How it showed.** When the fast leg failed, the site stepped back 164 pictures.

**Cause.** The slate left a hole in the stream's ledger that was longer than the ledger can judge.

**Fix.** A slate leaves no hole there, since the legs go on under it. A hole of that length from another cause, such as a spell of a backup encoder, is not mended.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script.
