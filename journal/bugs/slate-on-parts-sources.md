# With two sources, `slate on` cut sites on different frames

**Found** by an independent check of the record of outputs. `tests/cases/record/slate-on-parts-sources.py` shows it.

**How it showed.** In 16 slates, 33 to 49 frames of the match played at one site while another showed the slate. RTP numbers stayed apart afterwards, and the lead passed with no fault.

**Cause.** Each source cut when the command reached it. Until then the standby signed spares of the match under the numbers that the leader gave to the slate.

**Fix.** The leader alone cuts, and opens an epoch there, which no earlier spare can follow.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `hold_slate` of `RandomSlates`, in virtual time.
