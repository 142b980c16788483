# A host that refused the owner's plan went on feeding a revoked operator

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**Showed.** 12 s after the revocation, and after a restart, the thief's decoder got the feed and the site's got nothing.

**Cause.** A refusal keeps the last settings. It also noted the refused part's signer as theirs, so they no longer fell with the revoked key.

**Fix.** If the settings' signer is revoked, a refusal puts the admitting key's last settings in their place, and reloads.

**Test.** `plans/refusal-keeps-revoked-operators-output`, also with `revoke`. It is a steady case.

**Cost.** None.
