# RIST without librist

Debian 12's librist is 0.2.7. Eight faults of our RIST inputs and outputs were reproduced at f0c82e3, and I read that version's upstream source to find them.

| fault | cause in librist |
| --- | --- |
| A sender without the `secret` got in, by six GRE headers | It looks for a key only if the sequence bit is set, and decrypts nothing when the nonce is 0 |
| 1 GB leaked in five minutes at 50 Mbps | The sender frees at most nine old packets in each turn of its loop |
| Keyframes left too slowly | It sends about 100 packets in each turn of 5 ms |
| A listener answered from the wrong address; `localaddr` and `interface` did nothing | It sends with a plain `sendto`, binds no caller, and does not hand out its socket |
| GStreamer's first 5 s were lost | It drops data until a report has come, and GStreamer's first comes late |
| A dead receiver was never noticed; `buffer=0` crashed; a thread took priority 99 | Not traced |

It also copies a peer's name of up to 255 bytes into a field of 128, and reads as many requests as a packet claims to hold.

## Options

| option | for | against |
| --- | --- | --- |
| Guard it | It is a package | We already found its socket by listing `/proc/self/fd`, and the filter on it had the hole. No guard mends the leak |
| Run it in a process of its own, behind a proxy of ours | Contains crashes | The proxy must parse the tunnel anyway, and the leak would need restarts on air |
| Carry librist 0.2.12 | Its source checks both bits | Not in Debian 12. A nonce of 0 still skips decryption, and it still keeps its socket |
| GStreamer's elements | A package | Only the simple profile, so no secret |
| **Speak it ourselves** (fd3cca9) | The same sockets as every other transport, no threads, and testable in virtual time | About 1,330 lines to keep, where there were 385, and the risk of differing from other makers |

Only the last was built. RIST is small: RTP, a list of what is lacking, and a GRE header with AES-CTR from OpenSSL.

## The secret

Nothing in the protocol authenticates a packet, so any bytes decrypt to something, and a quarter of them pass for RTP. So a peer's key is
trusted only once it has yielded a well-formed report, which chance does less than once in 2^40, or the SSRC of that peer's running flow.
Nothing is taken from, or sent to, any other caller. Our own packets sent back to us show nothing. A new nonce costs about a millisecond,
so each peer, and all strangers together, get 200 a second.

Someone who can read and alter packets on the way can still flip bits or replay. The protocol cannot prevent that, and the manual says so.

## Against other makers

Real processes, 7.6 Mbps, a 60 ms round trip with 10% loss each way, 330 frames a run, on a shared machine. Frames missing:

| peer | runs | now | f0c82e3 |
| --- | --- | --- | --- |
| librist 0.2.7 and 0.2.12, main profile with and without AES-256, in and out, calling and listening | 16 | 0 | 0 in the 4 that were run |
| the same, simple profile, the sender calling | 4 | 0 | 0 |
| the same, the receiver calling | 4 | all | all |
| `ristsender -n`, which leaves out null packets (0.2.7; 0.2.12) | 2 | 0; 0 | 97; not run |
| from GStreamer's `ristsink` | 1 | 0 | 0 |
| to GStreamer's `ristsrc` | 3 | 2, 0, 0 | 0, 1 |

The simple profile does not provide for a receiver that calls. No hardware was tried. At 50 Mbps an edge stayed at 59 MB for a minute.

## Timing

librist released packets on its own thread, and we dated them as we read them. Now each bears its stamp plus the buffer, tied to our clock
by the quickest trip of the last 5 to 10 s. In virtual time, with 20% loss, 15 ms of jitter and 100 ppm of drift, all of 100,000 packets
are released within 2 ms of that. A receiver is given up after 5 s of silence, as in SRT; until then its frames count as sent.

## Against the specifications

An independent check compared the code with librist's source, and with TR-06-1 and TR-06-2 at second hand, since their text was not at hand.

