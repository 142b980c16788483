# The seventeenth of many short rights was owed to nobody

**Found by** an independent check of sizes.

**Cause.** An entry has room for 24 periods, and was renewed only each hour.

**Fix.** A full entry is renewed when half of its periods have begun.

**Test.** The script, which now has 14.55 s of the site's 15 s outage.
