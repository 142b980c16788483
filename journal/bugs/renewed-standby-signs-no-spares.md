# A standby that was renewed with its old secret signed no more spares

- **Found by** reading: the leader compares certificates, and the follower compared keys.
- **Cause.** Its stream of spares went on under the old certificate, and was void once that was revoked or had expired.
- **Fix.** It opens a new stream for a new certificate.
- **Test.** `Spares.AFollowerThatIsRenewedWithItsOldSecretSignsThemUnderItsNewCertificate`.
- **Cost.** None.
