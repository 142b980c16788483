# systemd killed an upgraded node at its next stop

Found by an independent reading of systemd's source.

**Showed.** Under `packaging/test/boot`, a relay that had been upgraded never logged its stop, and systemd called that a success.

**Cause.** systemd does not wait for a main process that was not its child when it was named.

**Fix.** The unit's `ExecStop` signals the node and waits for it. The same reading found two more faults of the package. It now restarts a running API, which went on with the old program, and keeps `needrestart` from restarting the node.

**Tests.** `packaging/test/boot` fails without the `ExecStop` and passes with it, and also checks the API's restart. CI does not run it. The rule for `needrestart` has not been tried.

**Cost.** Calls to the API fail for a moment when the package is installed. A new unit's limits still wait for a restart, as the manual now says, since only systemd can set them.
