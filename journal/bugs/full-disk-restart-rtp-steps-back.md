# After a full disk at the source, a restart of all nodes turns RTP back (open for an old disk)

**Found** by an independent check, whose report follows. `tests/cases/sources/full-disk-restart-rtp-steps-back.py` shows it.

If the source's state disk is full and all nodes then restart, the RTP sequence at every decoder steps back by thousands, although the edges' own disks are sound.

**Promise.** `rtp` in docs/promises.md: RTP datagrams "never step back". docs/redundancy.md: "The sequence never steps back". The limits make an exception only for a node with an empty disk.

**How it shows.** One source, 8 Mbps. Its state folder's disk fills, and the feed plays on for 50 s. All nodes are killed and started again. The sequence goes from 42,497 to 32,548.
With two sources and every disk full, the second of two such restarts stepped back by 2,700. An old disk at the source should do the same (not run). After long enough it is a toss-up at each restart.

**Cause** (by reading). A restarted source leaps about 30,000 above the count in its `memory` file, which is sound only while that file is at most 8,192 datagrams old (`kMostDatagramsUnsaved`, src/core/host/memory.cpp).
No running node is left to correct it. At the default `pkt_size` the edge does not guard the sequence by its own note: `Cutter::go_on_after` (src/core/egress/receiver.cpp) lets "the feed's own count go on by itself".

**How often.** 2 of 2 runs of the script and 2 of 2 load runs. The last release has it too (42,509 to 32,449).

**Fix.** A file was replaced by way of a new one, which a full disk refuses. Beside `memory` and `receivers` a node now holds room in a `.spare` file. When the usual
write fails it writes over the spare, and the two change names at once (`write_wrapped_with_spare`). The format is the same, padded with blank lines.

**Test.** `KeysTest.AFileWithASpareIsReplacedWhenNoNewFileCanBeMade`, which also shows that the write fails with no spare. The script passed in its one run.

**Cost.** Two more small files in the state folder.

**Still open.** An old disk at the source: `tests/cases/sources/old-disk-restart-rtp-steps-back.py` steps from 42,509 to 31,865. By reading, so does a disk that was full before the first
write, that takes no writes at all, or that copies on write.

**Options that lost**, by reasoning. The edge could guard the sequence by its own note at every restart. But the note holds 16 bits, so it cannot tell an old count
at the source from an old note of its own, and would then cause the step back. It would also part an edge from its twin after a long stop.
A note with the feed's whole count could tell the two apart; that is untried.
