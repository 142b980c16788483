# An edge's own count took the late word of no input for missed frames

Found by `RealWall.AThinLinesCountKeepsUpWithItsDecoder`, on a machine that was stopped for up to 400 ms every 2 s or so.

**Showed.** A thin line's own wall, and a report from its own record alone, had 551 frames missed. The source's wall and report had 494, which was right.

**Cause.** The edge's last stall began with a short freeze, so it bore the cause `this host woke too late` until the word of no input came.
That word was dated 1.9 s after the last frame. A stall of that cause with no play after it was counted by its time, and without a source's
record all 1.9 s seemed to have had frames. The same mistake had been mended for `not received in time` alone.

**Fix.** Without a source's record, a freeze that ends in word of no input is counted by its numbers, as one that ends in play is. So is a cut
for which the edge logged any numbers. With a source's record nothing changes.

**Test.** `Account.AnEdgeThatHearsLateOfNoInputAfterAFreezeOrACutCountsAsTheSourceDoes` fails without it. The records of two failed runs now give
494 and 521 from either side, where the edge's gave 551 and 560.

**Cost.** If the source dies in such a stall and its successor never has input, the edge's record alone lacks the frames whose numbers it never heard.

**Left.** A stall for `no word from the source` is still counted by its time there, since a frozen source numbers nothing.
