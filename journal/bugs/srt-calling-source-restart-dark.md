# After a source that calls its SRT encoder is killed, every site is dark for 5 s

**Found** by an independent check of the fix for [srt-source-restart-dark](srt-source-restart-dark.md): 5.3 s in three kills of three, as before that fix. `tests/cases/peers/srt-calling-source-restart-dark.py` shows it.

**Cause.** The encoder serves one caller, and keeps the dead one until its timeout. Only a listener's connections are stored.

**Proposed.** The same way should serve: a caller would need a socket of ours for `SrtPeers`, and its next run would have to bind the old port to hang up from it.

**Fix.** It did serve. An input's call goes by a socket of ours and is stored like a listener's connection, in the same format. The next run binds the old port for a moment and sends the shutdown from there.

**A wrong guess.** It first hung up once, just before calling, and the edge was still dark for 3.3 s: by reading, the first call begins before the state folder has been read. It now looks all through the call.

**Test.** `SrtPeersTest.ACallersNextRunHangsUpFromItsOldPortOnce` fails without the fix. Only the script covers the way from the reader to it, and has 0.4 s of dark, from 5.3.

**Cost.** As for a listener: a system call for each acknowledgement.

**Left.** A call from a fixed local port, with no `interface`, is not stored, since libsrt shares that port among callers and owns its socket.
