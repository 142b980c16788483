# revoked-holders-know-new-passphrases

**Found** by an independent check of the product's guards, on real processes. `removed-takers-passphrase-returns` has the same cause.

**How it showed.** An operator and a relay were revoked, and a taker was added afterwards. Each worked out its passphrase from old files, and got the feed. A name that was used again got its old passphrase back.

**Cause.** Every passphrase followed from the taker's name and the set's seal, which never changes.

**Fix.** Each taker gets a secret of its own as it is added, which the table of rights keeps for as long as the taker is listed. The running table outranks the folder's, so desks agree. A taker that 0.5.0 added keeps its passphrase. A plan that revokes somebody names the passphrases that they can know.

**Weighed.** One secret that is drawn again at each revocation would let a desk that is offline agree with the others more often. But it must notice every way of revoking, including by hand, and one that it missed would leave the hole open.

**Cost.** If another desk has added a taker, `plan` alone writes a page with another passphrase, until `apply` is run at that desk. It says so.

**What failed.** A second independent check found two holes. A `grant` by the program of 0.5.0 dropped the new secrets from the table, so the next `apply` changed a passphrase; the folder's secret now stands in. And a second desk gave a removed taker's secret back; a folder's table that has been in force no longer counts. Their scripts are in `tests/cases/hubs`.

`PlanTest.ATakersPassphraseFollowsFromNothingThatWasKnownBefore` and both scripts show it.
