# `/live.m3u8` depends on the order of reloads and restarts

**Found** by two independent checks, as `last-feed-not-default` and `short-url-after-restart`.

**Cause.** A feed learned that it was the default only when it opened.

**Fix.** The server is told the default at every load, from the file alone. Streams that are open go on.

**Test.** `ViewerServerTest.TheDefaultFeedChangesWithoutClosingAStream`; both scripts pass.

**Cost.** The short URL now turns into a 404 at the reload that adds a second feed, and not at the next restart. Making the first feed the default was rejected: a new feed could then take over viewers of another.
