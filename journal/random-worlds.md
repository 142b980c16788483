# What the random worlds found

## The problem

With parity and a warm standby in place (`02b22b5`), the given scenarios lost no frame in the
simulator. But all of them share one geography, one feed and roomy links, and we had tuned against them.
So we had the simulator make its own worlds: 3 to 30 edges, relays anywhere, tight uplinks, keyframes of
20 frames, a fault at any instant (`lockstep-lab worlds`, `7fa78a9`). They are small on purpose. One costs
about 3 s of a core, so a thousand fit between two edits, and a failure is short enough to read.

All figures here are simulated. "Kept" means that every promise held at every edge. A world has 1,080 to
2,700 frames, so one to three missed frames at one edge break it.

| commit | `mixed` seeds | kept | missed per million |
| --- | --- | --- | --- |
| `7fa78a9`, plain NAKs | 1 to 200 | 82 | 3,665 |
| `bc383ff`, parity and standby | 1 to 120 | 100 | 2,519 |
| `d19200e` | 121 to 320 | 189 | 145 |
| `b4ce421` | 1001 to 2000 | 930 | 164 |
| `79bf078` | 2001 to 4000 | 1,894 | 68 |

The generator and the encoder changed a little between rows. [catching-up.md](catching-up.md) and
[address-change.md](address-change.md) go on from the last. Today's figures are in `docs/results.md`.

## Wrong output

These matter most, and no given scenario showed any of them.

| what left an edge | cause | cure |
| --- | --- | --- |
| the tail of a picture, as a frame | a source restarted in mid-frame behind an encoder that paces its packets | such a tail is marked damaged |
| the head of a picture, as a frame | the input stopped in mid-picture, and the wait for silence ended the frame as good | `f9953ca` |
| one picture twice | two sources gave it different numbers, and capture times microseconds apart | a new epoch's first frame must be clearly later (`56cad88`) |
| a skip with no gap in the log | a source counted on from a stale beacon's time, which was 300 ms ahead of its newest frame | count from the newest capture (`8895a0c`) |
| single frames 8 to 17 ms early | a thin feed of nearly equal frames passed for constant-rate, and was stamped by its PCR | the DTS wins when it fits |

## Collapses

Most of the lost frames came from states that fed themselves, not from bad luck.

**Catching up looked like starving.** A new parent sends the oldest holes first, so its newest frame does
not rise, so the child left it, and the next one began again. On a downlink of five feeds an edge changed
parent four times a second for the whole run and played 20% of the frames (seed 67). A parent that has
the feed and is sending is now left alone (`6f45879`, `d19200e`).

**Riding the deadline.** A child that came with nothing was fed from the oldest frame. Each was then at
its last chance, cost several times its size in parity, and made the next one late too. It now starts
one repair round clear of the deadline (`16a82ab`). The first two worlds that we tried got worse, and we
nearly dropped the change. The same fault over 48 worlds (the source isolated for 3 s) showed otherwise:

| | recovery, median | worst | frames missed |
| --- | --- | --- | --- |
| from the oldest frame | 1,550 ms | 3,117 ms | 301 |
| one round clear | 633 ms | 1,567 ms | 1 |

A change reshuffles every later draw, so one world says little about a fix. Forcing one fault on many
worlds, with `--set`, says much.

**Edges rushed a new source.** In a takeover every edge sees the new source ahead of its relay, and
insisted on it. The source let them in up to its bare limit, and its relays fell behind. We first blamed
the cost of parity while catching up, and made it cheaper (`8895a0c`), which hardly moved these worlds.
Printing the source's status five times a second showed seven children where there should have been two.
With the uplink kept for the relays (`f938836`), the worst edge of six worlds went from 66, 50, 95, 64, 98
and 58 frames to 0, 9, 0, 0, 0 and 1. Two others got worse, from 46 to 78 and from 209 to 275.

