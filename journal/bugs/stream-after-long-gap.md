# `live.ts` goes on between keyframes after a long gap

**Found** by an independent check of the clients. After a cut of 14 s, viewers got 93 pictures without their keyframe, and a browser stops for good at that.

**Cause.** A feed with no keyframe for 12 s is taken to have none that we can recognise, and is streamed from anywhere. The 12 s were capture time, so the outage counted.

**Fix.** Only frames that were seen, one after another, count. The rule moved out of the catalog into `StreamGate`, where it can be tested without sockets.

**Test.** `StreamGateTest.WaitsForAKeyframeHoweverLongTheOutageWas`. **Cost:** none; the pictures that are now left out could not be decoded.
