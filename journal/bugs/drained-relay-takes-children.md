# A drained relay took children again after a reload

Found by an independent check of the operator's tools.

**Cause.** A feed that was opened later was not drained.

**Fix.** It is, wherever it is opened.

**Test.** `FeedsTest.ADrainedRelayServesNoFeedThatItIsGivenLater`.
