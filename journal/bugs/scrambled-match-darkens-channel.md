# A scrambled match without keyframe flags darkens a channel

Found by an independent check of connectors.

**Showed.** The channel was dark for 22 s of the match, which were billed as standby.

**Cause.** A channel cuts only at a keyframe, and takes such a feed only 30 s into its encoder's run.

**Not mended.** The script of this name is an expected failure.
