# Telling a dead node from a lost report

**Problem.** Reports ride the tree without repair, over two hops or more that each lose up to 10%,
and their bytes count as wire overhead. With 1,000 nodes, any fair chance of missing a few reports in
a row keeps some healthy node red on the wall all the time, and an operator stops believing it.

**Options**, with "silent" after 6 s. Simulated with the `Cluster` of `telemetry_test.cpp` at abfd921:
1,000 healthy edges, two lossy hops, 120 s, no entries to send. The first two rows are that code with
`kMaxAsksAtOnce = 0`, and the second also with `kReportPeriod = 500ms`. A cell is the mean number of
nodes wrongly shown as silent, then bytes a second for each node on one hop, headers included.

| design | 5% a hop | 10% a hop | 30% a hop, for ever |
| --- | --- | --- | --- |
| report every 2 s | 1.8; 127 | 9.0; 127 | 139; 127 |
| report every 0.5 s | 0; 470 | 0; 470 | 0.7; 470 |
| report every 2 s; the source asks when one is overdue | 0; 141 | 0; 158 | 5.2; 272 |

Asking won: it is as sure as fast reports at the loss that we promise to handle, for a third of the
bytes. It is worse at a steady 30%, but real bursts of that last half a second. The standby's view
crosses more hops: with two more it had no false silence at 10%, and 158 at a steady 30%.

**Both sources must have every entry.** The obvious way is a second reliable queue from leader to
standby. It was not built: it loses whatever is queued when the leader dies, which is the moment it
exists for. Instead the leader passes reports on, and only the standby writes receipts. The edge's own
queue is then the only one, and an entry that it has let go of is at both sources. The price is that
all reports cross the link between the sources too, and that entries wait 6 s when the standby dies.

**Whole reports, not changes.** Names and troubles are repeated each time, about 40 bytes that could
be saved. A restarted source then needs no handshake, and is complete after one period.

**Cost.** `bench-status` showed that the loop's share is small: about 1 µs a report, and 30 µs for a
tick with a snapshot of 1,000 nodes. Making `status.json` takes 19 ms, which is why the loop hands over
snapshots and the status port's thread renders them.

## A report that was held up (d3145b1)
In one audit run the wall showed a cut-off edge as live. The run's records were gone, and it did not happen again, but its plan froze a relay
0.2 s before it cut that edge off. Our first guess was that the parent's word of a quiet child had been lost. A simulated sweep of six kinds
of fault around an edge's death refuted that: the wall always knew within 2.6 s. But it had measured only the first moment of knowing.
Measuring the last moment at which a dead edge was shown live gave 3.9 to 8.6 s in 4 of 84 runs: the relay thawed, and passed on the edge's last report.

A report now says when it was made. Once a node is in doubt, a report that is over a second old gives its entries and nothing else. All 84
runs then knew within 1.9 s. Calling every overdue node silent sooner was ruled out on paper: with 10% loss on each hop, three requests all fail
4% of the time. Asking a revived node once more would have needed no clock, but shows it live for a second.
