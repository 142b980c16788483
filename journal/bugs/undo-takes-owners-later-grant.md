# `--undo-since` took what the owner had stated since

**Found by** an independent check of the log of decisions.

**How it showed.** The owner mended a site as `oslo, twin`. The undoing left it as `twin`, and oslo went dark.

**Cause.** A later command shielded only the facts whose bytes it changed. By reading, the same held for grants, groups, trusted clocks, switches, ended controls and whole plans.

**Fix.** An entry lists what its author asked for, in an appended field that has no other effect. A plan or a rights file states the whole table.

**Tests.** The script of this name, and `Undoing`.

**Cost.** An entry that changes rights names its holders once more. Entries of earlier releases lack the list, and of rights shield only what they changed.