| what it found | now |
| --- | --- |
| In a group, GStreamer's receiver sends its requests to the group's next port | An output joins that port. The receiver lacked 7% of the frames, and now none of 390 |
| The wait before a first request was always 5 ms | `reorder-buffer` sets it, and otherwise it is learned. See below |
| `timing-mode`, `max-retries`, `session-timeout` and others were dropped | Each has its effect, or is refused ([url-options.md](url-options.md)) |
| The full datagram mode was thrown away in silence | An input takes it over IPv4, and answers in it. Tried only with a stand-in, since librist does not send a feed that way |
| No keep-alives were sent, and they made no peer | Both. With a secret, a keep-alive makes a peer only if it has a JSON text, since its other bytes could be any |
| A flow with only odd SSRCs was dropped in silence | An odd SSRC marks a repair only once the flow has had an even one |
| Up to 200 ranges in a request, where 16 are allowed | 16 in each part of a report |
| No report block, no counts in a sender's report, and an echo's padding was not returned | All three are sent |
| `virt-dst-port` was refused | It and `virt-src-port` set the ports of what we send. An input takes any port, as librist's does |
| A caller took a new port after 6 s of silence, which cost frames each time | It keeps its port. See below |
| The extension to 32-bit sequence numbers is neither read nor asked by | **Left.** A packet with the extension plays, and a request with it is served by its low 16 bits. So repair reaches back 65,000 packets, which is 3.4 s of the fastest feed. librist and GStreamer reach no further |

Whatever else a peer keeps sending for 2 s without being understood is now logged with the reason, by one function.

I guessed that an input in a group had the mirror fault, and made it send its requests to the group. But the released program already lost
nothing from `ristsink` or `ristsender`, which both hear requests at their own addresses, and source-specific multicast would not carry
ours to the group. So that was taken out again.

### Reordering

| wait before the first request | bonded paths 60 ms apart | one path |
| --- | --- | --- |
| 5 ms | Half the feed is sent twice | Best |
| 70 ms, as TR-06-1 suggests | Right up to that difference | Takes 65 ms from every repair, which is most of a short buffer |
| **5 ms plus 1.25 times the longest that a packet has lately come late unasked** | No request after the first second, for 15 to 200 ms (simulated) | As 5 ms |

On a short path a repair overtakes the slow original, so the original must count even when its place has been filled.

### No way back

A longer time-out would only lose frames less often. A caller now never gives up a socket for silence alone. It makes a second call
beside the first, from a new port and to each of the name's addresses in turn, with its reports and one packet in 80 ms. It moves only if that one is answered.
librist's receiver lost 0 of 839 frames in either profile. It still starts anew if its name has moved, or if it has several addresses
and either none has answered yet or `localport` allows only one call.

### Does the feed arrive?

A receiver goes on reporting when nothing reaches it, so frames were billed as played.

| proof | against |
| --- | --- |
| The report block's highest number | librist always writes 0 there |
| Requests that go on until a packet's time | librist gives up after 20, long before that. A receiver that gets nothing asks for nothing |
| An answered echo | A tunnel that drops large packets passes it |
| **An answered echo, padded to the size of the feed's packets** | About four more packets a second. GStreamer answers no echoes, so there a change in the report block's last date must do |

## libsrt against its documents

| what the check found | now |
| --- | --- |
| The send buffer was sized by the URL's latency, which the receiver may raise | libsrt's limit is its largest, which costs nothing until it fills. The writer sets the real one by the agreed latency and the packets' size |
| `maxbw=0` made keyframes up to 250 ms late, with no log line | That is what the option is documented to do. The output now warns when the wait exceeds the receiver's latency |
| A listener reads the reason for a refusal from libsrt's log text | **Left.** 1.5.1 tells a listener in no other way. If the text changes, only that log line is lost, and `Srt.BothEndsSayWhyACallIsRefusedAndKeepTheSecret` fails |
