# A shorter latency after a takeover darkened every site for good

**Found** by an independent check of sources, legs and slates. `tests/cases/sources/shorter-latency-after-takeover-dark.py` shows it.

**How it showed.** A standby that lagged by 0.7 s took over and kept the feed's times. After `latency 600ms` the site played none of the next 1,500 pictures.

**Cause.** The lag was held against the slack only at the takeover. Afterwards each frame was overdue when it came, and the line moves only while the other source answers.

**Fix.** The publisher holds it against the slack before it signs anything. If it no longer fits, the line moves to the source's own input at once, as it does at a takeover with such a lag.

**Test.** `Darkness.IsOnePauseAtMostWhenTheLatencyNoLongerCoversALag`.

**Cost.** Sites pause by the lag, less what the latency was shortened by. If the other source is not heard, the leader warns that the sides of a split may be apart.
