# A long frame beside a gap was billed as unrecorded time

Found by `RealWall.ARegionThatIsCutOffIsToldOnceWithTheDecodersCount`, on a machine that was stopped for up to 400 ms every 2 s or so.

**Showed.** The wall said that a cut region "missed up to 674 frames", where the decoders lacked 656. The report had up to 0.6 s unrecorded
for edges that had never been down, and had told of every frame.

**Cause.** One entry of played frames may have holes, and a reader spaces its numbers evenly. A frame of 350 ms in it moves the holes away from the
gap's own entry. The seam between them was unrecorded if it was over 250 ms. A hole of one frame was unrecorded if no gap lay within 250 ms of it.

**Fix.** Numbers decide. A seam of up to 1 s between a gap and the next or last number is a sliver, as a shorter one always was. A hole whose
first number a gap has is no untold skip. The test was right, and is unchanged. Stored records are read in the new way too.

**Test.** `Account.ALongFrameBesideAGapLeavesNothingUnrecordedIfEveryNumberIsTold` fails without it, and checks that a hole with no gap stays unrecorded.
In the records of 12 stalled runs, 16 of 60 rows had unrecorded time before, and none has now. No row's count of missed frames changed.

**Cost.** Such a seam is neither owed nor played.

**Wrong guess.** We first took it that an edge cannot know of a pause of the encoder if it lacks the frames around it, and allowed for that in the test.
