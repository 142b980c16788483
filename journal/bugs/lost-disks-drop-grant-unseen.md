# `apply --check` passed a set that had lost a grant

Found by an independent check of suspected bugs.

**Showed.** All servers lost their disks, a granted site went dark, and the check said that the set matched.

**Cause.** An edge with a later log than the servers counted as in force.

**Fix.** The check fails and names those edges, and `apply` says so too. It does not stop `apply`, which is the way back and which no other company's edge may block. The grant is still lost, and the wall has no alarm for it.

**Test.** `suspects/lost-disks-drop-grant-unseen`.
