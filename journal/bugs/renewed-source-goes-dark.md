# A source that the plan had renewed darkened every site when its old key ended

Found by an independent check of the operator's tools.

**Cause.** The plan now renews a key with the same secret, and a source opened a new epoch only for a new public key. So its epoch
kept the old certificate, which nodes refuse once it is expired or revoked.

**Fix.** It compares the certificates.

**Test.** `ControlsTest.ASourceThatIsRenewedWithItsOldSecretOutlastsItsOldCertificate`, which fails with the old comparison.
