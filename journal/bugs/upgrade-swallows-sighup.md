# An upgrade swallowed SIGHUP

Found by an independent check of upgrades.

**Showed.** An output that was taken out played on, and the log said nothing.

**Cause.** The old process threw the signal away while it waited for the trial to end.

**Fix.** It passes the signal on.

**Tests.** The script of this name.

**Cost.** None. The first version [stopped edges with a slow output](upgrade-with-slow-output-stops-edge.md).
