# A key that `plan` replaced stayed valid

Found by a review of the code.

A missing key was replaced and not revoked. It is revoked now. `PlanTest.RevokesEveryKeyThatItReplacesForBeingMissing` holds it.
