# One number for each picture

All figures are simulated, unless they come from the audit.

## The problem

At `90a684c`, 11 takeover worlds had a false or missing log line, and the audit had found an HLS name with two contents.
We expected several faults in the edge's log. Eight worlds and the HLS name had one root: a source numbered what reached it, and not
what the encoder made.

| worlds | what happened | at fault | cure |
| --- | --- | --- | --- |
| 100044, 100788, 102198, 103040, 103111, 104510, 107659 | Silence ended a picture, and a late loan brought the rest as a second frame. Edges logged two for one. We read five of the logs | the source | one number a picture |
| 100794 | A leader's input lost five pictures, so its numbers lagged. An edge passed over the new epoch's names for played pictures, then played on in the old epoch with a silent hole | the source, and the edge | the same; and numbers are passed over only in their own epoch |
| 105578 | A lag of 181 pictures, which the new rule did not remove, probably as the counter hid the loss. The edge logged them under the old names, and a third epoch then jumped over those numbers | the checker | numbers that an epoch jumps over count as spent |
| 105557 | Two encoders' frames 28 ms apart shared a slot, and frames 5 ms apart did not. The edge's output had no hole | the checker | at a change of encoder it counts by time |
| 108002 | A restarted edge took 16 s to lock, and an edge that had never played reported no stall | the edge | it says why after 6 s, or after 1 s if it is cut off |

The audit also saw 10 spent numbers logged for one skipped picture. The edge had divided the time between two epochs by a frame's span,
which is a millisecond in an encoder's burst. It now counts by the stamps. Between two encoders only time can count, and a pause of theirs
then passed for skipped pictures. So time now counts only up to the new epoch's first frame, played or not, and numbers from there.

## The rule

Across a loss, the time stamps say how many pictures are missing, and each gets a number (`a1c6b81`). A pause with no sign of loss is the
encoder's, and gets none (`2add93a`). Before, a standby counted any long pause as a hole, and the audit saw 29 pictures logged that were never made.

| how lost pictures reach the edge's log | why not, or why |
| --- | --- |
| A damaged frame for each, at its own time | After a long loss they are overdue, and edges blame the network |
| The same, all just before the next picture | The feed's measured frame rate goes wild |
| **The next frame says how many came before it** | Two bytes a frame, and nothing more to send |

Only the last was built. After 10 s the count stops: a feed whose link is off between matches has not lost an hour of pictures.

## HLS names

A part is served only if its numbers run unbroken from the part before to the part after, so it now has every picture that the source
knows of. The audit's own case was a part whose head was lost, mended in `7533b5d`. A sibling remained: an input that was silent for
over 250 ms and came back at a picture's start left no mark at all.

That does not make two contents impossible. Two leaders still differ if one loses only audio or tables, or loses whole pictures with no
sign in the counter. Three things are wanted, and only two can be had:

| names | one content a name | one name a place in a split | a part can be hinted |
| --- | --- | --- | --- |
| a hash of the part | yes | yes, for equal inputs | no |
| the epoch | yes | no | yes |
| **the segment's start** | for all that a source can tell | yes | yes |

Naming a part apart when it lacks audio was weighed too. Over raw UDP that loss shows only at the next audio packet, which may be in the next part.
