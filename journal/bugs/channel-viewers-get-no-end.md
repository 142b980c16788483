# A channel's playlist did not end with its match

**Found by** an independent check of a match day.

**Showed.** It lacked the last 45 pictures, players waited on, and it was still served 43 s later.

**Cause.** A feed's playlist ends when its node closes. Nothing closed the channel's.

**Fix.** Both now go through `ViewedFeed`. The channel's ends by its schedule, [6 s](prompt-switch-ends-channels-players.md) after the last frame was due, unless a turn follows within 30 s. A withdrawal closes it at once.

**Tests.** `matchday/channel-viewers-get-no-end`, `SiteChannel.ItsPlaylistEndsWithItsMatchAndBeginsAgainWithTheNext`, `SiteChannel.AWithdrawalShutsItsViewersOutAtOnce`.

**Cost.** A player that used to wait through a long pause must open the channel again.
