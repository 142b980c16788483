# Every lie about every field

## The problem
Seven ways in which one admitted node harmed others had been found by hand, and the old `node` fuzzer had missed all of them.
It changed random bytes for 20 ms, could not reseal a routed message, and asked only that a lying *edge* cost no frame.
The code that pulls the feed had since been rewritten, so the seven cases alone would have proved little.

## How lies are told
`lab/intruders/lies.cpp` walks each message's `fields()` and bends one field in up to ten ways: about 3,200 lies. A liar
with its own key tells one to every peer, and sends the message unasked where it has no reason to.

| option | cost | finds |
| --- | --- | --- |
| a fresh cluster for each lie | 0.3 s to start each | everything |
| each lie in turn on one cluster, for 12 ms | 2 s for each place of the liar | crashes, and harm that one packet does. A liar that has been caught is no longer heard |
| each lie in a `fork` of one running cluster | 0.09 s a try | everything, and each try replays alone |

The tests use the second, and `fuzz/tell_lies` the third. All figures here are simulated: 1.8 Mbps, 2% loss.

## The seven cases
| case | at `f25bca8` | now |
| --- | --- | --- |
| an edge's correction for another region | moved by 5 s | 0.00 ms |
| a relay's invented senders | a region off air | 0.00 ms |
| one stray sequence number | 177 frames | 0, on three seeds |
| headers with a latency of 0 | 324 of 2,400 frames | 0 |
| sums that never settle | the source never leads | 7,200 of 7,200 frames |
| an overstated need | the source sends 2.9 times as much | 1.25 times |
| an expired source key | 3 s without a leader | 0 frames |

## What the sweep found
Of 11,456 tries, 13 did harm. All were in the head of a data packet, from the main supplier. I had expected the offer and
the order, with their thirty unsigned numbers, but a false offer only changes who is asked first.

| lie | cost | rule |
| --- | --- | --- |
| a constant added to every sequence number | up to 65 frames in 2 s: genuine frames verified in the wrong places | The signature covers the frame's first number, and a frame can be cut in only one way. It adds no byte. |
| one false "last symbol" bit | 1 frame: throwing it away also forgot the true last symbol | Count symbols only, and look at the one where the count ends. |
| every symbol under one number | 1 to 5 frames: the liar spoiled the same frame after each repair | A supplier that contradicts itself or a verified symbol is blamed, and all that it has sent unverified is dropped. |

After those mends the whole sweep was run again at 6a0757a, with the liar in each of its five places: 0 of 47,685 tries did harm
(`tell_lies PLACE "" 3 SEED`, for seeds 1 to 3).

Two more take several fields at once, and came from reading the code with those in mind.

| lie | cost | rule |
| --- | --- | --- |
| symbols that fit together and never end a frame | not measured; nothing would be left to ask for, and nobody blamed | Beacons show where a frame must have ended. |
| one symbol withheld, and a forgery of another repeated | 2 frames on two seeds of three | While a backup is being asked, it alone supplies a spoiled frame. |

My first test of the last one passed with no change to the product. Its liar sent the forgery only when asked, and so lost the race.
Assembling each supplier's symbols apart would need no turns, but would double the memory and forbid sharing parity.

## Sites and trusted clocks
No rule can tell a true trusted clock from a claimed one, since the clock's job is to show what the network cannot see. The same
holds for twins. So the operator says. A field in the certificate would change the format of key files, and need a new
key for each move. The signed table of rights already listed sites and reaches every node, so it lists trusted clocks too, and
`lockstep plan` always signs one.

At first, files written by hand went by each node's word, which left a liar 8 ms of a region's time and a place among any site's
hosts. We looked for a bound that needs no signature, and each failed on paper:

| rule | fault |
| --- | --- |
| heed claimed clocks only if every region has one | the liar completes the set, or invents a region to void them all |
| two clocks in a region must agree | one for each region, as the manual says, stops working just the same |
| an unsigned site has at most two hosts | the liar joins a site of one, and replacing a host splits an honest site |

So nothing unsigned counts. A node's name is signed, so `oslo-2` may claim `oslo` with no table. For clocks there is no such
sign, and `lockstep trust` is a step of the upgrade. The node whose claim is ignored says which command to run.

## The keyframe bit
A relay that flipped a symbol's keyframe bit could mislead the choice of frames on a thin line below it. The signed frame has the
same bit, but could not be compared with it: the first symbol leaves before the first slice has been read, so the two may honestly
differ. The symbols' bit is now fixed when the first leaves, and signed with the frame's place (6a0757a). It adds no byte.
