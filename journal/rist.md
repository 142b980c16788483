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
