# One log of decisions

## The problem
Any node took a change, dates ordered them, and they were merged afterwards. `src/core/control` had grown from 1,103 to 4,179 lines in trying, and six cases stayed open:
controls came back after they were undone, and a failed `apply` undid a confirmed grant. Their notes show that no fix existed in that model. Every edge also held every
site's contract, and 60 sites with 64 matches did not fit.

## libraft or one vote
Weighed by reading, and not built. Debian has libraft 0.15.

| | libraft | one Paxos vote for each entry |
| --- | --- | --- |
| An edge or an empty relay must check what it is sent | Its commits are not signed, so the signed chain would be needed on top | The votes are the proof |
| A member comes back with an empty disk | Raft assumes that it does not. Its id would have to be retired by hand | Its key is lost with its votes |
| Idle cost | A leader, heartbeats and elections, between continents, for a few changes a day | None |
| The simulator | It would need our own I/O layer for our links, disk and time | Pure functions |
| What we must get right ourselves | That layer, snapshots, and the chain | About 40 lines, whose states can be listed |

`vote_test.cpp` lists every state of three voters, with any message lost, repeated or late for ever, which includes partitions and killed proposers.

| ballots | disks | states | two values chosen |
| --- | --- | --- | --- |
| 2 | sound | 3,136 | never |
| 2 | one lost with its key | 6,272 | never |
| 3 | the same | 351,232 (13 s; a disabled test) | never |
| 2 | one lost, key kept; or one old | stops at the first fork | yes |

So the voting key lives in the votes' file, and forks still need an ending. An old disk looks like any restart. A new key at every start would close that, and lose the majority in every power cut.

## Where this departs from the first sketch
- **Nobody names the keepers.** A voting key is made on its server, so no offline key can name it, and a set that was admitted by hand has no plan. The first command has a source seat
  them, by the same vote among the plan's servers or the linked ones. Seating at the start was weighed: a set that never gives a command could then lose a majority for nothing.
- **A reload still changes rights.** A file is a proposal that names what it was made from. Before there are keepers it needs no vote, or the first frame would have waited for one.
- **No snapshots.** Each server holds the whole log, so nothing need be trusted but the chain, and there is a history. A new generation is the compaction.
- **Forks are ranked by what operators have signed** before their length. By length alone, the source that was once the only keeper could outbid everything since.
- **Revocations stay outside.** They only accumulate, and must bite when no vote can be had.
- **A revoked operator's parts still end**, at the host, since a thief's outputs must not outlive the key.
- **A keeper cannot refuse for ever.** An entry that one keeper accepted before its author's revocation binds every later ballot. So an earlier vote stands in for the check.

## Views
The facts are a map, and an entry's edits are its difference. An edge's view is a list of pieces by hash, shared by edges with the same grants, under one hash tree. A proof for each
fact was the first idea, but any change moves the root, and an edge with 800 matches would have fetched 800 new proofs.

Edges were the only copy that a lone source had. It now leaves them a sealed one. If every server loses its disk, an edge's proof makes them refuse all, not open all.

## What went wrong on the way
- The first seating took the first two servers that answered, and so the standby. `controls` kills both sources at once, and no later control took effect. Seating now waits for two relays.
- A restarted source fetched a log of over 4 kB from one server. In 1 of 8 seeds of `controls` it led a second late, which cost 36 frames. Servers now send up to 24 kB unasked to an empty
  one, and a letter's last slices are repeated sooner. With both, 12 of 12 seeds keep every promise; they were not measured apart.
- `apply` could not replace an only source that was stopped already. It now begins a generation when its own plan removes the keepers.
- In a set with no plan, a source that was cut off with an empty disk took itself for a set of one, and two of its `Done`s were lost (random operators, seed 603). It now refuses while it calls
  others in vain, or an edge shows keepers. With no `join` and no peer, it cannot know.
- `revoke` beside a relay said `Done` just after the source's line was cut, since its last beacon was still fresh.

