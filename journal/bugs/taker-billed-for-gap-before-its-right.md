# A taker was billed for a gap before its right

**Found by** an independent check of the API and the reports.

**Showed.** Its decoder lacked 123 frames, and its row had 247 missed.

**Cause.** It was given its edge's whole gap and, having played nothing, dated the numbers at 20 ms each.

**Fix.** It starts with its edge's pace, and keeps only the numbers since it began.

**Test.** `RandomOutputs.EachRowHasWhatItsDecoderGot`, and the script: 127 lacking, 127 missed.
