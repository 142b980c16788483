# The doctor called an edge that was waiting for its right broken

**Found by** an independent check of the operator's tools.

**Showed.** "The node's clock is not locked", and exit 1.

**Cause.** An edge with no open feed has no clock, which read as unlocked.

**Fix.** It says that the node has no right now, as `unknown`, and judges the clock by the paths, as for a node that is not running.

**Test.** `DoctorTest.AnEdgeThatIsWaitingForItsRightIsNotBroken`.
