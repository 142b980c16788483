# rist-input-airs-other-virtual-port

**Found** by an independent check of connectors, on real processes.

**How it showed.** One RIST tunnel carried two matches, and the input named the first one's `virt-dst-port`. After that encoder had dropped out for half a second, every site played the other match.

**Cause.** The option was used only for sending.

**Fix.** An input that names the port passes over all others, and says so if nothing else comes.

**Cost.** An input that names a port which its sender does not use now gets nothing.

`tests/cases/connectors/rist-input-airs-other-virtual-port.py` shows it.
