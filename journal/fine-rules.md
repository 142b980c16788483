# Fine rules, as of 0.5.0

The reference says what these rules mean for an operator. Here they are in full, as they stood there before it was [rewritten](manual.md#a-manual-by-task).

## One clock for several feeds

| when | what happens |
| --- | --- |
| A standby takes some feeds over | They go on from a copy of the clock, so nobody's time moves. A host with feeds of both leaders then keeps two clocks |
| A source has led feeds on two clocks for 10 s | It moves them to one. Edges slew away the difference, which is about their error |
| A source reboots, and sets a feed's time by its encoder | That feed has a clock of its own until it is locked and 10 s have passed |
| A node of 0.4.0 takes a feed | That feed has a clock of its own, until 30 s after the last such node has gone |

## An edge's clock after a restart

A process that was down for under 10 s, with no jump of the date, locks to its saved clock as soon as a peer confirms it. On a new route that takes a second longer,
or 8 s if its peers remember a queue that has gone.

A host that reboots or wakes from suspension locks by the least delays that its peers remember. If the delays are now higher, no packet shows how the rise divides between the directions.
**An edge or relay never locks by a guess that could be over 8 ms wrong.** It reports a stall, logs what would help, and locks as soon as one of these holds:

- Its line is as quick as it was, for a moment.
- Both delays rest where its peers last measured them.
- Its date and the source's put the time within 6 ms of its guess. So does an oscillator that has run on, as through a cut or between two matches.
- On a longer route, the date shows that the two directions' gains differ by under 33 ms. An oscillator can show any difference, for five minutes.

So without a right date, an edge that reboots behind an upload is dark until the upload pauses. One that reboots onto a longer route stays dark on it, until it has
been stopped for an hour and its peers have forgotten the old one. With a right date, the guess itself takes this long:

| it comes back | it waits |
| --- | --- |
| behind a queue, or with its line full both ways (after a restart too) | until one direction is clear, unless both delays rest where they were |
| on a longer route | a hundred times what the round trip has gained, at most about 20 s, and then assumes an equal gain each way. Jitter can double that. It may wait for good on a line that has always had over 6 ms of jitter, or now has over 20 |
| to peers that remember a queue, or a route that had just grown | not at all, if the delays rest where they were; 20 s, if a swinging delay now stands still; otherwise until the delay moves, which a route's never does |
| behind a queue, to peers that last saw both directions slow | until the round trip is too short for a new route, or the queue ends. If the route did grow, it locks about 21 s later, unless the two directions' gains differ by over 24 ms |

A feed's only source takes the time from its neighbours after a reboot, or from its encoder if they agree, which takes a second more on a longer route. It waits 3 s, or as long as a
queue hides the time. In heavy jitter it needs a steady encoder, since the feed will hide the paths' least delays.

## Beginning the log, and keepers that fail

The first command chooses a source and two other servers, if possible relays in different regions. With a plan, two of the first source and the first two relays, by name, must answer.
A new set looks like one whose source has lost its disk. So each server that its files or the command's name must have been met, by that source or by a server that it hears. A revoked relay does not count if most servers answer. A source whose earlier key is revoked also needs a command with the admitting key.
Only under a set's first plan may some never have run, since no older file can have named others. The source itself must have heard so many since it started:

| servers named | 1 | 2 | 3 | 4 | 5 | more |
| --- | --- | --- | --- | --- | --- | --- |
| needed | 1 | 2 | 3 | 3 | 4 | half, rounded up, and one |
| under a first plan, if the command names the admitting key or finds it beside the node's | 1 | 2 | 2 | 3 | 3 | most |

To begin with fewer, run `keepers --renew`. The first command says that it has begun the log.
Servers and commands then leave a `.begun` file beside their keys, if they may write there. Keep it: it stops an empty disk from beginning a second log, and an old one from going on without a change that was `Done`.

| if | then |
| --- | --- |
| a keeper is revoked, leaves the plan, or for 30 s is silent or cannot store the log | The others replace it |
| most keepers are revoked | A source chooses new ones, once their new machines answer, or the plan or the admitting key's folder shows that they have no new keys |
| a keeper restarts | Its disk may be old, so it votes only after catching up with both other keepers, or with the other of two servers. If one of those is dead, changes wait for it. Revoking it ends the wait; of three keepers, at the next command with the admitting key |
| an only server restarts | It catches up with the edges that it last left a sealed copy with, which are up to three, or else with any node, and confirms nothing until each of them has a fresh copy. It also waits for any server that its files name. Revoking such a host, or applying a plan without it, ends the wait |
| an only server's edges come and go | It hands its copies on to other edges once one of the present holders has the new list, so that an old disk still finds them |
| a keeper loses its disk | It votes again once the other two have accepted its new key. An only keeper gets the log back from the relay, or from an edge. A new node key opens an edge's copy too. If 0.3.0 or earlier made the old key, that holds once any command has named the admitting key, or the source has a new folder from `plan` |
| a server cannot read its state folder | It replaces no file there, and takes no part until it can. A damaged file is kept as `NAME.damaged`, and counts as lost |
| the other of two servers is away, or all edges with an only server's copy | A change takes effect at once, but one disk's loss could undo it, so the command says `it is unknown whether`. If they stay away, revoke them or run `keepers --renew` |

## Legs that cannot be placed

- A picture has aired if the same one has within 11 s, whatever its muxer and stamps. One that recurs, as in a still, also needs an equal stamp. A picture that may lie before one that has aired waits too.
  So a different stream can wait for up to 11 s if its stamps lie just before those at a recent break. A file with `loop=1` never waits.
- A fallback that no equal picture places also waits while it may be behind: for 11 s if it shows the still or loop that has aired, and otherwise until it has been heard for as long as the longest hole in the last 11 s.
- If a leg went on air unplaced, in mid-stream and within 10 s of being first heard, it may have leapt ahead. So if it fails in its first 10 s, the feed does not go back to the earlier leg before those are over.
- If a leg went on air within 10 s of being first heard, in mid-stream, it is not left for an earlier one in its first 10 s. That one may be the same stream further behind.

## When a frame ends

A frame whose picture is whole ends after 250 ms of silence. Sound or tables that come later are skipped and logged as one frame, which costs HLS viewers that segment. Only between slides, whose stamps
are over 250 ms apart, do they play as a frame of their own. A frame waits for up to 700 ms, as far as the latency leaves that beyond 400 ms, if its sender sends pictures in lumps, as `ffmpeg -re` does, or has paused inside a frame in the last ten minutes.
So it does if its last datagram was full, and the sender flushes short ones, or if it ends inside a piece of sound. A frame whose sound is still unfinished then is skipped, unless it is a slide. The tables that open an encoder's run are a frame of their own, timed by their arrival.

## Counting losses

Lost pictures are counted by their DTS, or else by a PCR that keeps their period. Arrivals count nothing. Where the size of a loss is not known, edges log a gap for what is surely lost, and a
[`hole`](../docs/status.md) of unknown size. That is so where pictures show neither clock, and where the stamps begin again inside the loss. If a new connection's stamps do not agree with its silence, there is only the `hole`.
A loss of over 10 s is counted only if the stamps have kept time across it, and up to 65,535 frames. Otherwise it is a stall.

In a feed with no pictures, a frame with a hole in its sound is skipped. The lengths and counters of the sound's PES packets show whether a loss took a frame's start. At a constant rate,
a shortfall that only the PCR shows is a `hole`, since the muxer may have paused. Otherwise the gap is as many frames as the stream has just made in the same time and bytes. Where their lengths have varied twofold, as AAC's do in silence, the gap is the least that fits, and the rest is a `hole`. So is a pause that shows no loss, if it has room for another frame of an even stream, or lasts over 500 ms and two frames.

## Slates at a takeover

Only the leader shows the slate, so every site cuts on one frame. Before it falls back to it, it waits for a standby whose input still brings pictures, for up to 11 s.
A source that takes over during a slate starts its own clip afresh, and edges log the break. A standby whose input runs on takes the lead from a source that has fallen back;
if that input has only just returned, after 11 s. When a split heals, a source that holds the slate by command keeps the lead, and otherwise one that has the match on air.
A source that has missed `slate off` holds nothing. If one has missed `slate on`, edges that know of it skip the match from then on, or from a second later if they hear that source all along.
An edge that was down, frozen or cut off at the command skips the match from a second after the command's date.

A clip that starts again is played again, unless it first began under 10 s ago at a restart. Edges then skip what they have played of it, and log that.

## A hot pair's overlap

A hot pair *overlaps* for under 2 s, so that either's death costs no frame. The standby signs for 1.5 s after the leader's last beacon, first spares and then in its own epoch, and goes on from there if it is elected. Meanwhile the leader plays out its term.
Both then sign the same pictures at the same times. Pictures that leave those times, after a hold-up, a change of leg or a cut to the slate, and those after a loss that the other source could not mend, wait for a word from the other source. Without one they are skipped until the overlap is over.
While they are in touch, the leader asks before it signs a picture off those times, or after a loss. If the standby has signed that one otherwise, the leader skips it, and the standby takes over.
A source that restarts, and does not hear the other, signs nothing that came in its first second, since it may have voted just before. Any other successor skips the second that the old lease may have covered.

## HLS numbers and names

Numbers follow from the encoder's time stamps, so sources
that cannot hear each other still agree, unless one of them and the encoder both restart meanwhile. A part whose bytes may differ,
just after one source lost input, gets another name. So do a raw UDP feed's parts while one of its two sources is silent, if the latency is under 1 s or sound comes less often than
every 300 ms. The preload hint for such a part ends in a 404, and a player takes its name from the playlist.
