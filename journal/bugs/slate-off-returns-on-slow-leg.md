# After a long slate the match came back on the slow leg

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-off-returns-on-slow-leg.py` shows it.

**How it showed.** It played 4.5 s after it was sent, and 102 of its pictures had been made under the slate.

**Cause.** The legs forgot the stream after 20 s, and with it which leg was faster.

**Fix.** The legs go on with the match under the slate.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate` of `RandomSlates`, in virtual time.
