# A feed was charged twice against an edge's line

Found by the simulated test `ManyFeedsOnScarceLinesStayExact`, when an unrelated change drew other packets for it.

**Showed.** In `feeds` world 9500002, an edge with room for three of its four feeds gave the third 0.02 Mbps for a second, and missed 13 of
its frames. With latencies of 1,201 to 1,208 ms, which only redraw the packets, release 4bfc606f broke a promise in 3 runs of 8.

**Cause.** Packets from a server whose own line is full are left out of the measurement of the edge's line. They were then taken for
probes and clock traffic, and subtracted from the budget that the same feed still had a share of.

**Fix.** They count as a feed's. All 8 runs then kept every promise. My first guess was that a feed of 5 frames a second has too uneven a
rate; printing the shares showed the budget falling by a whole feed instead.

**Tests.** `LineMeter.AFeedFromAServerWithAFullLineIsNotAlsoCountedAsOtherTraffic`.

**Cost.** None seen. World 5 of the same test breaks a promise in 2 such runs of 8, before and after. Its servers have not settled
their seats when the first relay dies. That is not mended.
