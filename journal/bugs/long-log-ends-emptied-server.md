# A long log ended a server with an empty disk, and slowed every start

Found by a review of the design, and shown by an independent check of rights.

**Showed.** After sixty sales by a rights file, in a plan of 200 sites, a source with an empty disk exited as `stuck` every 3 s, and every site stayed dark. With a sound disk, its restart cost 3.7 to 4.6 s in place of 0.4.

**Cause.** A server checked and worked out all entries that it lacked in one turn of the feeds, and all that it had stored at each start.

**Fix.** Entries are checked aside, and the stored log holds what each one came to: see [the decision](../work-aside.md). A restart now costs 0.3 s.

**Test.** `WorkAside.*`, the random operators and keepers with servers that work slowly, `rights/long-log-keeps-emptied-source-down` and `rights/long-log-keeps-restarted-source-dark`.
