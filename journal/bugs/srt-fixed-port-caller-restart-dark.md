# A killed SRT caller with a fixed port waits 5 s (open)

**Found** by an independent check, whose report follows. `cases/srt-fixed-port-caller-restart-dark.py` shows it.

D, also before (the fix "Hang up a killed source's SRT call" misses it): a killed source that calls its encoder from a `localport` leaves sites dark for 5.4 s.
Promise: SOURCE-9 (back within 2 s), IO-4. 2 of 2; without `localport` 0.5 s.
Cause: SrtSocket::call (src/os/io/srt_socket.cpp): with `place.interface == 0 && place.own.port != 0` it uses srt_bind and makes no SrtPeers record, so the next run has nothing to hang up.
Second way to the same 5.4 s, with no `localport`: the encoder's port is unreachable for the first 0.3 s of the new run. hang_up_former_calls (srt_peers.cpp) sends its ten
packets back to back, once, and forgets the call; the listener's side spreads them over a second.

No fix has been tried.
