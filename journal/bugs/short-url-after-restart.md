# `/live.m3u8` turns 404 at the first restart after a feed is added

**Found** by an independent check that followed the manual as a new user would. It has the cause, the fix and the test of [last-feed-not-default](last-feed-not-default.md).
