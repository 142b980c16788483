# encoder-pauses-double-sources-traffic

**Found** by an independent study of stalls and overload, on real processes.

**How it showed.** When the one encoder of two sources paused for 5 to 120 ms, each sent the other the whole input, though neither had lost a packet. The loans were charged to the uplink, and displaced the feeds.

**Cause.** A silence of 20 ms began a loan, which lingered for 150 ms at each end.

**Fix.** For a mere pause a source asks for a sample: the next datagram with a packet of a picture. That is all that the splicer needs to tell a pause from a hidden loss. It asks for everything once a loss is proven, or once the lender says that it has more and the sample has not settled it. Only such a loan lingers. If the wait has no room for four round trips, it asks for everything at once, as before.

| traffic between the sources, as a share of the feed | before | after |
| --- | --- | --- |
| simulated, raw UDP, 3% loss between them, ten seeds | 1.66 | 0.29 |
| the same with RTP | 1.61 | 0.11 |
| the script, on real processes, one run | over 0.25 | 0.05 |

**Cost.** A real outage starts its loan one round trip later. Sources that are over 47 ms apart, at a latency of 1.2 s, gain nothing.

**What failed.** The study's shorter linger changed nothing (34.5% missed against 33.8%). Our first sample was the borrower's own last packet, since a landmark names that and not the next. So every pause on raw UDP still became a whole loan. We also left room for only two round trips. A second independent check showed that, 85 ms apart and with loss, 13 to 18 of 68 short dropouts then went unfilled, against 1 to 4 (`short-dropouts-outlast-the-loan`).

`InputLoansTest.AnEncodersPausesAreNotLent` and `tests/cases/overload/encoder-pauses-double-sources-traffic.py` show it. `ButWhatIsLostInThemIs` guards the repair.
