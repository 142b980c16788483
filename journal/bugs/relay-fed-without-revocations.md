# A relay was fed without the revocations after 100 fruitless answers

Found by reading the project's own journal.

**Cause.** That was the way out for two full sets that could never agree. Such a relay then fed revoked edges.

**Fix.** Full sets [now agree](revocation-past-the-limit.md), so the way out is gone.

**Test.** `ControlsTest.ARelayIsFedOnlyOnceItHasEveryRevocation` replaces the test that demanded the hole.

**Cost.** A relay that no record can reach gets no feed.
