# Two tests of viewers raced the server's threads

Found by running the tests under the sanitizers on a busy machine. The faults were the tests'; both causes come from reading.

- `SiteChannel.ItsPlaylistEndsWithItsMatchAndBeginsAgainWithTheNext` failed 28 runs of 60. It leaps over 40 s of the channel's time in no real time, so the server's thread could still hold the ended playlist.
  The 503 came within 0.3 s, and the test now waits for it. We first blamed the rule that serves an ended playlist until the next match begins, but going past that moment changed nothing.
- `ViewerServerTest.AnEdgeThatReturnsFromACutKeepsItsShortPlaylistOnlyFromAProxy` failed 1 of 60. It asked a second thread before that had the new playlist. It now waits for the 503.