## Checks
[decisions.md](../docs/decisions.md#how-fast) has the times and sizes. A plan for 1,000 hosts takes 6.6 s, where the parts' own gossip took 1.6 to 3.6 s with no vote: the entry goes whole to a keeper and then to each relay.
On real processes, `concurrent-commands-form-one-log` gave 171 commands through three kills, an empty disk and two splits. 143 said `Done`, and all stood where they had said.

Of 256 further worlds of random operators, 254 kept every `Done`. Seeds 4403 and 5101 each lost a `Done` in a set with no plan, after the source that has no `join` was given an empty disk in a split.
[Catching up](#catching-up) has closed that.

An independent check found that the test of 1,000 hosts had been given another layout and a limit of 8 s. With the released layouts and limit it takes 3.8 s through two
relays and 10.6 s through 49. By reading, each relay fetches the whole entry of 1.1 MB, and a server sends long letters at 45 Mbps in all.
The check also found that the random operators no longer revoke, ban, go off air, change the plan, grant timed rights or have a fast date. Those are back.

## Catching up
An old or empty disk looks like any restart, so a majority that includes a restarted voter may share no memory with the last one. The rule: a promise counts only if its voter has,
since its start, held the log of each server that does not answer in the same round. That covers the first seating, a lone keeper and a keeper's old disk.

| option | outcome |
| --- | --- |
| Quorums that share two servers | Not built. Of three that is all, so the first command after a relay's death would fail |
| Put a lost branch's entries on top of the winner | Not built. They were made from other rights, and would come after later ones |
| Store that a voter has caught up | Not built. An old disk would have that too |
| Wait for every admitted server | Built. Three cases on real processes failed, since they admit spares that have not started |
| Wait only for servers that this one or another has met | Kept. Those cases pass |

The list in the key file then only says that there is another server to ask. It needs no signature. The price is that a keeper that restarts while another is dead cannot vote.

- A keeper with a new key accepts entries in which its vote does not count. At first that was an open vote, nobody could catch up with it, and seeds 17 and 5101 stuck.
- The restored test found a lost `Done` at seed 114. A stale file passed as changing no right, though it dropped a grant that a wider one covered, which was later withdrawn. Such a file is now refused.
- After that, 240 fresh worlds kept every `Done`, with keepers' old disks too (seeds 500 to 539, and so on to 1039).

## No `Done` on one disk
Four scripts showed a `Done` that rested on the source alone. The rule: three keepers confirm by two disks, and a lone keeper by those of every server that has run.

| script | cause | change |
| --- | --- | --- |
| `lone-keeper-loses-done` | Of two servers, only the source had to store it | Both must. Meanwhile the change is in force, and unknown |
| `renewed-log-forks-with-one-disk` | A renewal excused the other servers for good, which an old disk remembers too | It holds only for the run of the server that was present. A candidacy names its run |
| `first-command-seats-one-keeper` | A seat needed its server's voting key | The third seat may have none. Its votes then carry a candidacy, until it is seated again |
| `early-key-source-loses-done` | The key file was the only list of servers | The command brings the admitting key's. With neither that, a plan nor a peer, the source refuses |

| option | outcome |
| --- | --- |
| Both of two servers vote | Not built. It cannot fork, but with the relay dead nobody could `extend` a match or `ban` it |
| Hold an unconfirmed tail back at a restart | Not built. It needs a mark on the disk, and undoes such changes while the relay is away |
| Rank branches by a term | Not built. A server could then outbid operators |
| A lone keeper's branch gives way to the other server's | Kept. By position alone, unconfirmed entries on an old disk could have beaten a later `Done` |
| Vote with the node's key, and delete candidacies | Not built. Catching up misses a promise that is still on its way, and two empty disks would vote |

The random operators now run with two and three servers too. With two they allow the alarm of a fork, since an unknown change may be undone; every `Done` must still hold.

- An edge now raises that alarm as well. It went off with three and five servers, in 4 of the first 120 worlds. I guessed at a lone keeper, wrongly: an edge that was cut off with a server
  that was merely behind went back to its view after 10 s. It now goes back only to what cannot be a prefix of its own log, or to a source that has begun again.
- Of 1,200 fresh worlds (seeds 500 to 539, and so on to 1439), two failed, 1211 and 1413. A stale file could restore a withdrawn grant that a wider one covered, as it once could drop one.
  Both pass now, as do 720 more (2100 to 2339 and 3100 to 3339 likewise), and the states of a vote are as in the table above.

## Long changes
A tree that passes whole copies on was worked out on paper at 4.8 s at best, and one that passes slices on at 4.5 s. Neither was built, since both need parents to be matched.
In the swarm, the voted header goes to every server at once, and each pulls different slices from each peer. A keeper takes the change from its own vote.
Through 49 relays the plan takes 4.8 s where it took 10.6, and through two 2.6 s where it took 3.8 (simulated, one seed each). With two relays all servers are keepers,
so that gain should be the vote's copy alone. The margin is thin. A false slice shows only in the hash of the whole, and the change is then fetched from one server as before.

## Feeds' names
To leave other sites' feeds out of an edge's file would have made `grant` say `Done` and play nothing until the next `apply`. So their settings are sealed with their names.
A random key for each feed, sent with the grant, would stop guessing too. That is now built: the table holds one secret, which every operator's folder has in its last signed table,
and an edge's view has a keyed hash of it for each feed that it has a right to. To put the settings in the log instead would take a fact for each site and feed.

## An independent check
It worked from the manual, on real processes. Four operators gave commands at once, some with 1,500 names, while three or five servers were paused, cut off and given old or empty
disks, one at a time. In three runs every `Done` held, in order. What was wrong lay in what commands make of the log.

| find | cause | rule |
| --- | --- | --- |
| Withdrawing one feed of a match ended the others in extra time, or gave them back after `end` | The table has the planned ends | An edit sees the ends that are in force |
| For a match with no end, it gave the others for good | They become grants of their own | It needs `--force` |
| `apply` dropped a confirmed grant of extra time without a word, and undid `group --remove` in a group with no rights yet | It compared only what edges may have, by the planned times | It also compares the grants and groups as they are stated |
| `--undo-since` said `Done`, and left a thief's change to a site that had a later grant | One fact has all of a holder's grants | Others' changes are carried over grant by grant |

The audit's seed 901 broke `rights` because it states a right by the feed's date, which was then the leader's wrong one. About 18 s after the start, and 2 s after the grant,
other hosts overruled that date, which moved it back by 13.6 days. The edge, which had not yet heard, logged `right` for 2 s. Why the overruling took 18 s is not traced.

## Left
- Each server works out all views on the feed's thread, once for each entry and a keeper twice, and writes its whole log again. At 10,000 sites that should move to a helper.
- A site can count its sealed feeds, and a header names one feed of the source that seated the keepers.
- Every server gets every host's part. At 10,000 hosts that is 11 MB, or 4 s to two keepers before the vote ends, so parts should leave the entry and be fetched by hash.
- An edge's alarm of a fork rests on one server's word.
- A keeper that votes twice can fork the log. To outvote a liar takes four keepers.
- Two sets that were admitted by hand can each seat keepers if their servers have never met.
- `off-air` with neither an end nor a next match still does not silence the sites' alerts under a slate, since nothing would end it.
