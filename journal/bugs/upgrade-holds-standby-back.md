# A leader's upgrade holds its standby back when its encoder dies

Found by an independent check of [the handover of a source](../passing-inputs.md), which caused it.

**Showed.** Sites were dark for 1.3 s, where they had been for 0.14 s.

**Cause.** By reading, `Source::reason_to_lead` drops every reason while the leader upgrades, even its word that it has no input. It should wait out only silence.

**What failed.** [Heeding a beacon that says that the leader has no input](../trials/upgrade-explains-only-silence.patch) left the site dark for 1.0 to 1.4 s in three runs. We infer that
the old process hands over before it has said so, and that the new one, with no input, says nothing at all.

**Fix.** A beacon says that the input has stopped only after a second, which is why that trial failed. The standby now waits only for what an upgrade can explain. It does not wait out
a failure that it saw while the old program still spoke, nor beacons, of either program, whose count of frames has stood still for 260 ms.

**Measured.** The script's decoder was dark for 0.20 s. Simulated, with the input cut at 72 random moments around the handover, 67 runs were no darker than without the upgrade.
In five, all cut 0.25 to 0.55 s after the handover, the standby came one or two keyframes later: 0.15 to 0.33 s. One run logged a gap of one frame that it had not skipped. Neither was traced. That run, seed 14, has since stopped showing it, and we do not know which change did that.

**Test.** `SourceUpgrade.DoesNotHoldTheStandbyBackWhenTheInputFails`, and the script.

**Wrong guess.** The first of the two rules alone left sites dark for up to 1.0 s, when the input failed within half a second of the handover.
