# token-test-needs-time-to-pass

**Found** by CI, which was red on an unchanged release.

**How it showed.** `ViewerAccessTest.AProxyMayNotRememberATokenPastItsEnd` got `max-age=9` for a token with nine seconds left, and demands at most 8.

**Cause.** The test was wrong. It took for granted that time passes between two calls, and a lane's clock stands still while one of its processors is away. Nine was then the right answer.

**Fix.** The test sleeps for a millisecond of that clock first. Its limit is unchanged.

**Weighed.** A lane's clock that rises at each reading would end the whole kind. But each process would run ahead by its own amount during a stop, and a packet could then arrive before it was sent.
