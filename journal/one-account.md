# One account, collected off the feed's thread

**Problem.** At f0c82e3 there were three counts of missed frames: playout's counter, the wall's tally for each site, and the report.
Each had its own rules, so they differed whenever it mattered. With three breaks in the input, the decoder lacked 78 frames, the wall
said 0 for the site and 78 for its only host, and the report said 0 (real processes). A killed site showed 0, and a site that never
started was nowhere. A thin line's count froze, because it waited for a report that held every unsent entry, and none ever did.
The leader did all this on the thread that makes the feed, and only the standby wrote receipts, within one node's allowance of 100
messages a second.

## The account (730b00b)
| option | |
| --- | --- |
| mend the wall's tally case by case | Not built. It would have needed stalls, rights, time off air and unrecorded time, which is the report again |
| the wall reads the record on disk | Not built. A match at 1,000 sites is two million lines, and the wall asks four times a second |
| **the wall holds recent entries, and adds them up with the report's code** | Built: `account.h` and `live_account.h`. The tally is gone |

Old entries are folded into totals. Cutting at a time can put one frame on both sides of the cut, since twins date the frames inside an
entry differently. So what is folded is the difference between the sums with those entries and without them. On 30 random pairs of
twins of 20,000 frames, folded many times, the totals equal the report's exactly (`LiveAccount` test).

Time that nobody accounts for is not called missed: the site may have played. Nor is it shown as 0. The wall shows `≤ N`. A killed edge
used to leave up to 10 s of play unrecorded, so each report now carries the run that is still growing, and the leader records it if no
more is heard. An edge that was killed for 9 s cost its decoder 245 frames, and the wall said at most 249 (real).

The leader also records who is owed the feed, from the plan's list of hosts, the rights and whom it has heard, and says it again every
hour. That gives a row to a site that never came, and no debt to one that did not exist yet.

**Wrong guesses.**
- We excused all time before a site was first named. The independent check then lost both sources' disks and one edge's, and 96 s
  vanished from that site's row. Time is now excused only where a source's record covers it (675b7cc).
- We first kept the rule that a break in the input misses no frames, and renamed the log's cause to match. That made the three agree
  on 0 while the decoder lacked 78. A source numbers such pictures only if the counters jump and the stamps run on, which shows that
  they were made. They now count: 78 in the log, on both walls and in the report, and 135 for a break of 5.4 s (real, 675b7cc).
  A break of over 10 s, or one that a standby with no input takes over, still counts as time with no input, and no frames.
- A shorter latency seemed mended, as a step of 0.9 s left nothing unrecorded. A step of 2.3 s left 1.2 s: a gap was never dated longer
  than the edge had waited, plus a second. That bound is for a new epoch only.

## The log
| option | |
| --- | --- |
| pass reports on, and the standby writes receipts (f0c82e3) | Serves one standby, and falls behind from about 950 edges. A source that was down never gets what it missed |
| the leader's receipt waits until every source has copied the entry | Not built. A source that is catching up would slow every edge, and a lossy edge's entries would wait two long round trips |
| **the leader writes receipts at once; sources copy pages by number; a node keeps its entries for 10 s more** | Built |

A receipt names the first entry that the leader lacks, so a new leader simply asks for what only the old one had. Copying goes both
ways, since a source that comes back with an old disk may lead. The log is in memory, 16 MiB a feed. Serving it from disk would reach
further back, at the price of an index and of reading on demand; what is past it shows as unrecorded, with a remark.
In the telemetry test's network, three sources each get 200 of 200 gaps at 10% loss a hop, and with 2,375 edges both sources hold every
site's frames 8 s after the entries end, with nobody called silent.

Only the leader now judges silence. Our first version let the others time nodes out by themselves, and with 200 nodes and 7% loss a
hop the standby's wall called one silent within three minutes.

## The feed's thread
`collect-bench`, 1,000 sites, 12 feeds and a standby, on quiet 4-core AMD EPYC machines. It times the seals of routed messages, the
hand-over to the collector and the source's own telemetry. It does not time sockets.

