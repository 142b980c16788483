# After a source that calls its SRT encoder is killed, every site is dark for 5 s (open)

**Found** by an independent check of the fix for [srt-source-restart-dark](srt-source-restart-dark.md): 5.3 s in three kills of three, as before that fix. `cases/srt-calling-source-restart-dark.py` shows it.

**Cause.** The encoder serves one caller, and keeps the dead one until its timeout. Only a listener's connections are stored.

**No fix has been tried.** The same way should serve: a caller would need a socket of ours for `SrtPeers`, and its next run would have to bind the old port to hang up from it.
