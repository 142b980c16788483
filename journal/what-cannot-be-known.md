# What cannot be known

[The limits](../docs/limits.md) say what can go wrong in these cases. This is the argument, as of 0.5.0, that no design could do better:
each time, two different situations give a host the same evidence. It stood in the limits, where readers could not find the effect for the argument.

## What no keeper can know

Each row has two situations that the servers cannot tell apart, since they have the same files and get the same packets. So a command ends alike in both.

| no other log exists | another log has a confirmed change | the command |
| --- | --- | --- |
| One keeper is dead, and a second has restarted | The first is cut off, and the second has an old disk | changes nothing |
| The only other server was admitted, and has never run | It is cut off, and the source has an empty disk | changes nothing |
| The set's only server has restarted, and its edges are down | It has an old disk, and its edges are cut off | changes nothing |
| A source with no plan is the only server, and hears no edge. The command cannot see the admitting key's folder | It is cut off with an empty disk, and its key file is older than the other servers | changes nothing |
| All keepers have restarted, or both of two servers | Each that had the change has an old or empty disk, and no edge that saw it is in touch. The `.begun` files of the command and its server are old too | is done |
| An only server has restarted, and hears each edge that it remembers | Its disk is from before it met any edge. Or those that it remembers were all away when `keepers --renew`, a revocation or a second server took their place. Its `.begun` file and the command's are old too | is done |
| The set is new, and each server that the source's files and the command's name has been met | The source is installed anew, and is cut off with servers that have not held the log. Neither its key nor the command's has a `.begun` file | is done, and says that it has begun a log |

In the rows that are done, every store that the command reaches is as it was before the change. To refuse would stop a set after each power cut, or at its first command.
When the two logs meet, an alarm names each lost change.

## What no vote or revocation can ensure

