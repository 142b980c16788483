# An upgrade showed a playing site as dark

**Found by** an independent check of the record under load.

**Showed.** The decoder got every frame, while the wall said dark and then down, and `/health` gave 503.

**Cause.** The new process called itself starting while the old one played. Its reports vouched for time whose entries were still on their way, and its port answered before it had a snapshot.

**Fix.** It is live until the old process's last frame is due. It vouches for no time until the last process's entries have reached a source, or for 20 s. A first caller waits for the first snapshot.

**Test.** `PlayoutTest.AfterAnUpgradeItWaitsItsTurnAndWhatWasLostMeanwhileIsALoss`, and the script: red in none of 52 looks.

**Cost.** After a plain restart, the wall counts the outage a few seconds later.

**Open for a while.** The wall is mended. On a busy host `/health` still gave two 503s in each of two runs, as `starting` or `frozen`. We guess that the old process answers from its last snapshot, or the new one before it has a clock.

**Second fix.** Both guesses were right. The old process's last snapshot now stands for as long as it plays out. The new one is live, before it has a clock, for as long as the old one had frames in hand.

**Tests.** `Upgrade.LeavesAnEdgeLiveThroughout`, and `upgrade/upgrade-fails-health`, which asks hundreds of times a second. It had 122 `starting` and 619 `frozen` among 6,632 answers, and now has none among 6,773.
