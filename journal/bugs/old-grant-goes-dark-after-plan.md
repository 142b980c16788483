# old-grant-goes-dark-after-plan

**Found** by an independent check of upgrades, on real processes.

**How it showed.** A planned set runs 0.2.0, and Oslo is given feed b by `lockstep grant`. The set is upgraded as the changelog says, and Oslo still
plays b. Step 5 then runs `lockstep plan`, and the hosts that it names get their folders and are reloaded. The servers say that they keep the rights
in force, and `controls` lists the grant. But Oslo's new file has b encrypted, and the secret that opens it was in the rights file that the servers
did not take. So Oslo is dark, and a second `grant` says Done and changes nothing. Right outcome: while the grant is in force, Oslo's decoder gets b.
With the argument `control`, `plan` is not run again.

**Cause.** The secret for sealed feeds travelled only in the table of rights, which the servers refused in order to keep the grant.

**Fix.** The secret belongs to the set. A server whose file has one gives it to a log that has none, in an entry of its own, whatever becomes of the
rights beside it. That also heals a set that is dark already.

**Cost.** 0.3.0 cannot read that entry, so it waits until no server is of that release.

**Not chosen.** `plan` could seal nothing for a set from 0.2.0 until an `apply` had brought the secret. A set that is run by reloads alone would then
never hide a feed.

`SealedFeeds.TheSecretComesWithARefusedFileAndOutlastsOneThatHasNone` and `tests/cases/upgrade/old-grant-goes-dark-after-plan.py` show it.
