# A raised latency sent two datagrams under one RTP number

**Found by** an independent check of connectors.

**Showed.** A paced output broke a frame at 3 or 4 of 4 raises, with no log.

**Cause.** After 200 ms it sent its half-filled datagram and kept its place, since a source leaves room after a pause. This pause arose at the edge.

**Fix.** Playout tells outputs when the next frame is in hand, and the datagram waits for it. If one does leave half filled, its number is given up: a lone edge counts on, and a twin goes round to the feed's count.

**Tests.** `connectors/raised-latency-repeats-rtp-number`, `Cutter.APauseThatArisesAtTheEdgeUsesNoNumberTwice`.

**Cost.** Up to six packets of the last frame wait out the raise, where they waited 200 ms.

**Not chosen.** Room from the source. Two sources need not raise the latency at the same frame.
