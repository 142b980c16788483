# A dead standby kept a slow leg off the air

**Found** by an independent check of these fixes. `tests/cases/sources/dead-standby-bars-slow-leg.py` shows it.

**How it showed.** The standby and one of two relays died. When the leader's fast leg failed later, every site stayed dark, though a slower leg worked.

**Cause.** A new rule had a parted source without most relays take no leg beyond the slack. Nothing ended that state.

**Fix.** The rule is taken back, and kept as [a trial](../trials/no-slow-leg-in-a-split.patch). It was never released.

**Test.** The script, and `TwoSources.PlayTheNextRoundOfALoopAtEdgesThatHadFallenBehind`.

**Cost.** A source that moves to such a leg in a split plays apart, as before.

**What failed.** That test had failed under the rule, and was wrongly replaced. It is back as it was.
