# Frames that were made while a source without input was frozen were in no column of a site that had yet to play

**Found by** the seeded test of the report against the decoders, in seed 1298.

**Showed.** The encoder dropped out, the only source froze, and the encoder came back. A site that had been started in the dropout lacked 385 frames of that time, and had nothing missed or unrecorded for it.

**Cause.** Such a time was owed only where the edge itself had recorded a stall, which takes a first frame. A site that was down was excused in the same way.

**Fix.** A source's word that it has no input now says, as its word on air does, that nothing had called the time on air to an end. If the feed comes back on that timeline, the time in between is owed to every site.
The first fix held only for the source's record alone: the edges' own word of no input outlasts the source's, and was taken for the next leader's.

**Tests.** `AsRunTest.TheTimeInWhichASourceWithoutInputIsAwayIsOwedIfTheFeedComesBack`, and the seed in `Record.IsTrueInTheWorldsWhereItOnceWasNot`.

**Cost.** A site that is down while the source is, after a match with no `off-air` and no plan of matches, is charged that time, as one that runs already was. Older records keep their figures.