**A source that nobody heard took the lead.** A muted source still hears probes, took that for contact,
opened a higher epoch, and on its return overthrew the source that had been working. It now needs proof
of having been heard (`56cad88`): over 100 `takeover` worlds, 13,490 frames missed became 3,191. Sources
that had just yielded, or that only edges joined, also unseated each other (`28f2a33`).

**Slow to see, slow to forgive.** A path that drops large packets stayed healthy for 1.5 s, because each
frame's short last symbol still came. Four such tails in a row now give it away. A rate limit that was
wrongly found during a flapping fault grew by 4% a step and took 20 s to lift. It now grows faster with
each clean step, which is cheap, since what a full queue drops never takes up the link (`d19200e`).

**A full downlink misled a restarted clock.** Catching up at 99% of a stated downlink keeps a queue standing
on it, just while the edge takes its first clock samples, so it locked 20 ms off (`mixed` seed 2239, a downlink
of three feeds). Forcing that restart on 60 seeds broke the skew gate in 6. With the first 700 ms sent at 80% of
the downlink it broke in 1; at 60%, in none of 120, though one was 14 ms off. The price is a slower return on
such links: the median went from 400 to 1,650 ms. On a downlink of 1.6 feeds it helps (19 of 30 became 8) and
does not cure, and every such run also misses frames, before and after.

## What the lab got wrong

- We assumed that the tables before the first picture belong to no frame. The source numbers them, and
  the checker blamed the product for being off by one.
- The encoder never padded a picture's last packet. Real ones do, and it is the only sign that a picture
  is whole, so some partial frames were the lab's doing. Others remained, and were real.
- Tying a log line to a frame by its time slipped when a gap came just before a change of epoch. The
  checker now prefers the frame that its own count leads to.

## Left as it is

- With one relay there is no warm standby, and its failure can cost frames. The edge says so beforehand.
- Three faults left here were mended later: a leader's short dropout ([input-dropouts.md](input-dropouts.md)),
  a loss of exactly 16 packets, which we took for the cause of a cut frame in 8 worlds of 4,000
  ([input-loss.md](input-loss.md)), and a first frame stamped one datagram late
  ([capture-time.md](capture-time.md)).
- At `79bf078`, 106 of 2,000 `mixed` worlds still break a promise, 42 of them among the 221 with fewer
  than two relays. Most lose a few frames when a relay is throttled or an edge's address changes. Not
  explained: skew of 17 to 23 ms (`mixed` 2239, 2741, 3165; `takeover` 3425), a frame that the checker
  finds 950 ms early (`takeover` 3702), and gaps logged twice or amiss (`takeover` 2815, 3293, 3836).

## Slow spells and one-way faults

At `a9436cb`, with `--slow-spells --one-way-faults --new-routes` and seeds 6000101 to 6000250, 135 `mixed`, 105 `ailing` and 123 `takeover` worlds kept every promise. None had a wrong,
mistimed or unlogged frame. An edge took over 2 s to return in 7, 7 and 4 of them. In the first fourteen that was 2.0 to 2.7 s, but for 4.4 s in `mixed` 6000237.

We read six of the worlds. Two had a reboot behind a download. Two that lost hundreds of frames had 23 ms of jitter and lines of about two feeds with downloads; `ailing` 6000156 still
loses 159 at one edge with every other fault taken out. One had two encoders and both sources ailing at once. No fix was tried.

## Legs, muxers, loops and other streams

Bugs of identity and order were being found one at a time by hand, since no world had a second leg, a second muxer, a loop or a
feed without pictures. Ten options now add those (`e851bbdf`), and `--any-options` draws some for each seed. Legs go through the
program's own sender lock, RTP reader and merge. Each option has its own dice, so older seeds give the worlds that they gave.

The judge had to learn three things. A second muxer's frame is another name for the same place. A loop's frame has one place in each
round, and the time of its output tells which, so rounds are drawn longer than twice any lag. A slate's frames must be whole and use
up numbers, but have no place. We first tried to give them places as a second encoder's, and no order fits: the feed may return on
a slower leg, at a picture from before the slate began.

