# Wrong and missing log lines

All figures are simulated, unless a row says otherwise.

## The problem

Every frame is output or logged as a gap, once, with its cause. At `79bf078`, 20 of 4,000 random worlds broke
that or the rule for stalls, and 11 had an early or late frame. We expected faults in playout's counting. Most
were echoes of something else, since the checker counts frames by content and one wrong frame shifts its count.

## What each was

We ran `takeover` 2001 to 3200 at `15f8ef8`, both kinds 2001 to 2800 at `1a3c31c`, and 400 worlds with up to eight
more edges killed, paused or cut off within 2 s of another fault.

| seen as | worlds | cause | cure |
| --- | --- | --- | --- |
| `false_gap`, `unlogged` | `takeover` 2298, 2388, 2401, 2886, 3171 | a cut or spliced frame from the input, which the checker cannot count | at the input |
| `unlogged` | `takeover` 3836 | by its timing, tables sent as a frame by a restarted source | at the input |
| `late` | `takeover` 3158; `mixed` 2032, 2373, 2659 | a restarted source's first frame, 7 to 9 ms late at all edges alike | at the input |
| `false_gap` | `takeover` 2815, 3293; 2569 and 3082 went with them | two sources had numbered the pictures differently, and the edge logged the later epoch's frames whose numbers it had spent | a cause of their own (`03e12e2`); the checker now goes by epoch and number (`1a3c31c`) |
| one name in two gaps | the audit, on real processes | after a freeze, a new epoch's frames came after their gap, and were taken for that case | `03e12e2` |
| "this host woke too late" | the audit, on real processes | a step of the clock had left the frame overdue | `03e12e2` |
| the same | a standby that mends a leader's loss | an old epoch's later picture waited at the head of the queue, and held up the new one's | `ade12db` |
| `no_resume` | `mixed` 2787 | the edge was killed while stalled, and the new program knows of no stall | the checker takes its `playing` (`0dfa043`) |

## Numbers that another source has used

Numbers only rise at an edge. If it has played number 1497 of one epoch, and the next epoch gives 1443 to the
next picture, 55 frames cannot be played. They have names, so they need a line; but that line repeats numbers.

Leaving it out would have satisfied the checker, and left a second of silence unexplained. Playing by time
instead of by number loses the same 55 frames. So they are logged, as one run, with a cause that a reader of the
log can set apart.

| how they are found | what happened |
| --- | --- |
| as each arrives (`03e12e2`) | In `takeover` 3751 that named 73 frames, of which the earlier epoch went on to show all but 9. |
| when each one's deadline has passed (`468150f`) | Exactly the 9. But on real processes a healed split skipped 14 pictures with no line, probably since none of them had arrived. |
| **from the capture times either side of the change** | Needs no arrivals, and is the least code. It takes the frames in the hole to be evenly spaced. |

The opposite case is a later epoch that numbers higher. In the audit an edge played consecutive pictures as 4492 and 4588, and logged
and counted the 95 numbers between. Numbers are now passed over without a line if the time stamps show the very next picture, or the
frame is a copy of one that was played. Capture times could not show that: in a burst, 95 pictures fit into one frame's time.

In an encoder's burst, pictures are 1 ms apart, and the 4 ms between two sources' times were logged as three pictures that had in fact been
played. A hole of under 8 ms now counts as none.

If the new epoch *begins* at the next number, the pictures in between have no name in it. They are then logged
under the old epoch's names, as far as the edge had received those; of others it cannot know.

The checker still finds one `unlogged` frame in 2 of 250 worlds with a second encoder (`takeover` 51 and 198, `--set
source.second_encoder=true`). There the edge's frames left at their usual spacing across the cut-over, so nothing
was skipped. We take it for the way in which the checker pairs two encoders' frames, and left it strict.

Neither verdict comes back at `f25bca8`, on those seeds or in `takeover` 1 to 300 with a second encoder. Nor does the one `name_reused` verdict (case seed 777144955
of `takeovers`, tried with each of the seven sets of faults that the seed can have had). So their cause was never shown.
