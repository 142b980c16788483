# A site whose key was ever rotated counted as revoked while it was down

**Found by** an independent check of the operator's tools.

**Showed.** After a restart of the source it had no alarm, no `lockstep_site_up` and no unrecorded time.

**Cause.** A host that the source knows only from the plan has no key's date, and that was taken as older than the revocation.

**Fix.** A planned host is expected unless its last known key is revoked and no plan has listed it since.

**Test.** `ControlsTest.APlannedHostIsExpectedBackIfItMayHaveANewerKeyThanWasRevoked`.

**Cost.** A host that is revoked by hand and left in the plan shows as down after the next plan, or the source's next start. The source cannot tell
that from a renewal.

The same rule mends `tests/cases/account/replaced-host-outage-is-excused.py`, where a dead host had last been heard with the key that its replacement revokes.