It also got stricter. Pictures that no source had needed no line in the log, which hid `loss-without-stamps-unlogged`; now a hole in
one run of the encoder needs one. Skew was put down to a split from 200 ms of lag on, and now only beyond the slack.

One first result was the judge's fault. With sound alone and no fault, 5 of 8 worlds had frames up to 29 ms early. With no DTS the
source smooths along the PCR, by up to the 50 ms that the design allows, and this encoder's bursts do not keep to their PCR.

At `e851bbdf`, `worlds splits --seeds 1-200 --any-options` kept every promise in 47 worlds:

| breach | worlds | breach | worlds |
| --- | --- | --- | --- |
| `corrupt` | 5 | `unlogged` | 49 |
| `partial` | 4 | `false_gap` | 29 |
| `repeated` | 20 | `name_reused` | 4 |
| `out_of_order` | 20 | `segment_renumbered` | 18 |
| `early` | 37 | `rtp_reused` | 15 |
| `late` | 24 | `part_differs` | 11 |
| `skew` | 27 | `missed` | 112 |

## An input that overflows before a takeover

With 48 feeds and a takeover, the simulator reported a partial frame and a number that did not rise. All feeds shared one socket
buffer, and their keyframes fell together. We shrank that buffer to 40 datagrams for one feed, and ran 40 seeds each way:

| input | with a takeover | with none |
| --- | --- | --- |
| raw UDP | `partial` and `unlogged` in 19 | the same 19 |
| RTP | neither | neither |

So the takeover had no part in it. The partial frame of the 48 feeds lacked 224 packets, a multiple of 16, which no counter shows and the manual
lists as harm that leaves no mark. The number that did not rise was in a feed that had earlier lost a whole picture with no line in
the log. The judge counts such a picture and the source does not, so we take that breach for its echo; no small world gave one.
A real source would have known of both losses, since the kernel says when a socket overflows. The lab now says so too, and each feed has its own buffer.

## After the ledger

At `23667c1d`, 500 fresh worlds with `--any-options` gave the table in `docs/results.md`. 334 had no wrong, repeated, reordered or mistimed frame, no skew within the slack, no
step back and no unlogged skip. Of the `splits` worlds, those failed most often that had sound alone (29 of 42), two muxers (47 of 87), legs (86 of 167) or few stamps (29 of 59),
against 137 of all 400. The smallest are below. None was traced, so some may be the judge's.

| breach | `splits` seeds, with `--any-options` |
| --- | --- |
| wrong or partial | 9200108 (few stamps), 9200161 (sound alone), 9200387 (scrambled) |
| repeated | 9200204, 9200207 (two muxers and a lag) |
| early, late or apart | 9200053 (sound alone), 9200216, 9200397 (legs) |
| a number that steps back | 9200309 (slates) |
| unlogged | 9200274 (an outage of 131 pictures) |

That table was, for 400 `splits`, 50 `takeover` and 50 `hiccups`: kept 146, 21, 14; wrong or partial 17, 2, 3; repeated or reordered 39, 5, 9; early or late 63, 8, 5; skew 43, 2, 2; unlogged 58, 6, 9; false gap 45, 6, 7.

## After hosts came to own their lines

The named scenarios of scarce capacity got better, and the random worlds got worse. Each build ran with its own judge, and the newer one also calls a flood a breach.

| seeds | e880e01: kept; frames missed | ec583051 |
| --- | --- | --- |
| `mixed` 9500001 to 9500600 | 560; 1,311 | 542; **4,346** |
| `takeover` 9500201 to 9500600 | 352; 3,765 | 347; **5,466** |

`either-source`, seed 9003, missed 173 frames, where `ba643805` missed none. None of this is traced. The meters of uplinks and downlinks and the new choice of backups were each judged on 60 to 100 worlds, and never all together.
