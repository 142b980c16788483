# A slower leg repeated pictures after a restart that the faster one missed

**Found** in 3 of 300 simulated restarts, as what was left of [slow-leg-repeats-after-restart](slow-leg-repeats-after-restart.md).

**How it showed.** The faster leg is out while the encoder restarts. The slower one later brings pictures that never aired, passes for not behind, takes over, and plays its whole lag again.

**Cause.** The trail knew a restart only by stamps that go back. It missed one whose stamps had overtaken the old ones, just fitted them, or leapt far ahead.
It knew nothing of the old run's end, which the faster leg may have missed too. And of two outages in a row, it took the second for the stream's usual step.

**Fix.** The encoder may have restarted wherever a leg's stamps fail to keep time by over 500 ms (`Kinship::broke_at`). At such a seam a known copy is behind with any of the new run's opening, and with as much of the
old run as the silence has room for. For 10 s after it, two copies are not parted. A step like the one before it is a habit only for legs that are no known copy.

**Tests.** The five of `MissedRestart`, and `TwoLegs.TheSlowerRepeatsNothingOfTheSecondOfTwoOutagesInARow`. Each fails without the fix.

**Simulated,** with two generators that were not kept. Of 2,000 restarts in an outage of the faster leg (lags to 8.1 s, either order, RTP or raw, a slate or none, a leg's death), 182 repeated pictures before and none after. None plays over one picture fewer.
Of 3,000 runs with random outages and stalls on both legs, 5 repeated before and 1 after.

**Cost.** In those 3,000, nothing with an unbroken stream or two encoders. With a pause or a restart, 3 of 1,197 runs show the slate for up to 2.2 s longer, and 4 play more.
If one leg alone changes to another encoder whose stamps are near its own, it passes for a copy for 10 s more, which used to need lower stamps. Of 615 such runs 96 play fewer pictures, by up to 374, and 23 more: 1% fewer in all.

**What failed.** Holding back any copy whose stamps fell in the old run's end kept a faster leg waiting when it returned in the new run, in 10 of the 2,000. It now takes a leg whose own stamps have run on.

**Left.** The one run: the faster leg changes to another encoder with the same stamps, and the other, 7 s behind, takes over. It repeats 131 pictures, as before. It is not traced, nor shown on the real programs.
