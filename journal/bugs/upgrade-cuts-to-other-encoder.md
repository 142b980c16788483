# An upgrade cut every site to the standby's encoder

Found by an independent check of upgrades.

**Showed.** 28 and 35 frames were missed, and the site was cut to the other encoder.

**Cause.** The leader left without a word, and its new program let the standby go first, as after a crash.

**Fix.** The leader tells a standby that signs no spares to wait, and the new program leads at once.

**Tests.** `SourceUpgrade.KeepsTheLeadFromAnotherEncoder`, and the script of this name.

**Cost.** [Passing inputs](../passing-inputs.md) has the options, the cost and the wrong guesses.
