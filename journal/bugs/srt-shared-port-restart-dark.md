# Killed SRT callers that share a port wait 5 s

**Found** by an independent check, whose report follows. `tests/cases/peers/srt-shared-port-restart-dark.py` shows it.

SRT callers that share one fixed `localport` still leave their decoders dark for 5 s after a kill, about half of them each time, though the manual and the known issues no longer say so.

**Promise.** docs/inputs-outputs.md since d091cb6: an edge that was killed tells its SRT receivers that the old connection has ended, unless it has lost its state folder. Back within 2 s.

**How it shows.** An edge calls three listening decoders with `localport=5555`, and is killed three times. 4 of 9 returns take 5.1 s, the rest 0.4 s. With a port for each, all 9 take 0.4 s.

**Cause** (by reading). Each caller has its own `SrtPeers` on a duplicate of the one socket. They share its queue of copies, and `read_copy` throws away those for another peer. One caller's `make_copies(false)` also turns the copies off for all.
The journal's "Cost" mentions this, but no case or known issue does.

**How often.** See above. The change did not bring it in: it is what the fix left.

**No fix has been tried.** The callers of a port would need one record between them, which reads the copies for all and keeps them on while any caller wants them.
The callers run on different threads, and one that keeps calling in vain would keep the copies on for the others' feeds, where they take room from what the socket receives.
That could cost frames in plain use, to mend a wait after a kill.

**Mended.** The calls of a port share one `SrtPeers`. Only a call that has been answered asks for copies, and only until its peer's id is known,
so one that calls in vain does not keep them on. All 9 returns take 0.4 s.
