# After an edge was killed, its SRT decoders stayed dark for 5 s

**Found** by an independent check of the clients: 5.1 s, while the same edge's UDP output was back in 0.3 s. `tests/cases/peers/srt-decoder-dark-after-edge-kill.py` shows it, also with `calling`.

**Cause.** The decoder keeps the dead connection until its timeout. [The next run's hang-up](srt-source-restart-dark.md) served only inputs, since it learns the peer's id from copies of
sent packets, and copies of a feed would fill the socket.

**Fix.** Outputs store their connections too, in the same file and format. A socket with receivers makes copies only until each one's id is known, and for 5 s at most.
The connection then stays on record while its `SrtSocket` lives. In the script the decoder is dark for 0.3 s.

**Tests.** `SrtPeersTest.AReceiverStaysOnRecordThoughOnlyItsFirstPacketsAreCopied` and `AReceiverThatHasLeftOrCalledAgainIsForgotten`. They use the new call, so they cannot be built without the fix.
Only the script covers the way from the writer to it.

**Cost.** A system call every 20 ms for each SRT output, and copies for about that long when a receiver connects. They take room from acknowledgements meanwhile.

**Left.** A call from a fixed local port is not stored. A node that calls still waits out its own 5 s when the listening encoder or decoder is killed, since that sends no hang-up.
