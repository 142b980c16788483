# An edge that waited for its part dropped the former source's frames

**Found** by an independent check, whose report follows. `tests/cases/sources/held-edge-drops-earlier-epoch.py` shows it.

New with 9e1fe2e: an edge that starts within one latency of a takeover throws away the former source's frames that arrive while it waits for its part, and never gets them again; with servers of the last release it was dark for 6.9 s.

**Promise.** Back within 2 s of a restart, and owing every frame from then. It undoes part of what 62402f3 mends. A loss after those 2 s needs a latency above the default.

**How it shows.** Latency 8 s, an applied plan, loopback. The leader is stopped, and 1 s later the edges start again. The loss grows with the wait:

- With empty disks, 18 of 24 starts lose the old source's last 4 to 6 frames, about 7 s after the start ("the source restarted or changed").
- With empty disks on far, lossy paths, 6 runs of 14 to 37 frames were lost in 40 starts, just after the first 2.3 s (one run; none with no takeover, and none in the last release).
- With disks kept and servers of the last release, which do not answer the question, 4 of 4 edges are dark for 6.9 s and lack 148 owed frames ("not received in time"). With no takeover they play after 1.8 s and lack none.

**Cause** (by reading). `Playouts::set_held` passes on only the held frames with `frame->epoch == feed_.beacon().epoch`, in case another epoch's source was revoked. The others are verified already, so nothing asks for them again. It should keep those of any epoch that is still in `feed_.streams()`.

**How often.** The script fails 2 of 2 (18 and 13 of 24 starts). The control, with disks kept and new servers, loses nothing in 24 starts. Nor does the last release, but for one frame to a late waking.

**Fix.** `Playouts::set_held` passes on a held frame of an earlier epoch if the feed still has that epoch, and neither its source nor the signer of its spares is revoked or expired. Being in `feed_.streams()` is not enough, since a revoked source's stream stays there. The present epoch is treated as before.

**Test.** `HeldThroughATakeover` in src/core/feed/playouts_test.cpp. One test fails without the fix, and the other two fail with a fix that ignores revocation. In one run each, the case lost frames after 4 of 24 starts before and none after. With disks kept and servers of the last release, it lost 136 to 141 frames after each of 24 starts before, and none after. The far, lossy paths were not tried again.

**Cost.** None was measured.

**Left.** An edge that is held while either source of the earlier epoch is revoked drops that epoch's held frames, at most one latency's worth, though an edge that is playing already plays them out.
