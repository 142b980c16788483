# Rotating a source's key by the plan dropped its controls

Found by an independent check of the operator's tools.

**Cause.** One reload brought the new key and the old one's revocation, and the controls fell before the next tick signed them
anew.

**Fix.** A source signs them anew before it takes a revocation of its own name.

**Test.** `ControlTest.ControlsOutliveAKeyThatIsReplacedAndRevokedInOneStep`.
