# A source that was upgraded in a dropout hid it

**Found by** an independent check of upgrades.

**Showed.** The recording lacked 210 pictures, and 30 were logged and billed.

**Cause.** After a latency without input, a new process left no numbers, since the encoder may have paused.

**Fix.** After an upgrade, stamps that have kept time through the silence count its pictures as lost. After a restart they still do not:
see [fresh-standby-hides-input-loss](fresh-standby-hides-input-loss.md).

**Test.** `Start.AnUpgradeInADropoutLeavesNumbersByTheStampsAndARestartDoesNot`, and the script.

**Cost.** If an encoder pauses across an upgrade while its stamps run on, the pause is logged and billed as missed frames, and not as time without input.
`missed_seconds` is the same either way. To tell the two apart, the old process would have to pass on the input's last RTP number.
