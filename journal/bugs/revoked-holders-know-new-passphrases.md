# revoked-holders-know-new-passphrases

**Found** by an independent check of the product's guards, on real processes. `removed-takers-passphrase-returns` has the same cause.

**How it showed.** An operator and a relay were revoked, and a taker was added afterwards. Each worked out its passphrase from old files, and got the feed. A name that was used again got its old passphrase back.

**Cause.** Every passphrase followed from the taker's name and the set's seal, which never changes.

**Fix.** Each taker gets a secret of its own as it is added, which the table of rights keeps for as long as the taker is listed. The running table outranks the folder's, so desks agree. A taker that 0.5.0 added keeps its passphrase. A plan that revokes somebody names the passphrases that they can know.

**Weighed.** One secret that is drawn again at each revocation would let a desk that is offline agree with the others more often. But it must notice every way of revoking, including by hand, and one that it missed would leave the hole open.

**Cost.** If another desk has added a taker, `plan` alone writes a page with another passphrase, until `apply` is run at that desk. A `grant` by the program of 0.5.0 drops the new secrets from the table.

`PlanTest.ATakersPassphraseFollowsFromNothingThatWasKnownBefore` and both scripts show it.
