# In a half-upgraded set, `slate off` darkened the sites until the next keyframe

**Found** by an independent check of [the change that moved the slate to the leader](../slate-at-the-leader.md), which had caused it. It was never released. The script `new-standby-unseats-old-slate.py` shows it.

**How it showed.** With groups of 4 s they were dark for 3.6 s.

**Cause.** An older leader's beacons do not say why its slate is up. The new standby took it for a failure, took the lead, and raised no slate of its own.

**Fix.** After a command it leaves such a leader 11 s, as the older release did. A takeover raises the slate if the feed's frames are a slate's, whatever the beacon says.

**Test.** The script alone, since it takes the older program.