| design | share of the thread | longest turn | messages a second, in and out |
| --- | --- | --- | --- |
| a thread for the collector; reports every 2 s (9b477c6) | 10.0, 11.0% | 2.1, 2.4 ms | 11,500 and 6,400 |
| the leader asks for up to 8 s between routine reports; errands go 32 at a time until done (7e51c37) | 1.9, 2.3, 2.4, 2.7% | 0.9, 0.9, 1.2, 1.3 ms | 1,680 and 2,390 |

The aim was 2% and 1 ms, so this just misses. We had expected the thread alone to be enough. But each message costs about 5 µs, in a
keyed digest and cold lookups, and the first row also collapsed: 64 errands a turn could not keep up with receipts, so nodes repeated
their reports. The longer period alone left that as it was (10.8% on a busy machine), and gained only with the second change.
Keeping a route's recent stamps in a vector and not a tree gave 2.24% against 2.31 to 2.35% (busy machine, 675b7cc).
Sockets would add about 1.4 points, computed from 1.6 µs to receive a datagram and 4.8 µs to send one.
What is left is a report and a receipt for each site and feed every 8 to 10 s. Going lower needs relays to batch them, or one report for
all of a host's feeds.

The price is that gauges such as time to spare can be 8 s old in the largest sets, and a killed edge can leave 8 s unrecorded there.
Up to 3,000 pairs of a node and a feed, nothing changes. A death is still known within 2 s, by the parent's word.
The collector's own thread takes 40 to 53% of a core at this size, mostly in walking every node ten times a second.

A standby now checks each node's certificate and makes its keys on the collector's thread, within 30 s of hearing of it. In the test
of a takeover, the new leader makes none on the feed's thread. A lone source that restarts still makes them as the nodes report.

## One event, one cause
A region is cut off when at least half of its nodes fall silent within 5 s, and none goes on answering. All that its nodes tell of that
time is then one line, with the cost from the account. With 60 real edges and Europe cut off for 10 s, the wall in a browser said
3,411 frames, and the decoders lacked 3,411. We did not fold a lone node's outage the same way: its few lines (silent,
stalled, missed) are what tell a frozen host from a dead line.

## What the audit and a second trial as a buyer found

| what was shown | cause | outcome |
| --- | --- | --- |
| A playing edge was silent for 7 s after a takeover, and absent at the standby | The new leader still had a route from an earlier lead. It answered along it, and then swept it away as old. An edge that has been answered leaves out its certificate for 10 s, so none of its messages could be checked | An answer renews the route (ed219d3). I had first suspected the replay window |
| A path that drops large packets was called lossy | Only a failover tested the size of packets, and this edge had moved for loss | That move tests it too (f63a553). The audit's run was not repeated |
| Both walls said 264 missed, and the report 266 | A gap's last piece waited 5 s for more | It is told once it has not grown for 1.5 s |
| An edge's own wall said 330, and the report 294 | On a thin line it guessed frames until it heard that the input had stopped | It guesses none while it hears the source. With the row above: 4 of 200 simulated thin lines differed, and now 0 of 500 |
| A frame that the input's end had damaged was dated 3.6 s later | Numbers were always put at the end of a pause | They go first if they were logged first |
| A long break in the input was 0 frames | Nobody can tell whether the encoder ran | It stays out of `frames_missed`, and is given as `no_input_frames`: 450 for 15 s at 30 a second (real) |
| `off-air` silenced a failure after the encoder had come back | | The source ends it after 30 s of a restarted input. Ending it after any long play would overrule an operator who leaves colour bars on |
| The report gave a site 9,910 frames, and it had played 9,905 | Not traced. Its twins played pictures out of order in that run, under different names | |

Two counts remain guesses. If the encoder stops while an edge is cut off, that edge's own wall counts until it is back (246 for 124, simulated);
the source's wall and the report are right. If it stops while the only source is frozen, all of them count the whole freeze.
