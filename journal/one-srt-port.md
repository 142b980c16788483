# One SRT port, and takers at hubs

## The problem

An independent check tried 0.4.0 as a host broadcaster would. Each SRT taker needed a hand-written URL and port for each feed and hub: 480 for 60 takers, four feeds and two hubs.
A channel could not be a taker's, anyone with a passphrase could attach 16 receivers, and 59 receivers cost 191 threads, with 26% of a core for idle listeners.
Another found that 47 decoders which were switched off cost a working one 88 of 999 frames.

## The port

| option | why not |
| --- | --- |
| Each listener binds the port, and libsrt shares its socket | libsrt allows one listener for each socket |
| Route an accepted caller by its stream id | A reload can fall between the handshake and the accept. The caller would have shown the old URL's passphrase, and get the new one's feed |
| **Route it to the very URL that judged its handshake** | chosen. If that has gone or been replaced, the caller is dropped, and calls again |

libsrt's listen callback can set nearly every option on the new socket. What it cannot belongs to the UDP socket, or is said before the stream id is heard, as `pbkeylen` is. Sharers must agree on those.

An output's thread starts with its first receiver and ends with its last. The first plan was a thread that opens the listener and then ends. That would have started 9,600 threads at each start of a hub with 200 takers and 48 feeds,
all polling for the last program in an upgrade. So a listener is only an entry in its port's table. That hub has 14 threads and 63 MB with nobody connected.
It takes 18% of a core while all 200 have a right to a feed on air, nearly all of it to account for their frames.

To hang up on a killed run's peers, a node reads their ids from copies of the packets that it sends. A receiver without a right is sent one packet a second, and a hub cannot copy 150,000 meanwhile. The id is now read from the handshake's answer.

## Callers

libsrt ends a port's two threads under the lock that every send needs, and each try had a new port. Ports are now kept for 30 s and shared by up to 16 calls: 0 of 999 frames are lost beside 47 dead peers.
Two calls to one peer never share one, since some listeners tell callers apart by address. At first a kept port left ended calls on record for good, which two older tests caught.

## What a receiver costs

`bench/hub.py`, on loopback, where the sender also pays for the kernel's receiving. Figures are percents of a core for each receiver, with a passphrase. srt-live-transmit 1.5.1 runs one process for each.

| change | machine | before | after |
| --- | --- | --- | --- |
| libsrt on GnuTLS in place of OpenSSL, 20 at 8 Mbps | 3 busy cores; three runs and one | 2.86 to 3.09 | 1.46 |
| Eight sockets in place of one, 200 at 8 Mbps | 32 quiet cores, three runs each | the sending thread at 99%, and receivers got 3 MB of 9 | the threads at 200 to 250% together, and receivers got 99.3 to 99.8% or more |
| Tending when a frame wakes the thread; asking libsrt once for what is settled | not measured by themselves | | |

The first surprise was that the same library cost three times as much in our sending thread as in srt-live-transmit's. Debian builds it twice, and the OpenSSL build calls `AES_encrypt` for each block, which uses no AES instructions.

The kernel deals callers out to the sockets by their addresses (`SO_REUSEPORT`). A socket that joins or leaves the group would move live connections, so all are bound before any listens, and closed ones leave the next group alone.

| in the end | hub | srt-live-transmit | receivers' bytes |
| --- | --- | --- | --- |
| 200 at 8 Mbps (60 for the other), 32 quiet cores, three runs | 2.06 to 2.36 | 2.57 to 2.68 | **not all whole**: most lacked up to 0.2% in two runs, and 0.7% in one where the host stalled. The hub logged 10 to 75 gaps |
| the same on 12 busy cores, one run | 1.26 | 1.36 | all 200 equal, and no gap |
| 40 at 60 Mbps (20 for the other), 32 quiet cores, three runs | 13.5 to 14.4 | 8.6 to 8.7 | all equal |
| 14 at 60 Mbps, 12 busy cores, one run | 6.7 | 5.3 | all equal |

So the aim of no more than srt-live-transmit is met at 8 Mbps, and missed at 60. The cause of the gaps on 32 cores was not found, as those runs kept no log.
The guess is the same for both: every `srt_sendmsg2` takes one lock for the whole process, and all outputs wake at once.

**What failed.** Letting only one output, or three, hand a frame to libsrt at a time. On 12 cores, one run each, that moved 14 at 60 Mbps from 6.7 to 6.2 and 6.3, and 200 at 4 Mbps from 0.91 to 1.08 and 1.05 ([the patch](trials/srt-turns.patch)).
The next step would be a sender of our own, which encrypts a frame once for each taker and sends it in one call.

## Takers

| decision | the other way | why |
| --- | --- | --- |
| A hub's file has one table for each taker, and the hub makes the streams | `plan` writes a URL for each feed | 2,880 URLs for 60 takers and 48 feeds, and none for a feed that a grant unseals |
| The passphrase is a keyed hash of the name, under the set's seal | a file for each | Every copy of the plan's folder, and the API, agree without another file to lose. Servers know the seal, but they have the feed anyway |
| A taker's channel is the edge's own class, without RTP and HLS numbers | a second, simpler switch | One set of rules for cuts. The numbers would copy each frame for each taker |
| A receiver may connect without a right | refuse it | Readiness must be known before kick-off |
| A right's languages hold for the feed, and rights to one feed must agree | for the match | A grant on the day would have none, and a match's times move |
| A hub gets its takers' planned rights | every feed | Its own outputs and viewers would have them all |
| A hub taker is marked by a fact of its own | a field in the host's fact | Servers of 0.4.0 must come to the same bytes for each edge's view |

Three wrong answers were found on the way.

- A taker has two outputs for a feed, and the record counts a frame as missed once all that it knew of have dropped it. An idle channel that was not yet known dropped two or three frames that the feed's stream delivered. The channel now answers for every frame.
- A hub that has just started believes in no table, which allows all. When the table came, it took that for the end of a right, and hung up. It now hangs up only on a stream that has carried a frame.
- A waiting feed counted as standby only while the channel had a receiver. An independent check showed that a taker with two feeds then missed both while it was away.

That check also tried wrong ids and passphrases, a change of languages and of passphrase, switches, a withdrawal and an upgrade, and found them as documented.

## Sixty takers

`statements-through-a-hubs-death` passes in a lane. On the true clock, on an overloaded machine, a hub woke late for ten frames. The receivers got them, and the statements had them as missed and ours.
A taker's record takes the edge's gaps as its own, and never learns that its output sent such a frame. That was a known issue, and is [mended](statements.md#late-frames).
With that, the case passed three runs of three on the true clock, on four busy processors that stalled. In each, the steady taker `tv8` had no frame missed, and its statement was within one frame of what it got.
Of three more runs, on a later build and a shared machine, one failed. Takers on both hubs lacked two frames, where the case allows none. The statements that were read had both as missed, and their played frames equalled what the receivers got.
A stall of over the 400 ms of latency would do that, but the logs were not kept, so the cause is not known.

At `80d1df13`, three runs side by side on a quiet machine, with ten cores each, all passed: no statement of the 60 was wrong.

## Left as it is

An upgrade of a hub makes its receivers call again, which cost 17 to 25 frames at 25 fps. libsrt cannot pass a connection to another process.
