# The time in which a site took a feed by name had wrong ends

**Found by** an independent check of statements, with a script in `billing` for each row. In each, one host has the feed's decoder, and its twin's channel shows another feed.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `removed-output-is-billed-as-missed` | Up to 19 frames missed, with no fault | The first gap after the output's removal began just before the last tick that saw it, so all of that entry said `by name` | An output that is closing is no decoder, and its closing ends the time |
| `twins-outage-at-kick-off-is-standby` | 11.2 s dark were standby | The time began at the first entry that said `by name` | For an edge that comes more than 5 s into its right, it begins with the right |
| `pipes-outage-is-standby` | 8.9 s dark were standby | Only outputs that can lose a late frame counted | Any output counts that is not the channel's, and so do viewers while they watch |

The first guess for the first row was that the time ran on until the host was excused. The record showed one gap entry with the wrong mark instead.

**Left.** Nothing shows that a site wanted a feed by name if that host is away for the whole right, or if a taker's hub is away from before its first call.

**Test.** `AFeedIsTakenByNameByAnyKindOfOutputUntilThatIsRemoved`, `AnEdgeThatComesLateHadItsDecoderFromTheStart`, and the scripts.
