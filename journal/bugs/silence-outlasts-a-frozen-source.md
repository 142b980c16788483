# A silence was taken to go on while the source was frozen or down

**Found by** the seeded test of the report against the decoders.

**Showed.** A source was frozen in a break, and the match began. A site lacked 589 frames, and had 0 missed and 0 s unrecorded.

**Cause.** At its thaw the source drew its entry of time off air, or with no input, up to the present, and that excused the edges' gaps. An edge that
had last heard of no input also accounted for all the silence that followed, with no frames.

**Fix.** Such an entry ends where the freeze began, and a match that began in it is `due`. An edge's silence that no source watched is unrecorded, if
the feed came back afterwards.

**Wrong guess.** Time off air first ended at the freeze too, and an edge that was frozen as well was then charged for it. It now lasts until a match is due.

**Test.** `OwnEntriesTest.ASourceThatIsFrozenOffAirSaysThatAMatchWasDueMeanwhile`,
`AsRunTest.ASilenceThatNoSourceWatchedIsUnrecordedIfTheFeedCameBack`.

**Cost.** If the encoder and then the source are stopped for the night without `off-air`, edges that run on have the night as unrecorded. It was a gap
of no frames.

**The opposite case.** An edge that was cut off before the input stopped guessed that frames were made in such a time, and its site was charged 58 that never were. That time is now unrecorded for it too
(`AsRunTest.AnInputThatHadStoppedIsNotGuessedToBeBackWhileNoSourceWatched`).
