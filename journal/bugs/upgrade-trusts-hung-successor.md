# An upgrade trusted a program that had hung

Found by an independent check of upgrades.

**Showed.** The command reported success, and the site stayed dark.

**Cause.** The trial watched only for an exit.

**Fix.** The old process asks again and again, and the new one's main loop answers. After 3 s with no answer the old version is started
again.

**Tests.** The script of this name.

**Cost.** A new program that is held up for 3 s in its trial is given up. The first version [broke going
back](upgrade-to-last-release-costs-frames.md).
