# Explicit states in `Source`

## The problem

A review found that a newcomer could not safely change `Source`. It had 50 fields, 14 of them times, and which of them meant anything depended on
`TreeContext::leading`, on whether `claim_` had a value, and on whether `resumes_until_` was `kLongAgo`. No header said who may sign a frame.

The change had to keep every behaviour, so that each seed replays.

## What was done

`source_state.h` has a variant of `Following`, `Resuming`, `Claiming` and `Leading`, and says who signs in each. Resuming is a kind of following and claiming a kind of leading,
since all the code of the one runs in the other. A state's fields are made as it is entered, and code that reads them in another state throws.
`Legacy` became `PreviousEpoch`, and `Understudy` `SpareSigner`.

| step | lines of `src/core/source`, without tests | of those, code |
| --- | --- | --- |
| before, at `166fbaf2` | 7,416 | 5,596 |
| the names and the states, less the `Numberer`'s thirteen forwards to its `Marker` | +70 | +34 |
| what was said twice: a beacon's common fields, a constant, a log's size, a packet's stamp and others | -31 | -28 |

So it is about as large as before, and the review's hope of 1,000 lines fewer is not met. A search for names that nothing uses found none.

`Source` has 40 fields, 7 of them times. Six moved into the states, two of them times. Seven more were only grouped, as `OtherSource` and `LeadersUpgrade`.

Each step was compared with the one before by the whole output, with every node's log and the sources' status each second: 26 random worlds (`takeover`, `splits` and `mixed`,
with and without `--any-options`, and some with slates, lag and outages) and `lossy-inputs`. The states were also compared on six more scenarios, `upgrade` among them. All were the same, byte for byte.

## A wrong guess: that most of the times stand for states

Most outlast a change of state, and to clear them there would change what some world does.

| fields | why they stay outside |
| --- | --- |
| `parted_at_`, `parting_numbers_` | they are told for 700 ms, even if the source leads again meanwhile |
| `LeadersUpgrade` | the other source's notice can come while this one still leads, and a withdrawn claim goes back to the same count |
| `slate_offered_at_`, `slate_followed_until_` | `LeaderWatch` and the counts would take a cleared value for news |
| `is_rival_better_`, `deferred_to_` | a conflict sets them in a follower too |

`yield` sets `must_move_above` and leaves `is_rival_better_` as the last conflict left it, however long ago. By reading, a leader that holds the slate without input could then wait
for input before it opens its epoch. No world has been found that shows it, and it is left as it was. A later check [found it harmless](breaches-under-stalls.md#two-suspicions-about-yield) in its worlds.

## The other source's input as one more leg

The review proposed to drop the second merger, and let `LegMerge` fill a hole from the other source as it does from any leg. This was judged from the code, and not built.

| part | lines | as a leg |
| --- | --- | --- |
| `input_loans` | 457 | stays: it is the protocol that asks for packets, repairs them and minds the uplink |
| `packet_log` | 371 | stays: 0.4.0 asks for a loan by trails, and the two must lend to each other through an upgrade |
| `splicer`, `copy_place` | 918 | could go |

Much of those 918 would come back in `input`:

- `LegMerge` ties a leg at a datagram that begins a picture, and trusts it only after further equal ones. A loan is opened after the hole has shown, and starts at the hole. It would have to start a picture earlier, and send that again within the wait.
- `LegMerge` compares whole datagrams, and a loan compares packets. Two sources whose transports cut the stream differently can lend today, and could not be tied.
- A leg that is silent for 300 ms no longer works, and `LegSelector` may cut to one that does. A loan is silent nearly always, and must never go on air by a cut. It would be a second kind of leg in both classes.
- The `Publisher` and the `SpareSigner` ask the splicer five things about this source's *own* input, such as when it was held up and when a wait for a loan was given up. Those keep two sources from signing different bytes under one name, and would have to come out of `Legs` instead.
- `Legs` is outside the node, and loans go over the node's links.

**Not done.** At best it saves a few hundred lines, on the frame's path, and loses a case that works.
