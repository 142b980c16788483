# old-rights-file-opens-no-feed

**Found** by an independent check of upgrades, on real processes.

**How it showed.** An owner keeps the admitting key off the network, and changes rights in a file, as 0.2.0's pages describe. The set is upgraded and
its plan applied, which encrypts feed b in Oslo's settings. The owner then grants b to Oslo in that file, and hands it over with `lockstep rights`,
adding --force when asked to. It says Done, and `controls` lists the grant. But the file has no secret for sealed feeds, and takes the set's away, so
Oslo stays dark. Right outcome: once the grant is in force, Oslo's decoder gets b. With the argument `control`, the set and the file are made by this
release.

**Cause.** A rights file replaced the whole table, and with it the secret for sealed feeds.

**Fix.** A file that has no secret leaves the set its own. Stored entries replay as they did, since the rule goes by the entry's `keeps_past`, which
is set once all servers are upgraded.

`SealedFeeds.TheSecretComesWithARefusedFileAndOutlastsOneThatHasNone` and `tests/cases/upgrade/old-rights-file-opens-no-feed.py` show it.
