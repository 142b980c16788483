# Upgrading a leader from 0.3.0 cuts sites to the other encoder

Found by an independent check of the mends to upgrades.

**Showed.** Three runs of three cut the site to the standby's encoder.

**Cause.** Only the old program can ask the standby to wait, and 0.3.0 does not.

**Not mended.** The script of this name is an expected failure.
