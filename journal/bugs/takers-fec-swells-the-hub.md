# takers-fec-swells-the-hub

**Found** by an independent check of the product's guards, on real processes.

**How it showed.** Seven receivers that asked for `packetfilter=fec,cols:60000,rows:2` took a hub from 36 to 1,357 MiB.

**Cause.** libsrt adopts a peer's filter, and allocates for each column. Reading its source showed a second way: it sizes a loss list by the peer's window, before it checks the key.

**Fix.** A socket filter has the kernel drop a handshake whose filter has a number of over three digits, or whose window is over two million packets. Our first limit forgot that a smaller `mss` gives a buffer more packets (`large-srt-window-gets-no-answer`). It guards callers' sockets too.

**What would not do.** The listener's callback is not shown the handshake. A filter of our own would be imposed on every receiver. Closing the connection once it is accepted comes after the allocation, which a larger number makes fatal.

**Cost.** Such a caller gets no answer, and the log has no line for it.

`SrtHandshakeFilter.*` and `tests/cases/guards/takers-fec-swells-the-hub.py` show it.
