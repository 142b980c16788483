# A leader's upgrade holds its standby back when its encoder dies

Found by an independent check of [the handover of a source](../passing-inputs.md), which caused it.

**Showed.** Sites were dark for 1.3 s, where they had been for 0.14 s.

**Cause.** By reading, `Source::reason_to_lead` drops every reason while the leader upgrades, even its word that it has no input. It should wait out only silence.

**Not mended.** The script of this name is an expected failure.

**What failed.** [Heeding a beacon that says that the leader has no input](../trials/upgrade-explains-only-silence.patch) left the site dark for 1.0 to 1.4 s in three runs. We infer that
the old process hands over before it has said so, and that the new one, with no input, says nothing at all.
