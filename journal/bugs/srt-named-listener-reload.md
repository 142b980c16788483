# A reload of an SRT listener on one address was dark for 5 s

- **Found by** an independent check of the fix in `srt-listener-reload.md`, which had caused it: 141 to 172 frames missing, against 12 before.
- **Cause.** The new listener bound a socket of ours, to share the port. The old one had been bound by libsrt, which does not share.
- **Fix.** Every listener binds a socket of ours.
- **Test.** `Reload.AnSrtListenerNeverFindsItsPortTakenByItsFormerSelf` now goes between one address and all, both ways.
