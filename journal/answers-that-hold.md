# Answers that hold: old disks, old copies and unseen sources

An independent check sorted the known wrong answers of 0.4.0. These concern commands, rights and the API. Figures are simulated, unless they name a script.

## An only server with an old disk

**The problem.** An only server confirms a change once one of three edges has a copy, and after a start it waits for the three that it remembers. It replaced a holder after 2.5 s of silence, and told nobody.
So an old disk could hear all its holders, none of which had seen a later change, and confirm a second branch.

| option | result |
| --- | --- |
| Leave it, since a second server is the remedy | The check's advice. It loses a `Done`, and `keepers --renew` is a way out of any refusal, so I did not take it |
| Each change of holders is an entry of the log | Not built. An edge that flaps every 10 s would fill 50,000 entries in three days (calculated), and a set that only runs `plan` would have to vote |
| Holders change only at a command | Not built. The first edge that a source ever met would be its only holder until the first command, however long ago it was switched off |
| **A present holder must have the new list** | Built. Each list has a serial, which an edge gives with its position. A disk that is behind asks for that copy, and waits for the edges that it names too |

`RandomHolders` restarts such a server with any earlier disk, while up to seven edges come and go, and with no `.begun` file. If holders change unconfirmed, 1 of its 60 worlds fails.
My first form lost one in 6 of 1,920 worlds, or gave up a branch. These were the causes:

- Only holders got copies. So an edge could obey an entry of which no copy existed, and after a lost disk the set was stuck (`FoundKeepers`, 200675). The edges that are to become holders now get copies too, and each copy names both lists.
- An edge that had just got a copy gave it back to the running source, whose word it had not yet heard. The source took the list in it as confirmed. Now only an awaited holder's list counts, unless the copy is ahead.
- A disk with unconfirmed entries was put back after another had gone on. Its log was longer, so the holder did not look ahead. Each run now has a serial of its own, and a holder's other branch stops the source.

With all three, 2,880 worlds lost none.

**Cost.** While all its holders are off, an only server says `it is unknown whether`, though other edges run. `feed-names-are-public` does just that, and now renews.
An edge of 0.4.0 gives no serial, so it shows an old disk only the entries that it lacks.

**Left.** A disk from before the first edge, and holders that were given up, are in the limits. By reading, two restores in a row can still fork: after the first, an edge that was only proposed counts as a holder.

### Two restores

A test then showed that fork's first half. A restored source reads a proposed edge's copy, hears its old holder, and confirms a change with the proposed edge alone, before the old holder has any copy that names it.
The same disk, put back again, then hears only the old holder.

| option | result |
| --- | --- |
| Let only the disk's own holders confirm | Not built. The source stores the wider list, so a plain restart would make the proposed edge one of those |
| Mark the proposed edges in copies and on the disk | Not built. It changes both formats |
| **After a start, every edge that had to be heard must also have a copy from this run** | Built. It needs no stored state, and those edges were all in touch a moment ago |

**Cost.** If such an edge is heard and then lost before its copy arrives, changes are `unknown` until it is back. `RandomHolders` has 30 more worlds, with edges that are heard but get no copy. None of them failed without the mend, so the test of this order of events is what guards it.

## A new set with no plan

The admitting key let a source begin a log with a spare, while a relay that nobody had met was away. That relay may have begun one with the source's lost disk. To delete that rule was not enough, since two of three are a majority anyway.
A plan that has been changed has the same hole, since the log may have begun under a smaller one. So a first command now waits for every named server, except under a set's first plan, where the quorums do intersect.
My first form had the source hear each one itself. Two venues' sources have no link, so that stopped their set for good (`FeedsTest`). A server that another has met now counts, within the old quorum.
To wait under a first plan too would have stopped `extend` while a venue is not yet switched on (`idle-venue-stops-first-command`). The guide runs all its hosts, and has no further step.

`RandomKeepers` used to leave this trigger out, and now has it. Of 2,000 fresh worlds, 0.4.0 lost a `Done` in one and ended stuck in two. The first form of this work lost the same one, and ended stuck in one of those two.
Its world 500087 loses a `Done` with 0.4.0 too: a source's replacement began a log with a new relay, on an operator's command. Its own revoked key shows that the set is not new, so it now needs the admitting key, beside which the `.begun` file lies.
Five scripts admitted a spare before their first command and started it later. They now admit it later.

## A latency that nobody saw

| option | result |
| --- | --- |
| `partial` unless the feed is seen with it | The check tried this. A sound latency at a relay without the feed was `partial` too (`latency-by-address-not-obeyed`) |
| The plan states each feed's least latency | Not built. It leaves out sets with no plan, and sources that run by their own file |
| **Each source tells the servers its least latencies** | Built. That script's four answers took 0.1 s at most, where an unseen one used to wait 4 s for an objection |

The source tells only once the log has keepers, so a set that takes no commands sends nothing. Relays pass the word on, for another venue's source. A server that restarts while the source is down knows nothing, and says `not done`.

The check proposed one list of those that lack the head, for both `current` and the sources that have not heard. They are two questions: a keeper that is a moment behind makes no read old.

## What a change was made from

An old copy of the plan has the same bytes as a correction, so the comparing of lines is gone, and a copy names its plan.

The check's trial used a comment, and took only the stored plan's hash. That breaks three callers that follow the manual of 0.4.0: one that parses the TOML and writes it back, one that goes on editing its own copy,
and one that compares what it fetches with what it sent. So the mark is a key, any mark from the sender's own run of changes is taken, and a token that has the plan to itself gets no mark.
A caller that fetches another's plan and then writes a text afresh must now copy the key. Nothing else could tell it from one that sends an old text.

`after` ignores the keepers' own entries, or a set's first change would always get 409.

## Extra time into the next match

One function compares who would get part of a match without a right to it, before and after a change. `extend`, `grant`, `apply` and rights files use it. An overlap in which every site has both matches is allowed.
One that the plan's own times make is only warned of, since it is stated. `withdraw` and `--undo-since` are never held up by it.
My first form counted a site as having a match if its rights covered that match's time. Extra time that covered the whole of the next match then hid its own sites.

## What was replaced

- A forbidden slate or only input stops its feed, where the source used to drop the whole plan.
- The log's list of operators has a date. Keepers refuse an older key whose name it lacks.
- The log has each revoked token's hash. At first only changes and new tokens waited for the log, so that the status would show while the servers are down. A revoked token could then read, and revoke others.
  Nothing in a state folder shows that it is the newest, so now every call waits for the first reading. That costs the status only if the API starts while no server answers.
  An independent check then saw that the first server may itself be behind, and `old-server-revives-token` got 200 for a revoked token. The first reading must now be one that most keepers vouch for, and the API keeps it beside later ones.
  A server's own word that it is current can be seconds old, so with several keepers they are asked too. To ask at once was not tried: in a new set that waits for every server. So an API that starts while most keepers are down now gives 503.
