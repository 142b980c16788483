# A killed SRT caller with a fixed port waits 5 s

**Found** by an independent check, whose report follows. `tests/cases/peers/srt-fixed-port-caller-restart-dark.py` shows it.

D, also before (the fix "Hang up a killed source's SRT call" misses it): a killed source that calls its encoder from a `localport` leaves sites dark for 5.4 s.
Promise: SOURCE-9 (back within 2 s), IO-4. 2 of 2; without `localport` 0.5 s.
Cause: SrtSocket::call (src/os/io/srt_socket.cpp): with `place.interface == 0 && place.own.port != 0` it uses srt_bind and makes no SrtPeers record, so the next run has nothing to hang up.
Second way to the same 5.4 s, with no `localport`: the encoder's port is unreachable for the first 0.3 s of the new run. hang_up_former_calls (srt_peers.cpp) sends its ten
packets back to back, once, and forgets the call; the listener's side spreads them over a second.

No fix had been tried when that was written.

**Fix.** libsrt still binds a fixed port itself, so that several callers can share it. The caller then finds that socket among the process's
descriptors (`UdpSocket::bound_to`), and keeps its record as any other does. The hang-ups of a former call are spread over a second, like a listener's.

**Weighed, and dropped.** To bind the port ourselves and hand it to libsrt. libsrt holds a closed call's socket for some seconds, so the next call
would either go without a record or take the port's packets from another caller that shares it.

**Tests.** `SrtPeersTest.ACallFromAPortThatLibsrtHasBoundIsOnRecordToo`, and `ACallersNextRunHangsUpFromItsOldPortForASecond`, which replaces one that
expected all ten packets at once. The case is dark for 0.5 s. An edge that calls its decoder from a fixed port is back in 0.4 s (one run).

**Cost.** One look through the open descriptors for each such call. Without `/proc` the peer waits as before. Callers that share a port also share the
kernel's copies of what was sent, so one of them may go unrecorded.
