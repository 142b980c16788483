# Takeovers on the ledger, and one line of time

Figures are simulated unless they say otherwise. *Lagging worlds* are `worlds splits --seeds 8100001-8100080 --input-dropouts --input-lag --recurring-content --new-routes`.

## The problem

A source had three judges of whether its input was the feed's stream (the shadow, the landmarks and the stamps in a handover), and the edge a fourth. Each went by the pictures' DTS somewhere, so a scrambled
feed stepped back at a takeover. A frame's number was its name, its order and the count of lost pictures, so two epochs that counted differently logged false gaps. And a standby went by its own
times as soon as its input was 200 ms from the feed, so 43 of the 80 lagging worlds played apart in a split.

## What was built

- **The seal has the run and the frame before.** `previous` is a function of the source's input alone, not of the epoch, so a source that never saw the other's frames still joins on without a keyframe.
- **The edge** (`feed/frame_order`) compares positions within a run, and places an epoch by a picture that it has played. One function bounds the pictures between two epochs. The numbers stand if they are within those bounds.
- **The source** (`source/placement`, `source/start`) keeps a ledger of the feed and one of its input, and asks `join`. A leader that cannot start yet opens its epoch, stands at the last picture, and asks again with each frame.
  That replaced three ways of waiting in the publisher.
- **One line of time** (`source/line_of_time`).

## Options for gaining time back

| rule | result |
| --- | --- |
| 4% at once, as before | `skew_in_split` in 43 of the lagging worlds |
| 4% under a signed plan that the follower carries on | Weighed on paper. A split just after the plan is signed leaves the follower without it, and the two sides then part by all of it. A throwaway trial had early frames in 2 worlds |
| 1%, only while the other source answers | `skew_in_split` in 24, all beyond the slack. Spares left 8.2 and 8.3 ms early in 8100051 and 8100057: a source that goes back a second for a lost frame uses the line as it is now |
| **0.5%, the same** | Kept. No plan is signed, and the follower extrapolates nothing |

The price is that a second of delay takes over three minutes to gain, and is never gained while the other source is silent and unrevoked.

## What we guessed wrong

- That a leader could always move above another's numbers when they meet, since edges now drop copies by position. A source that keeps the feed's times goes back behind the old leader's newest number, so it
  moved at nearly every takeover, and the jump cost HLS a part. Counts that fit their positions are left alone, as before.
- That the beacon's landmark made the one in the epoch's start needless. A source that thaws hears only the newest beacon, and could not sign the epoch's first four frames.
- That stamps could count a gap whenever they were within the ledger's memory. After a restart of all nodes, another encoder with the same first stamp left 275 numbers too few.
- That a damaged frame's position could be trusted. A scrap bears the stamp of the picture before it.
- That a second muxer could go back and sign the leader's last frames again, as the same muxer does. Its marks then met the old leader's, and HLS started afresh. It waits for the tip.
- That the beacon's list of pictures would fit. A signed epoch came to 891 bytes, and a routed message holds 826. It needs no certificate beside it, so it now goes without one.

The beacon lists one picture a second and not keyframes, so that two encoders are told apart within a second whatever their groups.

## Slates

Two sources that have each fallen back to one slate have equal pictures, apart by the difference between the two failures. The line of time took that for a lag, and
the match then played up to 2 s late for good (`splits` 1 with `--slate-legs --input-outages`). A source on a slate now measures nothing, and takes over as another encoder would.
In seeds 1 to 30, 13 worlds had late frames before and 12 after. The four that were looked at now have under 20 such frames at an edge, which were not traced.

## Left

- `splits` 5200054 and 7410026 leave 8 and 2 pictures unlogged, and are among [the limits](what-cannot-be-known.md#what-no-parted-source-can-know).
- A source that restarts on a timeline of its own, and then rejoins the old one, does not move its positions on for the time between (`lonely-reboot`). Edges then go by the
  pictures' stamps, which a scrambled feed does not show.
- Legs gain time at 4% whether or not the other source answers, so two sources with legs can still part.
- `splits --any-options` 1 to 80: 17 keep every promise, 5 repeat pictures and 22 have early frames, nearly all of those with legs. In 22, pictures that recur and bear no stamps are paired
  2.2 s off, so the ledger takes a lagging input for a level one. In 9 and 52, a looped clip through two muxers is told apart from itself, and the edge does not place a run while the feed loops.
  In 12 and 31 the input's own times stay early after a leg is held up.

## After all three redesigns

Worlds 8100001 to 8100200, simulated, as released and at ba643805. Messages have other sizes, so each world's packets meet other fates.

| kind | kept every promise, of 200 | missed per million |
| --- | --- | --- |
| `mixed` | 191, then 188 | 185, then 138 |
| `splits` | 193, then 194 | 575, then 112 |
| `splits` with lagging inputs | 47, then 65 | 18,350, then 14,447 |

In the last kind, skew during the split went from 108 worlds to 64, and stray bytes as a frame from 3 to none. A shared RTP number went from 3 to 7, and a segment
with two numbers from 8 to 10. The `takeover` worlds were not run again.
