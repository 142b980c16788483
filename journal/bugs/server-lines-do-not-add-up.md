# A server's two thin lines do not add up (open)

**Found** by an independent check, whose report follows. `tests/cases/lines/server-lines-do-not-add-up.py` shows it.

Two thin lines at a source or relay do not add up, so every site below it loses a fifth of its frames for good, with no fault and no loss.

**Promise.** docs/networks.md, Two lines: "A node always checks all its lines, uses a second only as needed, and adds them up when one is too thin" (NET-13). 99.9% (NET-1).

**How it shows.** A source has two lines of 4 Mbps up, a feed of 4 Mbps and one relay. The edge misses 301 of 1,662 frames; with one line of 7 Mbps it misses none.
With the brief's loss and an edge in another region it missed about 40%. Two such lines at the only relay cost 326 of 1,361. Stating each line's `uplink` helps but
does not mend it (53 of 1,361 at the source, 111 at the relay). The same two lines at an edge do add up. The child logs "moved from s1 to s1: the path loses too much" again and again,
and the source once logged "the line wan0 is dead, so there is no spare".

**Cause** (by reading). `Choice::add_carriers` in src/core/pull/choice.cpp takes a second carrier only on another line of the child's own (`line_is_used` compares `path.line`, not `peer_line`).
So a child with one line never stripes the feed over its server's two. It hops between them, and the other path is only a backup.

**How often.** Every run. Last release: it fails too (446 of 1,662).

**Tried and taken back.** The commit "Try a server's second line when one is too thin" holds what follows. With it, `Numbers.AreNotSharedWhenASourceGoesBackToMendTheOthersLoss`
failed with `rtp_reused` in the takeover world 5300024. That is worse than lost frames, and was not traced. The change may only have uncovered another bug. Random worlds were not compared otherwise.

**The attempt.** The reading was right. A narrow place looks the same at either end of a path, so a child whose line measures too thin tries the server's other line
for 1.5 s and four round trips, and keeps it if the measured rate rises (`Choice::add_servers_other_line`). Otherwise it tries again after a minute. Carriers on one line share its rate evenly.

**Measured.** `two-lines` missed nothing before or after. Simulated frames missed:

| world | before | after |
| --- | --- | --- |
| `found/thin-server-lines`, 12 seeds | 5 to 515, 1,683 in all | 0 |
| the same with round trips of 150 to 200 ms | 149 to 695, 3,699 in all | 0 in seven seeds and at most 512, 755 in all |
| the child's own line is thin, 4 Mbps for 40 s, 6 seeds | 1,081 in all | 1,080 |
| the same at 3 Mbps, which is the **cost** | 5,651 | 5,711 |

**What failed.** Keeping the second line with no trial doubled the loss on a child's own thin line (281 to 599 frames for 180). Trials after 3 s, 6 s and so on cost
211 to 327 there. With one trial a minute, whatever the line did meanwhile, the script missed 252 frames.

The script missed no frame in 6 runs of 6. An earlier form, which kept a failed trial in mind after the limit was forgotten, failed 2 of 4.

**What it left.**
The child forgets its measured limit when all goes well for a while, falls back to one line, and has to find the limit again.
Lines with a stated `uplink` gained nothing in the simulation `found/stated-server-lines` (98 to 260 of 3,600 frames). A child with two lines of its own takes no care to use both of the server's.
