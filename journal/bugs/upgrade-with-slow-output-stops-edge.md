# An upgrade with one slow output stopped the edge

Found by an independent check of the mends to upgrades.

**Showed.** With a slow pipe reader or a hung recording, both processes exited with status 0. The mend that passes SIGHUP on had caused it.

**Cause.** A callback's result changed from a flag to an optional signal. A second caller still returned false, which read as signal 0, and
so as an order to stop.

**Fix.** That caller passes the signals on too.

**Tests.** The script of this name.

**Cost.** None.
