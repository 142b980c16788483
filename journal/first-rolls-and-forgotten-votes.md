# First rolls, and votes that a restart forgets

Figures are simulated unless they say otherwise.

**Problem.** Two known ways remained for two sources to sign at once: [a feed that nobody has taken](lease-and-lent-clocks-on-real-processes.md#a-feed-that-nobody-has-taken-can-have-two-leaders), and [a restart just after a vote](last-wrong-sources.md#left).

## A feed that nobody has taken

The leader made no roll without seats while any relay or edge had a link to it, since that node might run 0.4.0. It could tell that only of a node that took the feed and did not vote.
The handshake now says whether a node's release votes, and only a node that does not say so holds the roll back.

The new random test then needed a second rule. An edge that asked for the feed and heard no answer passed for one of 0.4.0, and so lifted the lease. A linked node is now taken at its handshake's word there too.

| rules | worlds of `FirstMatch` with two encoders on air |
| --- | --- |
| neither | 83 of 150, before the test's deaf edge was timed to be heard first |
| the first | 11 of 100 |
| both | 0 of 100 |

On real processes, `first-match-has-two-leaders` failed both runs with the old program, in which the two sites aired different encoders. It passed five runs in a row with the new one.

### What it costs

With no seats, only the first source can sign alone. On real processes, with that source killed 9 s before the feed's first match, one run each:

| the edges run | before | after |
| --- | --- | --- |
| 0.4.0 | the standby plays | the standby plays |
| this release | the standby plays | it logs `no_lease`, and sites play 0.7 s after `take-lease` |

The standby logs that only once an edge asks for the feed, some 5 s before the match. The command is taken earlier too.

In virtual time, the first source was killed at each 0.2 s after three edges first took the feed, with and without two relays. The standby was hot.

| one way, on every path | the standby stalls if the death comes within | edges first play after |
| --- | --- | --- |
| 2 ms | 0.4 s | 0.4 s |
| 40 ms | 0.6 s | 1.4 to 1.6 s |
| 120 ms | 1.6 s | over 2.4 s |

So no edge that had played went dark. The same trial in the first 4 s of a new set gave the same outcomes before and after. In both, one death at 1.6 s, with relays 120 ms away, left the set dark. It was not traced.

### Options that were not built

| option | why not |
| --- | --- |
| Drop the guard | A set with edges of 0.4.0 would stall where it plays today |
| Make the roll after a few seconds, and lift it when a taker is mute | Only sources in touch can lift it, and the stall comes when one is dead |
| Have the relays open every feed, and seat them | It would spare the standby. But a dead standby could then stall the first source, if the match's edges wake too few relays. And every relay would open every feed |

## Votes that a restart forgets

A restarted source waits out the vote that it may have cast, with two exceptions: it is back within 0.5 s of its own last beacon, or the last beacon shows a fence under the roll that it holds. Each trusted a beacon that may not have been the last.

| option | outcome |
| --- | --- |
| No exception for a quick restart | `takeover` 9600017 misses 391 frames |
| No exception under the other's fence | `dark/standby-returns` misses 100 frames, and is back after 2.2 s |
| No vote for 0.5 s after leading | An earlier trial lost 14 frames at a kick-off |
| No vote until the disk confirms that it is stored | Not built. Every takeover would wait for a disk, and a hung one would keep the sources apart |
| Such a vote is provisional | Chosen |

A provisional vote says that the voter has stopped signing, which is what lets the successor begin at once. It promises nothing of the future. The roll does that, since a voter that has answered the successor makes any other source wait.
So the successor needs the roll's ballots, but need not wait for them to begin. After 0.55 s the source's vote is enough again.

Each rule was left out alone, in the sixteen instances of the random tests that let a restarted source use its exceptions.

| left out | instances that fail |
| --- | --- |
| nothing | 0 |
| A vote is provisional just after leading | 7 |
| A fenced source's vote is, until its siding is stored | 9 |
| A fenced leader takes a vote as firm only with a stored siding | 12 |
| A stored siding ends the exception for a fence | 12 |
| A quick restart counts only if that beacon had the lease | 0. It was found by reading, and has a test of its own |

With all of them, 2,000 random worlds and 7,200 of a meeting and a restart had no overlap.

### What it costs

A new roll waits until the vote is firm, so a fence ends 0.55 s later. A second failure in that time costs more. Forty plain `takeover` worlds ran from seed 91000000, with 941,000 frames due:

| program | missed | worlds that keep every promise | wrong |
| --- | --- | --- | --- |
| before this entry | 2,694 | 30 | 0 |
| with it, but every vote taken as firm | 2,270 | 31 | 0 |
| with it | 3,325 | 30 | 0 |

The last two rows have the same day's other changes to sources too. Two worlds got clearly worse, and are as before when every vote is firm.
In 91000035 the leader dies and returns, and its successor is cut off a second later: 1,230 frames for 222. In 91000010 the successor is cut from a region 0.6 s after the leader thaws: 114 for none.

### What failed, and wrong guesses

- **Every vote for a source that is apart was to be provisional.** By reading, an upgraded leader, which always starts apart, would then have outrun the lease that it inherits. It was not built.
- **A vote erased the time of leading**, by assigning the whole record. The new random test found that in its first run.
- **The horizon moved back when a source learnt a roll from the other**, in one world of 800. That roll ended its author's fence, and the voters that were left knew nothing of the author's last lease. Only a proposed roll had kept the horizon. The fault needs no restart's exception.
- **The two changes together moved the horizon to the present.** A roll that was agreed while the leader lacked the lease set the horizon to that moment. A provisional vote for a first roll with no seats is such an agreement.
  A cold successor then waited 10 s for repeats from there, and not from the last frame: 7.8 s longer in the one seed that was traced. `ASourcesCopyWithoutAnEncoderDarkensNobody` failed in three of its five seeds. The agreement now waits for the lease or a firm vote, and both rolls bind until then.
- **The first script for real processes passed with the old program.** Edges open a feed about 5 s before their match, and its relay took the feed from the start. Either gives the roll seats.

### A test that passed by luck

`ManyFeedsOnScarceLinesStayExact` demands every frame of `feeds` 5. The handshake's new byte alone, with no new rule, made it miss 236, and with all of this entry it misses one.
That world was then run with twelve seeds for its packets. The old program broke a promise in three, and missed 893 frames. The new one does in five, and misses 288.

A rate replaced the demand for a while: at most three of the first eight seeds, which both programs give. That was looser for the world's own seed, so the demand is back.
The frame is one of the first after the leader's death, at an edge that a full relay turns away 30 ms before the deadline.

[A trial](trials/no-fence-in-touch.patch) kept a leader from becoming fenced while the sources are in touch. The world then missed nothing, but only by a new draw, and the trial's gain was not measured.
An unrelated mend of `OwnView` then drew it afresh again: 254 frames, with the trial or without. So it stayed a trial, and the loss at a takeover on scarce lines is not mended.
Its main cause was [found later](full-relays-and-first-copies.md).

### Left

- A disk that takes over 0.55 s to store a siding is [a limit](../docs/limits.md#sources-in-a-split), like any old disk.
- A restarted source waits out the term of the last beacon that it finds, but slow answers may have lengthened the term since. That is older than these rules, and `ARestartedSourceWaitsOutATermThatHasGrownUnseen` shows it.
  A source could store that its terms are long before a leader relies on that. It was not built, since it delays the longer term just as an overload begins, and that needs a trial with full processors.

## A false line in the log

"The input broke while the other source was out of touch" was logged whenever the leader left its epoch at a break that the other source had not filled. After a new sender the two have no stream in common yet, so neither lends.
The new epoch is right, since the standby's spares may differ. The line now says only what the leader knows: that the other source did not fill the break.

## The open simulations

These counts moved between `166fbaf2` and the release, with all of its mends together. Most are other draws of the packets, and only the first was looked into.

| simulation | before | after |
| --- | --- | --- |
| `either-source` 9003 | 11 missed | **4,680**: 78 at each edge, when the leader freezes 0.5 s after the other source has thawed. That fits the 0.55 s of provisional votes, but was not traced |
| `early-with-fields-on-legs` | 138 missed | 498, and 3 slow recoveries. It is 186 without the wait for a leader's fence to end |
| lagging `splits` 5000057; 5100015 | none | 256; 20 missed |
| `plan-on-a-full-uplink` | none | 2 `control_ignored` |
| `feeds` 8 | none | 6 flooded |
| `feeds` 9500031; 31600019 | 101; 3,483 missed | none; 171 |
| `mixed` 1210 | 1 missed | none |
