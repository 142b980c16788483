# systemd killed an upgraded node at its next stop

Found by an independent reading of systemd's source.

**Showed.** Under `packaging/test/boot`, a relay that had been upgraded never logged its stop, and systemd called that a success.

**Cause.** systemd does not wait for a main process that was not its child when it was named.

**Fix.** The unit's `ExecStop` signals the node and waits for it. The same reading found two more faults of the package. It now restarts a running API, which went on with the old program, and keeps `needrestart` from restarting the node.

**Tests.** `packaging/test/boot` fails without the `ExecStop` and passes with it, and also checks the API's restart. CI does not run it. The rule for `needrestart` has not been tried.

**Cost.** Calls to the API fail for a moment when the package is installed. A new unit's limits still wait for a restart, as the manual now says, since only systemd can set them.

**Later.** We evaluated the configuration of Debian 12's needrestart 3.6 with our rule. It picks `lockstep.service` without the rule, and passes over it with it. No update was run under systemd.
A unit's new limits and sandbox still wait for a restart. A child cannot shed its parent's filters or mounts, so no handover to a child can mend that.
