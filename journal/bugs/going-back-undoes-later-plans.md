# Going back at a restart undid later plans

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** A plan moved an edge's status port, which waits for a restart. A second replaced a leaked token and moved the decoder, at once. At the restart the port was taken, and the edge went back to before both. The leaked token worked again, and the decoder was dark.

**Cause.** The fallback was the whole of the oldest part, and was kept for as long as a restart was owed.

**Fix.** After each reload that leaves a restart owed, the fallback becomes what the host now runs with: the new settings, with the old `join` and the old keys that only a start takes up. It costs no frame.

**Wrong guess.** We first left out hosts that catch up at their start. The unit test showed that they need it as much. Going back in two steps was rejected on paper, since a host that is cut off would be dark twice as long.

**Tests.** `PlanFollowerTest.GoingBackAtARestartKeepsWhatReloadsHaveTakenUp`, and the case of this name.
