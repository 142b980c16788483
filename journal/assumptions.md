# The code against the manuals of what it uses

**Problem.** The calls to Linux and the libraries had been written from memory and run on one kind of
machine. Each was read against its manual and, where that was silent, its source. Every suspected fault
was then made to happen before it was mended.

| subject | read |
| --- | --- |
| Linux | send(2), recvmmsg(2), accept(2), vmsplice(2) and ip(7) of man-pages 6.03; the UDP send paths and `sendmmsg` in Debian's 6.1.197 |
| libsrt 1.5.1 | its API, option and statistics pages; the receive buffer, live mode and FEC sources |
| OpenSSL 3.0 | EVP_EncryptInit(3ssl), on AEAD |
| libsodium 1.0.18 | `sodium_init`'s source, and its manual as bindings quote it |
| intel-ipsec-mb 1.3, ISA-L 2.30 | their headers, and how each picks its routines |
| Noise, revision 34 | sections 4 and 5 |
| HLS | draft-pantos-hls-rfc8216bis of May 2026: sections 3, 6.2, and the tags of 4.4 that we write. It replaces RFC 8216, which was not read apart |

## What was wrong

| we assumed | in fact | seen | mended |
| --- | --- | --- | --- |
| A send that succeeds has left | Linux hides `ENOBUFS` from a full device queue, and an 8 MiB socket buffer outruns that queue | keyframes left in part, counted as sent | e1b8e07 |
| A frame that finds no room soon gets it | it waited without limit, and then left late | by reading; now tested | e1b8e07 |
| A refused run can go one by one at once | the socket fills | 50 of 134 datagrams dropped on a narrow, slow route | 8ba9820 |
| `EIO` is about the host | it is about the route: one peer behind IPsec ended the offload for all | by reading | 8ba9820 |
| intel-ipsec-mb picks routines that run | it reads CPUID but never XCR0 | `SIGILL` at the first handshake where the kernel has AVX off | ba53209 |
| libsodium needs starting only for keys | it wants that before any call; random bytes came first | by reading; no test can see it | ba53209 |
| An SRT message is one packet, as the manual says | under an `mss` of 1,360 libsrt splits it | 60 of 60 frames called damaged | 4fb890d |
| Every kernel has IPv6 | only the UDP port fell back | an edge with viewers did not start | 4ebd08b |
| HLS parts may age by the clock | what is listed must be served, and the list stands still in a pause | 404 for all older entries after a break of 15 minutes | 87d8647 |
| A request gives only a path | RFC 9112 allows the whole URL | 401 | 87d8647 |
| Only a jump in time is a discontinuity | so is a change of tracks | no tag | 2a3a264 |
| Every feed finishes a group of pictures | a looped clip with one keyframe does not | no playlist, ever | 25e1855 |

The last was found by accident, by the clip that the test under systemd plays.

Our first mend for SRT believed the manual that `pktseq` numbers a message's first packet. The source gives the
last, and 25 of 32 frames were still damaged. Message numbers looked simpler, but FEC rebuilds every packet as
message 1.

## A frame through a short queue

A real source and edge, 21 Mbps with keyframes of 420 kB, about 17.5 MB through a `tbf` of 1 Gbps that holds
150 kB. Bytes that the edge recorded and the decoder did not get, one run for each figure:

| | `burst 128k` | `burst 16k` |
| --- | --- | --- |
| before | 1,029,300 | 296,476 |
| **`IP_RECVERR`, and try again in 250 µs** (e1b8e07) | 0 | 162,808 |
| the same, and no offload once the queue has filled (807f1e8) | | 548,208 and 150,776 |
| `pace=1` | | 0 |

With a small `burst` the shaper cuts up each 64 kB message itself, and reports success if it kept any part. At
that speed it always keeps some, so the third row's rule never fired. Giving up the offload at every output would
close the hole, but puts a packet's trip through the kernel for every datagram on the thread that plays, one
output after another. That was not built. The docs name the case and its cure.

`IP_RECVERR` has a price: an ICMP answer to any earlier datagram fails the next send. The writer discards those
and tries again, so a decoder that is off is still no failure. The node's own port does without it, since a drop
there is repaired like any other.

So a frame leaves in one system call only if it fits the socket's buffer and the card's queue, and, without the
offload, has at most 1,024 datagrams.

## What held

- `sendmmsg` loses an error that follows a success, and the sender already met it again. A firewall's `EPERM`, or a
  missing, prohibited or black-holed route, costs only its own datagrams; that is now tested.
- 64 segments and 65,487 bytes are within every limit that we found. The receive side's control data fits its buffer.
- Pages lent by `vmsplice` are never written again. A network error from `accept` delays other clients by 100 ms at most.
- OpenSSL's GCM is driven in the manual's order, and text that fails its tag is never used.
- Noise: the name's padding, HKDF, the nonces and a fresh ephemeral key for each handshake. We depart from it
  once, on purpose: a message that fails to read does not end the handshake.
- ISA-L takes any length and alignment, and a group of 128 members and 128 rows decodes.
- HLS: the lengths of parts, hold-back, blocking reload, hints, and how long media stay.

`lab/hosts` carries a clip through real nodes on six emulated processors, down to one with only SSE3, and under a
library that takes away segmentation, checksum offload or IPv6. Before these mends it failed without IPv6 and with
AVX off.

## Left as it is

- An SRT receiver that cannot get a packet in time skips it and tells nobody, so it can give part of a frame.
  Freezing one for 50 ms in a burst cost nothing, and for 150 ms cost 316 packets, at a latency of 120 ms. The edge
  can warn only of what libsrt drops at its own end.
- A libsrt listener on `0.0.0.0` answers from the address that the route picks, and a caller of any other hears
  nothing. A listener for each address would mend it, at two threads each and a watch for new addresses.
- Addresses have no IPv6 zone, so a peer cannot be link-local.
- HLS and HTTP rules that we do not follow are in docs/viewers.md and docs/limits.md. A signed date can also step back when the source's
  host is set right, which makes a playlist's dates overlap.

## The package

`packaging/test/boot` installs it on a minimal Debian 12 with its own kernel and systemd, under emulation. All three
roles ran under the unit with real-time priority and locked memory, over a card with no offloads, and reloaded,
restarted, upgraded and were removed as documented. The test makes any filtered system call fatal, and none was made.
The unit could not listen on port 80 or 443; it now can, and `systemd-analyze security` went from 3.9 to 1.8 (21ba75b).
