# Two muxers with a sooner standby double the sound

**Found** by an independent check, whose report follows. `tests/cases/sound/two-muxers-sooner-standby-doubles-sound.py` shows it.

If one encoder reaches two sources through muxers that pack the sound differently, and the standby's input is 20 ms sooner, the edge plays much of the sound twice and the lead passes six times a second, with no fault and no loss.

**Promise.** No repeats, and `one leader` in docs/promises.md. docs/redundancy.md allows two muxers, and admits a lost or repeated piece of sound only at a takeover. The known issues speak only of takeovers too.

**How it shows.** RTP inputs; the standby's ffmpeg has `-pes_payload_size 1000`. In 14 s the encoder made 658 frames of sound and the edge played 1091. It lost 1 or 2 pictures, which it logged.
The lead passed 85 times ("the last source's input lost frames that this one has"), and the leader raised the false trouble "this source's input loses packets".
With `small`, 13 frames of sound and a picture are lost, and the lead passes 5 times. With `tables`, a PAT and a PMT of the other muxer are spliced in, with the same false trouble; the lead stays.

**Cause** (by reading, not traced). The muxers' bytes are the same at first, and the pictures' packets mostly stay so. The sources lend to each other, and each takes the other's extra packets for its own or the other's loss
(`Splicer`, and `Shadow::holds_more_between`). The guard `is_remuxed_` seems not to get set.

**How often.** 5 of 5; the control, with one muxer, passes 2 of 2. The last release has it too (1061 frames, 85 changes of lead), so none of the new changes brought it in.

**Traced,** with a build that logged its comparisons and could leave out either suspect. There are two causes, and each shows without the other.

1. `Shadow::holds_more_between` takes fewer bytes between two twins for a loss that did not show. Where the other muxer has put its sound elsewhere, the follower takes over, goes back, and signs sound that has been played.
   The guard is not set: all 268 frames that differed had the same first packet and another size, which `Picture::is_remuxed_as` takes for a loss of other tracks' packets. With `small` it is set, but too late.
2. A lender is accepted on one picture's trail, which two muxers have in common. In a pause of its own input the leader then passes on the other muxer's packets: 8 runs of them, 28 with `small` and 2 with `tables`.
   That repeats sound and raises the false trouble. Loans never ask `is_remuxed_`, which with `tables` was set at every frame that differed.

The encoder made 658 frames of sound and 420 pictures. Each row is one run on a busy machine, unless it says otherwise.

| Build | Sound | Pictures | New epochs | False trouble |
|---|---|---|---|---|
| Unchanged | 1091 | 419 | 85 | yes |
| No loans | 1086 | 419 | 87 | no |
| No rule of fewer bytes | 678 | 420 | 1 | yes |
| Neither (2 runs) | 658 | 420 | 1 | no |
| Any whole frame with the same picture in other bytes sets the guard | 658 | 418 | 1 | yes |
| Sound with the same stamp in other bytes sets the guard | 957 | 419 | 63 | yes |
| The same, and no loans | 972 | 419 | 63 | no |

With neither, `small` and `tables` passed too. With no loans alone, `tables` passed once, and once lost a picture, which was logged and has not been traced.

**Tried, and not kept.**

- To drop the rule of fewer bytes and the loans passes the case, but those are what mends one muxer's losses.
- To set the guard on any other size fails the case, since the loans go on. By reading, it would also take one muxer's unseen loss of sound or padding for another muxer, so that the standby would not go back for it.
- Sound with the same stamp in other bytes is a proof that no loss can give. But it needs both muxers to begin a piece at the same frame of sound, and the guard lapses after a group without proof.
  A takeover needs only one frame that is larger. With `small` the lead still passed 3 times, and 6 frames of sound and a picture were lost.

**Why no small fix was found.** A frame in which one muxer has put sound and the other none is, byte for byte, one muxer's frame with a loss. Only later packets tell the two apart, and the takeover and the loan come before those.

**Left to try.** Let a source tell the other that its transport hides no loss, as RTP does not, and apply the rule of fewer bytes only to a leader whose transport may. Accept a lender only once trails have agreed across
pieces of every track, and drop it when an unbroken input of our own contradicts its loan. The first changes the wire, and the second delays mending for one muxer too. Neither was tried.

**Closed.** Loans go [only into a proven hole](../lent-input.md#another-muxers-packets), and a takeover goes by the ledger of pictures. The case and its two variants then passed in every run, five in all.
