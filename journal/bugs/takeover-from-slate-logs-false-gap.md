# A takeover from a slate was billed as a long gap

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/takeover-from-slate-logs-false-gap.py` shows it.

**How it showed.** The site lacked no picture, but logged and was billed 249 to 545 frames.

**Cause.** The new leader counted on from the last picture of the match, and the slate's stamps were compared with the match's.

**Fix.** Nothing is counted on across a slate. The new leader numbers from the slate's last frame, by time.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `rest_encoder` of `RandomSlates`, in virtual time.
