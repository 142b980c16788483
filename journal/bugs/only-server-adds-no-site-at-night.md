# only-server-adds-no-site-at-night

**Found** by an independent check of the operator's tools, on real processes.

**How it showed.** A set's only server is its source. Its two edges are switched off between match days. The owner adds a site as docs/operations.md
says: list it, apply, and start it with hosts/NAME. `apply` says that its outcome is unknown, also when it is repeated, and writes no node file,
though the plan is in force. Right outcome: the new site's folder is written, so that it can be started, as under 0.3.0. It could then hold the second
copy. With the argument `control`, the edges run.

**Cause.** An only server now confirms nothing until an edge has it, and `apply` wrote the hosts' folders only after `Done`. 0.3.0 passes, so this was
a regression.

**Fix.** `apply` writes the folders as soon as a server has the entry, and then says that the outcome is unknown. That server obeys the plan and
spreads its revocations already, so the folder must follow it.

`tests/cases/decisions/only-server-adds-no-site-at-night.py` shows it.
