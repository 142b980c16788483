# upgraded-only-source-loses-log

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A set whose only server is its source was planned with 0.3.0. Every host is upgraded, `plan` is run again, and its folders are
installed and reloaded. A match is extended. Then the source's machine is replaced by the recipe in docs/operations.md. The edges run all the time.
Right outcome: as docs/decisions.md says, the only keeper gets the log back from an edge, with a new node key too. So `apply` succeeds, and the
extension holds. With the argument `control`, the set is planned with the new program.

**Shown.** 2 of 2. The control, planned by the new program, passes. The last release fails too (`replaced-only-source-loses-log`): **the fix does not
reach a set that exists already**. The recipe's `apply` is refused, and the source lists the match's old end.

**Cause.** Only `Authority::admit` (credentials.cpp) adds `sources_secret`. `plan` keeps the released key ("No host's files change"). So
`Copies::sealed` goes on sealing with the node's own secret, which the recipe deletes. The secret follows from the admitting key, so `plan` could add
it to a key that it keeps.

**Fix.** An only server gets the sources' secret in two ways. `plan` adds it to the key that it keeps, and any command that names the admitting key
brings it, to be stored with the votes. The copies are then sealed again.

**Left.** Until one of those has happened, only the old key opens the copies. A key agreed between the old node key and the admitting key would need
no step, but the new machine would need it from whoever still had the old certificate. That was not built.

`Recovery.ACommandBringsTheSecretThatAReleasedKeyLacks` and `tests/cases/decisions/upgraded-only-source-loses-log.py` show it.
