# A supervisor ended the new process with the old

Found by an independent reading of the code.

**Showed.** In a namespace of processes with a wrapper as its first, 0.3.0 reported success and the site went dark. By reading, a unit without `NotifyAccess` does the same.

**Cause.** Only process 1 refused an upgrade, and nothing checked that systemd would hear of the new process.

**Fix.** The new program refuses, before anything has changed, if the old one's ancestors up to the container's or the unit's first process run nothing else. So it also protects a node of 0.3.0.

**Tests.** `Supervision`, and the script of this name.

**Cost.** Those nodes cannot be upgraded on air. Keeping the old process as a go-between would allow it, but could not help a node of 0.3.0. A wrapper that has other children is not recognised.
