# What could leave `control`: older programs did, and the census did not

## The problem

`control` had grown to 10,179 lines by 0.4.0, without its tests, and to 11,219 since. A review named two ways to shrink it: stop serving programs older than 0.4.0, and name the keepers in a signed first entry.

## Programs older than 0.4.0

Gone are the gossip by which servers agreed that all of them could keep the past, the exceptions for an edge that cannot hold a long log, a handover that guessed which feeds to lead, and a guess at a server's head.

- **0.3.0 cannot be refused at the handshake.** Its `Hello` is that of 0.4.0, with the same version and levels 1 to 1, so a higher level would refuse 0.4.0 too. The first difference is a field of the gossip, after the link is up.
  A node that sees that shows a trouble with the peer's name. It does not cut the peer off, which would darken a site that may be playing.
- An upgrade on air from 0.3.0 is refused, since its handover can be told.
- Fields are numbered by their place, and 0.4.0 reads three of them. So `release`, `can_all_keep_past` and `names_leads` are still sent, as constants.
- Two items on the review's list stay. The size at which a copy's volume closes also bounds what each change sends. `has_passed_input` is false in today's handover too, whenever no leg is on air.
- `FiledDocument::keeps_past` stays, since stored entries replay by it.

## Naming the keepers: not built

This is from reading, and no patch was made. The review expected to save 900 lines.

- The log already takes such an entry. `keepers --renew` makes one: the admitting key signs index 1, with no votes, and a keeper may be named without a voting key. So 0.4.0 should accept it.
- It would replace only the first bootstrap: `objection_to_beginning`, `first_voters` and a branch each of `holds_nothing` and `witnesses`, which are about 100 lines.
- Those cannot go while a set of 0.4.0 that has taken no command must take its first one after the upgrade. It has no such entry, and a source's own `extend` has no key to sign one.
- `RandomKeepers` and `RandomOperators` build their sets from keys and rights files, often with no plan. Unchanged, they would give no server a first entry, and so would test only the old way.
- A first entry does not tell a new set from one that has lost its disks, since it lies in the same folder as the key. A keeper with no voting key and an empty disk looks the same in both. It must catch up with all the others,
  and a lone keeper has none, so the `.begun` marks would stay for it.
- Most of the census is about a lone keeper: which other servers may hold a confirmed change, and which source may have replaced it. That comes from a set of two that goes on with one, and not from how the log begins.

So both ways would have stood side by side, and the code would have grown. The saving is more likely in a narrower promise: a set of two needs both servers to decide anything.

## Words

| was | is |
| --- | --- |
| `Seats` | `VoterSet`, whose header says who may vote |
| `Clerk` | `Coordinator` |
| a seating | a reconfiguration, or a bootstrap if the last keepers do not vote on it |
| `undoing`, beside `undo` | `file_review` |

No function that the headers declare was unused.
