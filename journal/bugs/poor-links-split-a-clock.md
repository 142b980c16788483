# A solution moved a right clock by 68 ms

**Found** by `Restart.AnEdgeThatRebootsBehindAnUploadIsNearlyAlwaysBackInTime`, seed 23, when a change to orders reshuffled its draws. The edge had locked rightly, and then played 59 frames 68 ms early.

**Cause.** Three of its four links within its region were still measuring behind the upload. They were 133 ms off, and said so, with a noise of 270 ms. The least squares gave them no weight.
But the step that compares near paths with far ones counts all fresh links alike. It found that each kind agreed on a time of its own, and took the middle. I had first suspected far links that were vouched for wrongly.

**Fix.** A link whose own noise is as large as the least disagreement has no say there.

**Test.** `Mesh.PoorLinksThatShareAQueueMoveNoNodeThatHasGoodOnes`.
