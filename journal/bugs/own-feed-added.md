# A feed named like the set, added by a reload, never played

- **Found by** an independent check of the operator's tools (`own-feed-added`, `own-feed-standby`): 0 bytes, and no takeover by a standby
  that had been added so.
- **Cause.** A source proves that feed by its link's own certificate, which was looked at only when the link came up. A reload changes the
  key while the link stays up.
- **Fix.** The certificate counts whenever the source is heard.
- **Test.** `AddedFeed.PlaysAndHasItsStandbyEvenIfItIsNamedLikeTheSet`.
