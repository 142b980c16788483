# Which server may answer

## The problem
Eleven scripts lost a `Done`, three of them with no disk lost. In each, a source guessed that nobody else had the log: from one list that hid another, from a spare's silence, or from a
revocation of a key that had since been replaced. [log.md](log.md#catching-up) has the rules that they got round.

A new set's first command must stay one command. That of an only server needs no key and no other node. So something must tell a new set from an emptied one, and it cannot be in the state folder.

## Beginning a log

| option | outcome |
| --- | --- |
| A command that begins the log, and nothing else does | Not built. It is the only rule with no hole, but every first step in the manual would fail |
| `plan` writes a ticket that the source uses up | Not built. A new machine is installed from the same folder and gets it again, and released sets have none |
| A mark that the log has begun, beside every key that has seen it | Kept. The node leaves one, and so does each command, since the package's node may not write there |
| Every named server must answer | Not built. Three of the scripts begin with a spare that has never run |
| So many that two beginnings share two servers: all of three, three of four, four of five | Kept, and every source that nobody has met |
| The vote on the first keepers needs most of all servers | Built, and taken out. `revocation-undoes-withdrawals` gives its first command with two of four cut off. The three voters by name stay, and the count above is of those heard since the start |
| The admitting key excuses spares only if most servers answer | Built. Two cases that are admitted by hand begin with two of four. So with no plan, the source that was admitted first may do that too |

The admitting key's first command is thus the one act that begins a log without the others, and its folder remembers it.

## A keeper that is alone
A spare's word used to show that no other had run. Now only a server that the log names can vouch, so a lone keeper writes an entry for each before it seats any.
A flag on each server's disk was weighed instead. It is lost with the disk, where the log travels.

An only server's witnesses are the edges that it left copies with. One of them must have a change before `Done`, and it must hear all of them after a start.
Any one edge would have been more available, but that one may have been off at the last change.

The sources now share a secret for those copies. The plan's secret for sealed feeds would have served, but most plans have none, and a set that is admitted by hand has no plan.

An edge's proof of a later entry stops new entries, and not the vote. At first I meant it to stop the vote, which would never have finished an entry that was chosen, shown to an edge and
lost with its proposer's disk. A receipt of the last `Done` beside each key was weighed too. A lone keeper may rightly go back, and the receipt would then refuse for good.

## What the random test found
`RandomKeepers` changes a set of one to six servers while it fails. Of its first 100 worlds 11 ended stuck, and of the next 1,000 two lost a `Done` and ten ended stuck. Some of those ten were the test's own fault.

- A server that could not read its disk gave a candidacy, and so made a voting key in place of the stored one.
- A keeper that restarted while another was revoked waited for ever. A revocation now ends that wait, as it does with two servers.
- A revocation may be of an old key, where the source has not heard of the new one. It seated itself beside relays that went on voting, or began a log with a spare.
  For those two steps a server now counts as gone only by the plan, or by the admitting key's folder.
- An edge's proof of what a lone keeper had never confirmed stopped the set once it had grown to three.

Of 2,000 fresh worlds, three then lost a `Done` and ten ended stuck. In two of the three, a key was rotated just after a command had shown the folder, so the folder now counts only until the next revocation.
Of 2,000 more, one lost a `Done` and seven ended stuck, six of them because an edge had seen an entry that no server had. Both losses that are left are in sets of two servers, after a
revocation reached a server that was cut off and did not know of the new key. In those 2,000 worlds 34,069 commands were done, 8,815 refused and 771 unknown, and 319 healings had to start a spare.
In the 120 worlds of `RandomOperators`, which have no spares, 3,267 were done and 308 refused, against 3,263 and 315 before. All of that is simulated.

An independent check of the change found more refusals. Three have a mend: a damaged file before the first command, an upgraded set of two with a spare, and a first command
while a planned source has never run. Once the plan has changed, that one still needs the admitting key. An only server that restarts while one of its edges is dead still refuses even the plan that removes it. A log of over 1.9 MB still has no copy.

`RandomOperators` then showed an edge going back to a rights file, beside servers that had been cut off at the first command. It now does so only if one of its keepers has lost the log.

## A test that hung on the draw
The plan for 1,000 hosts through 49 relays took 5.4 s after this change, against its limit of 5 s. I guessed that news of a server restarted the vote, wrongly. Longer letters had only moved the losses.

| simulated, seeds 1 to 5 | seconds |
| --- | --- |
| As it was | 5.4, 4.4, 5.0, 4.6, 6.1 |
| The swarm asks several servers for its last 128 slices, not 32 | 5.1, 4.4, 4.8, 4.4, 5.7 |
| A letter's last sixteenth is repeated early, not its last four slices | 4.7, 4.5, 5.3, 5.2, 4.7 |
| Both, as kept | 4.6, 4.4, 4.4, 4.2, 4.2 |

## Left
- The rows of [limits.md](what-cannot-be-known.md#what-no-keeper-can-know) that end in "is done". To refuse there is to refuse a new set's first command, or any after a power cut while the sites are off.
- A keeper that lies can vote twice. Two majorities of three share one keeper, so nothing but a fourth can mend that.
- With one keeper, a change that ends as unknown is in force and may be undone. To hold it back would leave a set whose relay is dead unable to extend a match.
