# A paused relay put an abandoned rights file in force

**Found by** an independent check of the log of decisions.

**How it showed.** `rights --force` at a paused relay timed out. A withdrawal elsewhere said `Done`. The relay woke, and undid it.

**Cause.** That of [killed-command-overrides-later-one](killed-command-overrides-later-one.md). The request waited in the socket, so no time limit covered it.

**Fix.** Beside a node, the same. No server can tell whether a visitor still waits, so by address the command now signs the entry itself, for one head.

**Tests.** The script of this name.

**Cost.** By address the command first reads the log, and `history` names its key where it named the server.
