# Twins that compare their channels

## The problem

A [channel's](channel.md) RTP and HLS numbers are a feed's own plus a lead that depends on every earlier cut. Independent checks found seven ways for a site's two hosts to
come to different leads or stamps, or to leap for nothing. In three of them no trouble was shown. Each host judged alone whether it could be sure, and every such rule had a hole.

## Options

| option | verdict |
| --- | --- |
| Mend each rule | A twin that was down at a cut has nothing to go by, and the next hole would be silent again |
| `trials/twin-asks-twin.patch`: a twin that is unsure asks | It misses twins that are both sure. It also put a site's other hosts into each edge's view. Every entry of the log has the root of all views, so that would have changed what the last release's logs must hash to. Found by reading, as it was being ported |
| Twins say how they stand, at every change and once a second | Chosen |

A note is signed by its edge, and goes through every server that both are linked to. The server checks that both are of one site, since an edge's view cannot show that. So a relay and an edge together can
make a site's numbers leap. A server of the last release drops notes, and twins then behave much as they did.

## The rules

- **RTP.** A host that had every cut stands above twins that agreed, those above one that guessed, and that above one that waits. Of equals, the higher count stands. So a twin that comes back never moves one that played on.
  They agree on all 64 bits, since FEC's matrix goes by those.
- **Waiting.** A host that is unsure withholds frames from RTP outputs and viewers for up to 1 s. Recordings and other outputs get them. It does not wait for a twin that it has never heard in 3 s of playing,
  or not in the last 30 s, or that is idle as a feed begins.
- **A feed that has stopped.** An idle host says where its numbers ended, so both know the furthest end before the cut, and run on from it.
- **HLS.** No count may step back, so the higher stands.
- **Stamps** follow the signed date until twins hear each other. They then agree on a frame, 120 ahead, from which stamps are the feed's own plus a lead. To begin so at once would have parted a new twin from one of the last release.
- **Dates.** If the next feed's dates are ahead by over 6 ms, its keyframe leaves before the old feed's last frames. Twins agree beforehand on the larger of their two measures, and end the old feed so much sooner.
  To go by local deadlines would leave a race wherever two encoders tick together.

## Measured

`ChannelTwins.WhateverEachMisses...` (simulated) plays days of 30 s with two cuts. One twin has two faults beside them, the other has one on half of the days, and a tenth of the notes are lost.
On seeds 10,001 to 12,000, no number or name had two contents, the twins always came to agree, and a twin with no fault never waited.

The wait cost 8,480 of 4,572,434 frames at one host or the other, and at most 59 in a day. On 217 days, all with faults at both hosts, 2,467 frames left by RTP from neither. Those used to leave under a guess.

The first 1,500 seeds had 7 days with a number used twice:

| days | cause | mend |
| --- | --- | --- |
| 1 | A twin stored the lead that it held while waiting, which was just short of the other's, and restarted | It stores the guess |
| 1 | A twin restarted 140 ms before a cut between feeds whose dates differ | It goes by its own measure until it hears |
| 5 | Two that were traced: both leapt, some frames apart, through the same numbers on the way. The other three went with the same mend | Stops on the way lie on a grid about the goal |

An independent check then found [two](bugs/restarted-twin-moves-sound-twin.md) [holes](bugs/returning-twin-guesses-at-long-latency.md). With dead feeds and small datagrams added to the days, 15 of 1,500 failed.
Those that were traced had these causes:

- A twin's word that it was idle was believed when it was old, and by a host that had a hole of its own.
- A host ran on from its own end, though its restarted twin had sent more.
- Two feeds gave the frames on either side of a cut one name, and `RtpNumbering` took the second for the first.
- The test asked that a host with no fault never wait. After a dead feed it needs its twin's word, so that is now asked only of the other days.

One day is left, seed 878, on which one number comes twice within a second. On fresh seeds, 20,001 to 22,000, so did 3 and 4 numbers on two days, 21,317 and 21,914, which were not traced. The twins always came to agree.
There the wait cost 6,785 of 4,441,114 frames at one host or the other, and 2,925 at both, on 255 days.

## The days that are left, traced

Seeds 20,001 to 24,000 have four days with a number used twice.

| seed | cause |
| --- | --- |
| 21,317, and 878 | A switch to the same feed takes a small lead to 0. Both go round the circle, and one lands just past its own last number, on those that the other had sent |
| 23,257 | One twin lost that switch's keyframe, and kept the small lead meanwhile |
| 23,084 | A twin restarted while it waited, and used its stored guess at once |
| 23,561 | Both lost their disks at once, and were back within a second. Neither can know what was sent |

`trials/twins-keep-clear.patch` mends the first three, and was not applied. With it the twins' paced numbers stay one apart on seed 22,944, a number steps back on seed 93, and
`Cutter.ATwinThatHasFilledALongerLatencyComesBackToTheFeedsNumbers` fails. Those were not traced.

## Wrong guesses

The stamps' lead was at first not stored, since a restarted twin was thought to hear the other before its first frame. `channel-changes-feed` then found the twins' datagrams to differ. It passed once the lead was stored and a twin asked sooner.

## Left

A twin that hears nothing from the other still has to guess, also after a feed that has stopped. See [the limits](what-cannot-be-known.md#what-no-lone-twin-can-know).

## No reset for a switch

A switch to the same feed still sent both twins round the circle to a lead of 0, which dates from before they compared their numbers. On the way round they met each other's numbers.
The step back had another cause: a restarted twin took the other's lead for frames of a replaced leader, whose count lay before the cut.

Now such a switch moves no RTP number. A twin's word says from which count its leads hold, and a twin that has sent nothing gives a lower frame no number. A stored guess stays a guess after a restart.

| simulated random days, seeds 30,001 to 34,000 | fail |
| --- | --- |
| before, by an independent check | 7 |
| after | 1 |

That check traced the day that is left, 32,750 here: both twins lose their disks at once, and nobody knows what was sent.
Its trial kept the count at the cut for the whole turn. A new timeline counts from lower down, and would then have kept a restarted twin silent, so the word has the lowest count so far. That is by reading.

**Cost.** A switch no longer joins the RTP numbers of twins that cannot hear each other. They say that they differ. A pair of 0.4.0 and this was not tried.

## Both lose their disks

One random day in 4,000 gave two frames one RTP number within a second (seed 32750, simulated). Both twins had restarted with empty disks. Each waits a second for the other's numbers, but on hearing that the other had none either, both began at once.

| option | verdict |
| --- | --- |
| Call it a limit | It stood so for a while. But the output could have been withheld |
| Begin at a random lead | Not tried. It makes a collision rare, and the twins need a further word to agree on it |
| **Two twins that know nothing both wait their whole second** | Chosen. None of the same 4,000 days fails |

**Cost.** Twins that start together on a running feed, with no stored numbers, send RTP up to a second later.
