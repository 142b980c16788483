# After a loan, a backup encoder aired from the middle of a group

**Found** by an independent check of encoders, on real processes. The leader has a main and a backup encoder as its legs, and the standby has the main one. The leader's main leg fails, and the standby's 1.4 s later.
Four cuts of five began with no keyframe. 0.5.0 fails too.

**Causes.** There were two.

1. The program puts the content watch's tap between the legs and the splicer, and the tap did not pass on the question whether a loan stands in. So [the rule that a leg is not left during a loan](cut-beside-a-loan.md) held only in the lab, which has no tap.
2. The standby takes over, and the old leader cuts to its backup leg. Its last equal picture is still recent, so it counts as hot for over a second. If it took the lead back in that time, it went on as a level input does, with no wait for a keyframe.

**Fix.** The tap passes the question on. A new leader that passes over a seam in its own input, after its last equal picture, starts by a cut.
With only the first mended, the same four cuts lacked their keyframes.

**Tests.** `inputs/loan-ends-backup-cuts-in-without-keyframe`, `inputs/leg-is-left-beside-a-whole-loan`, `ContentWatchTest.TheLegsHearOfALoanThroughTheTap` and `StartTest.SoDoesALevelInputThatHasJustGoneOverToOne`.

**Cost.** Those four cuts log gaps of 23 to 33 frames, up to the keyframe, where they logged one. The fifth cut, which had its keyframe, came one group later: 68 frames against 18.
