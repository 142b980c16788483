# A helper thread read freed memory as the program ended

- **Found by** CI under ASan, in `ProgramTest.AReloadThatHangsIsGivenUpAndHoldsUpNoOther`. With reports sent to files, 10 of 12 runs showed it.
- **Cause.** A helper was still reading the node's file when `main` returned, which destroyed the table of settings.
- **Fix.** While any helper has work left, the program ends without destroying static objects.
- **Cost.** Such an ending has no check for leaks under ASan.
