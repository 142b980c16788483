# A kept undoing was taken to have an issuer, and a new control could be dated before it

- **Found by** an independent reading of [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md), which caused both. Neither was shown on the programs.
- **How it showed.** The admitting key undid a control, an operator gave another, and was revoked. With the library's assertions on, the source aborted.
  Apart from that, a control that was given at a relay with a slow date, while no source ran, was undone by the next source.
- **Cause.** The source bounded an undoing's date by the end of its issuer's key, and the admitting key is no issuer. A new control was dated after those in the set, but not after the kept undoings.
- **Fix.** The admitting key's date needs no such bound. A new control is dated after the kept undoings too.
- **Tests.** `UndoneControl.AlsoIfTheAdmittingKeyUndidItAndARevokedOperatorHadGivenAnotherSince`, which needs the sanitized build's assertions to fail, and `MayBeGivenAgainAtARelayWhoseDateIsSlow`.
- **Cost.** None.
