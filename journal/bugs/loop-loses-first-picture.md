# One lost datagram made a looped slate dark for 8 s

- **Found by** an independent check of the legs' fixes, which caused it: 241 pictures were missing, and 1 logged.
- **Cause.** Only a run's very first picture opened a loop, and not even that once the guard was dropping.
- **Fix.** A clip that has looped before may begin a round up to 500 ms late. And its first picture opens a round even while the guard is dropping, unless that is
  the encoder's restart, which a slow copy comes to in its turn.
- **Test.** `GoingBack.ALoopThatLosesItsFirstPictureLosesARoundOnlyIfItIsTheFirstToComeBack`. `tests/cases/inputs/loop-loses-first-picture.py` shows it too.
- **Cost.** None.
- **Left.** If it is the first time round that loses its first picture, that one round is skipped with no gap, since it looks like a slow copy.
