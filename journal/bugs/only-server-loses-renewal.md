# An only server loses its renewed key with its disk

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** Under the package a node cannot write its key file. A set's only server lost its disk after the old key's end, and every site stayed dark.

**Cause.** A server that refuses an expired key sends the renewal. Edges refuse it too, but hold the source's part only inside their sealed copy of the log.

**Not fixed, and not tried.** `apply` already advises copying the new folder. The case of this name is an expected failure.
