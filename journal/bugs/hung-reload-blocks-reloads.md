# One reload that hung blocked all later ones

- **Found by** an independent check of the operator's tools: three reloads got no answer, and the log said nothing.
- **Cause.** Reloads went one at a time, with no time limit.
- **Fix.** A reading is refused after 7 s, or 2 s if another request waits, and whatever it brings later is ignored.
- **Test.** `ProgramTest.AReloadThatHangsIsGivenUpAndHoldsUpNoOther`.
- **Cost.** Each hung reading keeps a thread. After 32, reloads are refused until the disk answers.
