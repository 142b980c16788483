# A switch just after a match found the channel's players gone

**Found by** an independent check of unreleased mends, which had caused it.

**Showed.** The switch was given 4 s after the match, and ffmpeg had stopped.

**Cause.** The playlist ended 500 ms after the last frame, unless a turn was booked.

**Fix.** It ends 6 s after, which is about as far as players are behind.

**Test.** `matchday/prompt-switch-ends-channels-players`, `SiteChannel.ItsPlaylistEndsWithItsMatchAndBeginsAgainWithTheNext`.

**Left.** A later switch still finds them gone. To wait 30 s would keep the match's last segment from them for as long.
