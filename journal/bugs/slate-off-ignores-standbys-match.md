# After `slate off`, the slate stayed for 11 s though the standby had the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-off-ignores-standbys-match.py` shows it.

**How it showed.** The leader's input had failed under the slate.

**Cause.** The standby's own slate hid its input, which then seemed to have only just returned.

**Fix.** A follower shows no slate, and keeps to its input.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate_through_fault` of `RandomSlates`, in virtual time.
