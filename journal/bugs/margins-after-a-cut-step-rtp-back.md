# A cut and the margins after it made RTP's count step back

**Found by.** `takeover` 5300024 in `sim`, when a change of the lease drew its packets afresh.

**How it showed.** Each edge's sequence moved by about -30,000.

**Cause.** A cold standby cut in 16,930 datagrams on, and its input then lost four times in half a second. Each loss left a margin of 4,450. Edges played nothing in between, so receivers saw the sum.

**Fix.** Cuts and margins within 2 s of each other add up to at most 30,000. Beyond that a loss moves the count only by what was lost.

**Test.** `Numbers.AreNotSharedWhenASourceGoesBackToMendTheOthersLoss`.
