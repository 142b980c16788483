# sources-dates-make-channels-rtp-leap

**Found** by an independent check of what clients send and get back, on real processes of `4bfc606f`.

**How it showed.** Two feeds come from two stadiums, whose sources' dates are 60 ms apart. A site with two hosts is switched to and fro. Nothing
fails, and both hosts have every frame. At each cut to the feed whose date is ahead, RTP numbers leap right at the keyframe. Right outcome: RTP
sequence numbers run on through a cut. Only the stamps may show the dates' difference. `control` gives both sources the same date.

**Seen.** 3 of 3 runs. At every cut to the feed whose date is ahead, twins' RTP numbers leap by 30,000, 30,000 and about 5,500, beginning at the
keyframe. Cuts the other way leave a hole of 4 frames. The twins stay alike. Control: no leap. With 20 ms there was no leap either (one run).

**Cause (by reading).** `Switcher::judge_end` (src/core/egress/switcher.cpp) compares the feeds by `due_date`, but frames leave by their own feeds'
clocks. The keyframe leaves before the old feed's last frames by date, so `has_given_last_of` is false, and `ChannelNumbering::begin_turn` treats it
as a missed cut.

**Not yet mended.** `tests/cases/record/sources-dates-make-channels-rtp-leap.py` shows it.
