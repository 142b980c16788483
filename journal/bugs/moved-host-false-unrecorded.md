# A host that changed its site was owed the feed at both

**Found by** an independent check of the operator's tools.

**Showed.** Each site had the time that the host spent at the other as unrecorded.

**Cause.** The account read a claim's host and not its site.

**Fix.** A claim for another site ends the debt to this one, unless that is only the host's own name before it has heard that it may use its
site's.

**Test.** `AsRunTest.AHostIsOwedTheFeedAtOneSiteAtATime`.
