# whole-picture-lost-unlogged

**Found** by an independent check of the viewers' fixes. On raw UDP a lost picture gets no gap if the next counter is 0, nor do further losses within 64 pictures: 5 of 8 in one run.

**Cause.** A counter of 0 is taken for a muxer that counts each picture from 0.

**Fix.** Where the stamps skip, a count from 0 is a muxer's start only at a keyframe that follows a PAT with the count 0. All 8 are now logged.

**Tests.** `HiddenLoss.AWholePictureIsMissedWhateverCountTheNextBeginsWith` fails without the fix.
`HiddenLoss.AMuxerThatRestartsWithStampsThatRunOnHasLostNothing` holds the opposite case.

**Cost.** No frames. Joined segments with a hole in their stamps, whose PAT does not count from 0, get a gap for that hole.

**Left.** A picture of exactly a multiple of 16 packets, with no other packet lost beside it, looks like one that the encoder dropped.

`tests/cases/inputs/whole-picture-lost-unlogged.py` shows it.
