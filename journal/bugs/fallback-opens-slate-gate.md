# A fallback to the slate passed for `slate off`

**Found** by an independent check of these fixes. `tests/cases/sources/fallback-opens-slate-gate.py` shows it.

**How it showed.** A cut-off source missed `slate on`, and its encoder dropped out meanwhile. On its return sites aired 36 to 60 pictures of the match.

**Cause.** `SlateGate` took any slate since the command for proof that it had been obeyed and then ended.

**Fix.** Only a slate that a beacon has shown as held is such proof.

**Test.** `SlateGate.BarsTheMatchOfASourceThatMissedTheCommand`.

**Cost.** An edge that was cut off for a whole slate skips the match until it hears of `slate off`.
