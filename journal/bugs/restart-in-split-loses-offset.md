# A standby that restarted in a split put its side out of step

- **Found by** the random worlds with `--input-dropouts --input-lag --recurring-content --new-routes`: `splits` 5000018 (119 ms), 5000034 (66 ms) and 5100086 (64 ms).
- **Cause.** A standby keeps the leader's times by an offset to its own, which it measures by the leader's frames. After a restart it had none of those, and went by its own input.
- **Fix.** Its last beacon has the newest picture's time twice: as signed, and in its numbers as it came. The difference is the offset. It takes that up again if its input's time stamps fit better with it than without,
  so a restart onto a faster input does not make the feed early. Nothing changes on the wire or on disk. The three worlds are now within 1.5 ms.
- **Tests.** `NearlyLevel.AStandbyThatRestartsInASplitKeepsTheOtherSidesTimes` fails without the fix. `ALittleBehind.AStandbyMakesUpForNoLagThatEndedWithItsRestart` holds the other side.
- **Cost.** A restart no longer clears an offset of up to 200 ms.
- **Left.** A standby that restarts before it has led, and is parted before it has measured again, has no such beacon (5100015, 23 ms). Nor does one whose beacon's numbers are of another frame than its newest signed one.
