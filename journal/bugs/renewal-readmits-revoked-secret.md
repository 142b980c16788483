# A routine renewal certified a revoked secret again

**Found by** an independent check of plans and keys.

**Showed.** A host had made its own secret, and was revoked by hand. With under 60 days left, `apply` said that it could not play, and gave that secret a new certificate, with which it played.

**Cause.** A renewal draws another secret for a revoked key. It cannot for a `public_key`, and signed the same one with a later date.

**Fix.** Such a host keeps its revoked certificate until the plan gives it another `public_key`, even if its key file is deleted.

**Tests.** `PlanTest.NoRenewalCertifiesARevokedSecretAgain`, and `plans/renewal-readmits-revoked-secret.py`.

**Cost.** A site that was revoked by mistake must make a new secret.

**A check of the fix** found a second way. After a rotation by hand, a plan that still named the stolen `public_key` revoked the good key and certified the stolen one. It is now refused
(`PlanTest.NorDoesAPlanThatStillNamesItReplaceItsSuccessor`).
