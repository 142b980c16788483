# A channel that played failed its health check

**Found by** an independent check of billing and the API.

**Showed.** `/health?feed=channel` was 503, "no such feed", while viewers got that playlist.

**Cause.** Only feeds were looked up.

**Fix.** `channel` stands for the feed that it carries, with its own playlist. While it is silent it fails.

**Test.** `billing/playing-channel-is-unhealthy`, `ChannelHealth.GoesByTheFeedThatItCarriesAndByItsOwnPlaylist`.

**Cost.** None was seen.
