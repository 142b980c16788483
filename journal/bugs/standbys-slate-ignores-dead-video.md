# The standby's slate did not cover dead video at a leader without a clip

**Found** by an independent check of [the change that moved the slate to the leader](../slate-at-the-leader.md), which had caused it. It was never released. The script `standbys-slate-ignores-dead-video.py` shows it.

**How it showed.** The encoder went on with sound and tables, and no slate showed in 15 s.

**Cause.** The standby offered its slate only if the leader had no input at all, and took the lead only if frames stopped.

**Fix.** It takes the lead from a leader that has neither pictures nor a clip.

**Test.** `StandbysSlate`.
