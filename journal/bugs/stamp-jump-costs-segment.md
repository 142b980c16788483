# A jump of the stamps in mid-group cost HLS the segment before it

- **Found by** an independent check of the clients. With nothing lost, the open segment was listed as a gap, and viewers lost 45 sound pictures.
- **Cause.** An edge finds the end of a part by the next frame's `frame_in_part`. Only a keyframe set that to 0, so after any other break the count did not fit.
- **Fix.** The break itself sets it to 0. A frame that the edge missed just before the break still spoils its part.
- **Tests.** `Packager.AJumpOfTheStampsInMidGroupCostsNoPictureFromBeforeIt`, and `tests/cases/viewers/stamp-jump-costs-segment.py`.
- **Cost.** None.
- **Not tried.** The check also saw gap segments after a jump of 2 s forward, which looks like a loss, and where video stopped for 6 s beside running sound.
