# After the only source was killed, its SRT encoder stayed away for 5 s

**Found** by an independent check of the clients. Every site was dark for 5.3 s, however soon the source was back. `tests/cases/peers/srt-source-restart-dark.py` shows it.

**Cause.** The encoder's libsrt keeps a connection until it has heard nothing for `peeridletimeo`, and the new listener drops the old connection's packets in silence.

**Fix.** The source stores each connection's two addresses and the caller's socket id. Its next run sends them a shutdown, ten times in a second. In the script the edge is now dark for 0.2 s.

**What would not do**, by libsrt 1.5.1's source:

| way | why not |
| --- | --- |
| Answer the stray packets, with nothing stored | They bear only our old id. The caller drops whatever does not bear its own |
| Ask libsrt for the caller's id | No option, callback or line of its ordinary log gives it |
| Read the handshake before libsrt does | That puts our own thread before all of its packets |
| Have the manual set `peeridletimeo` | Few hardware encoders offer it, and a short one hangs up in every dropout |

So the id is read from our own acknowledgements, of which the kernel returns copies with `SO_TIMESTAMPING`.

**Tests.** `KilledSource.HangsUpOnItsSrtEncoderOnceItIsBack`, `SrtPeersTest.*`.

**Cost.** A file `senders` in the state folder, written when an encoder comes or goes, and a system call for each acknowledgement.

**Left.** The encoder still waits if the source has lost its state folder, or if `net.core.tstamp_allow_data` is 0. So does an encoder that listens and takes one caller at a time,
and a decoder whose edge is killed: the copies of an output's packets would fill its socket.

An independent check of the fix killed the source again 50 ms after its start, and the encoder waited as before: the new run had already stored its empty list. The old list now stays until someone connects.
The encoder that listens is [srt-calling-source-restart-dark](srt-calling-source-restart-dark.md).
The decoder is [srt-decoder-dark-after-edge-kill](srt-decoder-dark-after-edge-kill.md).
