# The slate beat a standby that had the match

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/slate-beats-lagging-standby.py` shows it.

**How it showed.** With the leader's input cut and the standby's 0.6 s behind, 14 pictures of the slate played and 32 of the match were lost.

**Cause.** The leader waited 1 s, whatever the standby's lag.

**Fix.** A follower tells the leader while its input brings pictures, and the leader waits for it as for a slower leg. So when the encoder itself stops, the slate comes later by about that lag.
The design, its cost and the wrong guesses are in [slate-at-the-leader.md](../slate-at-the-leader.md).

**Tests.** That script, and the episode `cut_leaders_input` of `RandomSlates`, in virtual time.
