# A hand-written file in the first format erased a sealed gap

**Found by** an independent check of the operator's tools.

**Showed.** One added line turned 149 missed frames into 0, and the command succeeded.

**Cause.** Unsealed entries were merged like any others.

**Fix.** A file that anyone could have made never speaks for a time that a sealed one in its folder covers; a remark counts what is left
out. It lowers the label only if it has something in the span, so the first match after an upgrade is `sealed`.

**Test.** `AsRunTest.AnUnsealedFileNeverSpeaksForATimeThatIsSealed`.
