# Link keys outlasted their five minutes

Found by an independent check of the operator's tools, as a lead.

**Showed.** An edge played for 400 s while its servers refused its handshakes.

**Cause.** A session ended only when a newer one replaced it. The edge played by its earlier key, which was still good, so no
expired key got a feed.

**Fix.** A session ends at 298 s whatever happens. Renewals begin by 260 s, not 280, so that no outage ends a link sooner than its
silence would.

**Test.** `LinksTest.KeysThatCannotBeRenewedEndWithinFiveMinutes`.
