# After a split, twins' RTP sequences stayed apart

- **Found by** the random worlds with `--input-dropouts` (`splits` 112): two edges were 1,453 apart for the remaining 26 s, so no receiver could merge them.
- **Cause.** An edge counts on by itself while the source's count is too low. When the source's correction fell a few short of the edge's count, the edge
  took the jump for a hole, and added its whole shift to it.
- **Fix.** A step of half the shift or more is a correction.
- **Test.** `RtpNumbering.ACorrectionThatFallsJustShortIsNotCountedTwice`.
- **Cost.** While an edge is shifted, a loss of that size leaves a smaller hole in its sequence.
- **Wrong guess.** That the new leader forgot the parting one's numbers. Keeping those changed nothing, and a trace showed that it took them within 40 ms.
- **Left.** No edge tells the source of a shift, so a few datagrams of it can last until the next gap.
