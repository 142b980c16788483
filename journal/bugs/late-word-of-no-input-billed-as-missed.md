# An edge's own count took the late word of no input for missed frames

Found by `RealWall.AThinLinesCountKeepsUpWithItsDecoder`, on a machine that was stopped for up to 400 ms every 2 s or so.

**Showed.** A thin line's own wall, and a report from its own record alone, had 551 frames missed. The source's wall and report had 494, which was right.

**Cause.** The edge's last stall began with a short freeze, so it bore the cause `this host woke too late` until the word of no input came.
That word was dated 1.9 s after the last frame. A stall of that cause with no play after it was counted by its time, and without a source's
record all 1.9 s seemed to have had frames. The same mistake had been mended for `not received in time` alone.

**Fix.** Without a source's record, a freeze that ends in word of no input is counted by its numbers, as one that ends in play is. So is a cut
for which the edge logged any numbers. At first we left the count with a source's record alone. Further runs showed that it was wrong too: a source that
is held up dates the end of its input late (19 frames for 15, 62 for 58), and a freeze in the pause itself was counted by its time (200 for 198, and 209 for 158 on
a wall). So the numbers now stand unless a source's record shows over half a second more, and a freeze after word of no input leaves that word in force.

**Test.** `Account.AnEdgeThatHearsLateOfNoInputAfterAFreezeOrACutCountsAsTheSourceDoes` fails without it, and the two `Account.AFreeze...` tests have the later cases. The records of two failed runs now give
494 and 521 from either side, where the edge's gave 551 and 560.

**Cost.** If the source dies in such a stall and its successor never has input, the edge's record alone lacks the frames whose numbers it never heard.
A report may lack up to half a second of them.

**Left.** A stall for `no word from the source` is still counted by its time there, since a frozen source numbers nothing.
One run gave 631 for 552 so. An edge's own wall also counts a last stall by its time until the pause's first entry is told (580 for 534).
The first is `Account.DISABLED_AnEdgeThatBrieflyHeardNoSourceCountsByItsNumbersToo`. With all of this mended, 4 of 12 runs of the two tests still failed under
the same stops, on a machine that was also overloaded. Once both walls had 644 where both records gave 639, for a cause that we did not find.
