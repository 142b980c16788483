# Tests in real time that failed now and then

CI failed in its pass under ASan, and the end of its log did not say in which test. It now ends with the failed tests and their words.
We ran that pass over and over on a busy machine, half of the time with injected stalls. These failed. We do not know which of them CI met, if any.

| test | cause | mend |
| --- | --- | --- |
| `Twins.SendTheSame…` | The source started 1.6 s after its standby, which led. Killing the source was then no takeover | The standby starts once the source leads |
| `RigTest.ASiteOfTwoHosts…`, twice | The rig ended its nodes one by one, the source first. An edge outlived it, and logged the frame after the run's last as missed | All are stopped at once |
| The same | A stall took most of a frame's window, and the other feed's write the rest. The judge knew only the cause `this host woke too late` | It takes the other cause too, on the same evidence of a stall |
| `Outputs.ALargeFrameOnManyOutputs…`, twice | One sample of a thread's processor time was 9 ms, where 2 ms is usual and 5 ms the limit | The median of five, with the same limit |
| `Nodes.EveryOutputAtOnce…`, 5 of 120 under stalls | A stall hit the feed's last frames. No frame followed, so the gap was logged 500 ms later, and the judge looked for the stall then | Once an edge has run dry, it looks 500 ms earlier too |
| `RealDoctorTest.NamesAHostThatFreezes` | We infer that the freeze came before the doctor measured | It is timed from the doctor's first line |

**Wrong guess.** The rig's failure had been put down to load. Load only made the source's process slower to end.
