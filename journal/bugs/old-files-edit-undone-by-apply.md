# A site's edit of a 0.2.0 file was undone

**Found by** an independent check of upgrades. The limits had the case of an edge that does not answer in 3 s.

**Showed.** After `plan` and `apply`, the site was listed as in force, and its decoder got nothing.

**Cause.** Such a file has no checksum, so the edge cannot tell an edit. The desk could only while it had that file, and the edge answered.

**Fix.** When `plan` replaces such a file, the new one notes its checksum. An unforced part names it, and the edge keeps any other file that has no checksum. Parts from before name nothing, and are taken as they were.

**Tests.** `upgrade/old-files-edit-undone-by-apply`, `PlanFollowerTest.OnlyAForcedPartReplacesAnEdgesEditedFile`, `PlanTest.RemembersAFileThatBoreNoChecksum`.

**Cost.** An edge that still runs by an unedited 0.2.0 file is listed as `Own file`, and needs `--force` once, if the folder never had that file or 4bfc606f has replaced it.
