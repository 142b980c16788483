# A refused plan revoked a site

**Found by** an independent check under stress.

**Showed.** A plan that left a site out was stopped, and the first plan was applied again. The site went dark, and needed a new key.

**Cause.** `apply` stored its revocations and deleted the host's key before it proposed anything.

**Fix.** Before the entry, it writes only new and renewed keys. Revocations, and the files of the names that they cover, wait for `Done`. That also mends a removed operator, a new role and a new `public_key`.
To write nothing at all was considered, but a killed command could then leave a source with a certificate that no folder knows of.

**Tests.** `stress/refused-apply-revokes-site`, `PlanTest.APlanThatIsRefusedRevokesNobody`.
