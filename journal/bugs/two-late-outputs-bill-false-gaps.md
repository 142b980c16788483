# Two outputs with `late` were billed false gaps

**Found by** an independent check of the connectors.

**Showed.** With `late=100ms` and `late=1s`, the site was billed 83 to 120 missed frames that the second decoder got.

**Cause.** A late frame was passed over if another output had already told of a later one.

**Fix.** The site's late frames are the union of its outputs'.

**Test.** `RandomOutputs.EachRowHasWhatItsDecoderGot`, and the script.
