# A site was charged frames that it had played, when one twin was cut off across a break

**Found by** the seeded test of the report against the decoders, in seed 821.

**Showed.** 107 frames missed, though its decoders lacked none.

**Cause.** The twin that was cut off learned of the numbers from both sides of the break at once, and dated them all after it. The report laid one host's frames over another's by number, but only
where their dates were within a second.

**Fix.** The edge dates the numbers on each side of the break ([frozen-source-counts-loss-twice](frozen-source-counts-loss-twice.md)). That is still a guess, and left one frame on the wrong side.
So within an epoch the report now matches a gap's numbers whatever their dates, which also mends records that were written before.

**Tests.** `AsRunTest.AFrameThatATwinPlayedIsNotMissedHoweverItsGapIsDated`, and the seed in `Record.IsTrueInTheWorldsWhereItOnceWasNot`.
