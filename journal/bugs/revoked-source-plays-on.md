# A revoked source's running epoch played on

Found by a review of the code.

Revocation was checked only when an epoch opened. Beacons and frames are checked now, and the epoch ends after one latency.
`PlayoutTest.ARevokedSourcesEpochEndsAfterOneLatency` holds it. An edge with an empty disk that reaches no other node cannot know of the
revocation; a source that knows of its own feeds nobody (`ControlsTest.ASourceThatKnowsItIsRevokedFeedsNoNewcomer`).

A source that had been away did not know; see [revoked-source-returns.md](revoked-source-returns.md).