| what can happen | why no design prevents it | what is done |
| --- | --- | --- |
| A source that is cut off from most keepers airs its old inputs, and the sites that hear only it miss a `switch`, `slate`, `end` or `withdraw` | A cut looks just like those keepers' death. If rights were leases, two dead keepers would darken every site until `keepers --renew` | The command names each source that was not seen to have the change. A right with an end stops by itself |
| A site that hears of `end` or `withdraw` more than the latency late plays on until it does | The same holds for a slow line. Those commands act at once, so they give no notice | The same |
| A `switch` that ended as unknown takes effect after its time | One keeper's vote may be half of a majority that sites have obeyed, so it cannot be dropped. A second round would only move the doubt | Keepers give no new vote to an overdue switch, and a majority closes an open vote after 5 s |
| One of three keepers votes twice, and forks the log | Two majorities of three share only one keeper. It takes a subverted server to do that, and would take four keepers to outvote it | The fork raises an alarm |
| An edge with an empty disk that reaches only a revoked source plays its feed | It has no memory and no other witness. To demand a second server would stop every set of one, and any first start in a split | It stops once it meets any other node |
| A host that a plan's `listen` has cut off from every server goes back to its former settings | It cannot tell the setting's fault from the line's, and to stay would leave it out of reach of any correction | It says so, and takes the plan again if going back did not help |
| A call to the API that a proxy has held up takes effect after a later change, if it has no `after` | It has the same bytes as a new call | With [`after`](../docs/api.md#changes-that-cross) it is refused |

A source cannot obey `slate on` before it hears of it. One that stays in touch but hears late has signed the match meanwhile, and edges that have not heard either play it.
An edge that has heard skips it from a second later. It cannot skip more, since it cannot know when the command was given: dates can be wrong, and those frames look like the ones that a prompt source had already signed.

## What no clock can know

If a path is *d* slower one way and *d* quicker back, every packet leaves and arrives just as if an oscillator were *d* off. An edge that comes back to a slower line
[waits until something shows the time](../docs/clocks.md#after-a-restart). In these cases nothing tells it that there is anything to wait for:

| the edge is wrong by *d* | what mends it |
| --- | --- |
| Its only path is that uneven. Two such edges were 18 ms apart, behind 375 ms that are 5% uneven (simulated) | A second path, or a [trusted clock](../docs/clocks.md#the-limit-that-no-protocol-can-see) in its region |
| While it reboots, *d* of its line's delay moves to the other direction, and the round trip stays exactly as it was | The same |
| It reboots onto a longer route, and its date is *d* off, but within 16.5 ms of what an even route would give. NTP over an uneven route does that | A time server on the site |

In each case *d* can be over a frame. To refuse would leave that edge dark for good.
The stated `clock_error_ms` allows for a path that is 18% uneven, and `clock_bound_ms` for any.

A rate takes time to show, and a restart has 2 s. So an edge whose oscillator is several percent off can play up to 18 ms apart for a moment after a restart (simulated).
It stops once it [sees the rate](bugs/fast-oscillator-plays-early.md), which in heavy jitter it may never do.

## What no lone twin can know

A [channel's](../docs/feeds.md#a-channel-outputs-that-change-feed) RTP and HLS numbers run on from its earlier cuts. A twin that missed one, and hears nothing from the other, cannot tell whether that one is dead or
only out of reach. To wait would leave the site dark in the first case. So it leaps to the feed's own count, shows a trouble, and leaps on to its twin's numbers when it hears them.
Twins that both lose their disks at once know nothing of the numbers that went out before. They send no RTP for 1 s, so none comes again sooner than that.

No RTP number may step back, so a leap to a lower count goes round all 65,536 numbers, and a number can come again after 1.5 s. Its time stamp then differs.

## What no parted source can know

A source that is cut off from the other cannot tell these situations apart, since it gets the same input and hears the same.

| one world | the other | what it does |
| --- | --- | --- |
| The other source has died, together with most of the roll. It must play, or every site is dark | The other plays on with the larger side of a split | It stalls, and names [the override](../docs/redundancy.md#when-the-network-splits) |
| Its input falls silent, and comes back from an encoder that has restarted. No picture was made in between | Its input failed first, and the encoder made some more for the other source | Edges log a stall and a `hole`, and no gap |
| On raw UDP the stamps skip pictures that the encoder never made | They were lost in a multiple of 16 packets, with none of another track | Edges log a `hole`, and no gap |
| The encoder stutters, and the leader dies in that burst | Only the standby's input is held up, just as the two are parted | It signs them as spares, late by as much, so sites that have the leader's copies are that far apart until the burst ends |
| It has just started with another encoder, which follows the same time code | It is the other source's encoder, but no picture is known to both | It cuts in at a keyframe, under HLS numbers and names of its own |
| It has just started with a clip that the other source played from its start a few seconds ago | Its input lags, and is going through that same start late | Edges skip what they have played, and log it |

## What an input cannot show

In each row two different things bring the source the same bytes at the same times, so it must treat them alike.

| one world | the other | what the source does |
| --- | --- | --- |
| On raw UDP, a paced sender spreads a picture over the time of one that its encoder left out | A multiple of 16 packets is lost, and joins one picture's head to the next one's tail | It skips and logs that picture, up to three times in ten minutes, since a wrong picture is worse. The case `paced-skip-costs-picture` shows it |
| On raw UDP, a picture is whole, and states no length | It had a multiple of 16 packets more, which were lost with no trace in any counter, stamp or pace | It plays the picture, since to doubt it is to doubt every one |
| On raw UDP, the encoder leaves out some pictures, and no table or sound falls between them | Those pictures are lost, and are a multiple of 16 packets | Edges log a `hole`. It is a gap only if another PID's counter jumps within 120 ms |
| The only leg, whose RTP numbers do not run on if it has any, loses the end of one run of the encoder and the start of the next | The encoder was stopped for more of that time | It logs one frame and a `hole` if it joins the new run between keyframes, and otherwise a discontinuity |
| The only leg returns in mid-run from another encoder | It returns through a muxer with other stamps | If the stamps do not fit the silence, it logs one frame and a `hole`. With sound alone that opens with tables, it logs a discontinuity |
| The only leg returns by a faster way | It returns through a muxer whose stamps are up to 1 s later | It logs a `hole`, and no gap |
| A loss of scrambled fields ends before a first field | It ends before a second, which bears no stamp | It counts by the PCR if the next field has one, and otherwise logs a `hole` |
| The stream comes later after a loss | The loss hid one program's step back | It smooths that as a delay, so frames can leave up to 50 ms early. To stop smoothing after every loss would part two sources, of which only one has lost anything |
| A restarted encoder's first stamps lie just before those at a recent break | A slower sender brings what was lost at that break | It passes over those pictures, and logs a `hole` |
| A slower second sender is first heard at the very first picture of the encoder's run | A clip starts again | It skips what has aired in the last 11 s, unless that clip has looped before |
| A slower leg is still in a run that ended before the source's first picture | It carries another encoder | If the leg on air stops, it cuts to that leg. No picture plays twice, but that run's end plays out of order |
| The encoder stops, or shows a slide, after a whole picture or a whole piece of sound | More sound, tables or null packets of that frame are held up | It plays the picture on time. It skips the rest when that comes, and logs a gap of one frame |

RTP, SRT and RIST rule out the first four.

In the last row, only a silence ends the frame, and what would tell the worlds apart comes after the frame is due. The first world is how ffmpeg ends every clip and every slide: it states no picture's length,
pads a picture's last packet, sends each piece of sound by a write of its own, and marks no end of the stream. The size of the last datagram is no sign, since a short one can come before more sound, and one clip in seven ends in a full one.
So a rule that withholds the frame in the second world withholds every slide and every last picture too. What plays is whole, and what is skipped is logged.
