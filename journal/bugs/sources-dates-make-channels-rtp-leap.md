# Feeds whose dates differed made twins' RTP numbers leap

**Found by** an independent check of what receivers get.

**Showed.** With dates 60 ms apart, they leapt at every cut to the feed that was ahead.

**Cause.** Its keyframe left before the old feed's last frames by date, so each twin thought that it had missed those.

**Fix.** Twins agree on the difference beforehand. [Twins that compare](../twins-compare.md), which has the cost.

**Tests.** `record/sources-dates-make-channels-rtp-leap`, `ChannelTwins.NumbersRunOnBetweenFeedsWhoseDatesDiffer`.

**Left.** A cut the other way has a pause as long as the difference.
