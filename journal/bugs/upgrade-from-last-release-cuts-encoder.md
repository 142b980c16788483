# Upgrading a leader from 0.3.0 cuts sites to the other encoder

Found by an independent check of the mends to upgrades.

**Showed.** Three runs of three cut the site to the standby's encoder.

**Cause.** Only the old program can ask the standby to wait, and 0.3.0 does not.

**Fix.** The new program leads at once if 0.3.0's last beacon had input on air, and its replayed input joins exactly onto the last frame. A standby then sees no silence. With any other input, it starts as after a restart.

**Test.** The script of this name, which needs 0.3.0's program. With a simulator that was patched to hand over no lead, 108 of 108 runs kept every promise: with one encoder or two, slow legs, far relays and a dropout.
That patch still passed the legs' shifts, which 0.3.0 does not.

**Left.** Nobody has told the standby to wait, so it still takes over if the new program needs over 260 ms to reach it or a relay. Only the old program could say so sooner.
