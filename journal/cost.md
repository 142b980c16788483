# What a relay and an edge cost

What followed is in [cost-of-a-crowd.md](cost-of-a-crowd.md).

**Problem.** With encryption on, a relay with 60 edges should take a quarter of libsrt's CPU (a third with
a paced encoder) and hold a packet for under 5 ms, and one core should feed 400 edges. The baseline
(0d1e3af) already had `sendmmsg` and segmentation offload, and took 0.36 of libsrt's.

Figures are from `bench-cost` on an idle 32-vCPU EPYC virtual machine, three short runs each, in percent
of a core. Profiles are from a busy shared Xeon.

## Sealing
OpenSSL was 24% of the relay's profile, much of it looking up parameters by name. One packet of 1,174
bytes, copy included (`bench-sealing` in b887f2b, one run on the Xeon):

| for each child | ns |
| --- | --- |
| libsodium ChaCha20-Poly1305 | 2,087 |
| encrypt once, then libsodium Poly1305 | 1,141 |
| OpenSSL 3.0 AES-256-GCM (AES-128: 892) | 872 |
| encrypt once, then OpenSSL GMAC | 631 |
| libgcrypt AES-256-GCM | 593 |
| intel-ipsec-mb AES-256-GCM, without AVX-512 | 322 |
| **intel-ipsec-mb AES-256-GCM** | **182** |
| encrypt once, then intel-ipsec-mb GMAC | 123 |
| the copy alone | 84 |

We expected to need encrypt-once. The library mattered far more than the design: encrypt-once would save
another 0.3% of a core at 60 edges, and needs a shared key that changes at each revocation. Each link keeps
its own key. OpenSSL stays for processors that intel-ipsec-mb does not cover.

## Wake-ups
On a virtual machine a wake-up costs tens of microseconds, and a third of an edge's profile was in the
scheduler. It woke 500 times a second: for arrivals, for clock probes, and twice for each deadline, since
sleeps stopped short in case a time daemon had slewed the timer's clock. Now it reads its port only at its
10 ms tick and at frames, and kernel stamps keep the arrival times: 165 a second (1494c4b, f83aa73).

## What did not help the relay
| tried | relay, bursty |
| --- | --- |
| sending after 256 kB is queued, as it does | 18.0 to 20.3 |
| after 64, 32 or 8 kB, to stay in the cache | 17.5 to 20.4 |
| setting don't-fragment, which spares choosing an IP id (3% of the profile) | 18.1 to 18.8, in a quieter batch |
| gathering for 3.6 ms instead of 3 | 17.8 to 17.9, but p99 in the relay 5.4 to 6.3 ms |
| paths with no jitter, so that a frame arrives in one piece | 18.2 to 20.3 |

The first four were settings of a throwaway build. We had also expected that holding news for 3 ms from its
arrival, instead of sending on a 3 ms grid, would halve the sends. They went from 207 to 195 a second for
each child. A relay at 1 Mbps still takes 11 to 13%, so most of the cost is for each send and each
wake-up, not for each byte; fewer sends need a longer wait than the 5 ms allows.

## Hundreds of children
The first run with 400 edges played nothing, in the simulator too: the source spent its whole uplink
answering edges that were searching for the feed. Those answers now have a tenth of it.

The relay then collapsed in four runs of six at 400 and 500 edges (5a0b0f7). A turn read for only 250 us
once a timer was due, which protects an edge's deadlines, and then sent for many milliseconds. We took it
that unheard children asked all the more. A server now reads for up to twice as long as it last sent,
and above 100 children gathers for up to 10 ms (2cb0fd2). None of six runs collapsed after that, and 400 edges went
from 107-110% of a core to 84-87%. These runs have a bare loopback as the last hop, since the emulator
cannot carry that many edges.

Sealing is now so cheap that only the system calls go to other threads (1494c4b). They are joined at the
end of each turn, so the protocol core stays on one thread and no turn's packets overtake another's.

## A core that is taken away
On virtual machines every missed frame was the hypervisor taking the edge's core for 5 to 20 ms. A second
thread on another core takes the whole turn, under the loop's lock, 0.6 ms after a frame is overdue
(2b866e1). Side by side on the busy Xeon, 20 edges logged 32 such gaps with it and 54 without. Handing
frames to that thread in advance would need no lock, but of 176 frames over 3 ms late only 7 had waited on
a turn in progress; for the rest both threads woke late. It was built later all the same:
[taken-processors.md](taken-processors.md).

## Result (15c9a52)
| 8 Mbps, 60 edges | baseline | now | libsrt, unencrypted |
| --- | --- | --- | --- |
| relay, bursty | 22.9 to 24.4 | 18.1 to 18.9 | 62.5 to 65.7 |
| relay, paced | | 20.2 to 22.9 | 64.6 to 69.3 |
| edge, bursty | 3.7 to 3.9 | 3.0 | 5.1 to 5.3 |

The bursty ratio is 0.29, which misses the quarter. With the edges on bare loopback, where libsrt pays for
waking them, it was 0.18 (5a0b0f7).
