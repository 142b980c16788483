# One output's late frames hid another's gaps

**Found by** an independent check of the connectors.

**Showed.** Beside an output with `late=1s`, a plain one lacked 90 frames, and its row had none missed.

**Cause.** An output inherits its edge's gaps, and the late frames had already been taken out of those.

**Fix.** It inherits the gaps as they are without any late frames. A note by each output would also have worked, but this keeps the true cause and mends stored records.

**Test.** `RandomOutputs.EachRowHasWhatItsDecoderGot`, and the script: 88 lacking, 88 missed.
