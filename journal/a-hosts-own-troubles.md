# A host's own troubles

The lab breaks the network between hosts. These faults lie inside one, and each made a small trouble wide or lasting. All figures are from
real processes in network namespaces, one run each, on a busy machine.

| fault | `f0c82e3` | after 329a9dd and 515e56e |
| --- | --- | --- |
| One of a relay's interfaces stalls for 6 s; an edge on another misses | 133 of 540 frames | 0; also 0 in two runs with 208 KiB buffers |
| A route is a black hole for 0.5 s; bytes a send, 24 s later | 1,198, from 20,998 | 27,679, from 27,516 |
| A router keeps a broken NAT entry | dark to the end, 1,563 frames | 121 frames, of which 90 are the outage itself |
| A driver loses segmented sends | 159 of the last 180, blamed on a thin path | 0 |
| A line has a second address that leads nowhere | all frames | 0 |
| No thread can start for 2 s | the edge exits | 0 |
| 3,000 idle connections to either port, with 256 descriptors | `/health` times out | 200, in 3 and 11 ms |
| Started on a read-only disk, which is then mended | "Address already in use", and no command | the true cause, and a command 2 s later works |

## A full socket

Linux charges a packet to its socket until it has left the card. Of these, only the last was built.

| option | why |
| --- | --- |
| A socket for each interface | It needs the routes, which change, and misses a neighbour that does not answer ARP, whose queue is charged alike |
| A socket for each peer, always | One `sendmmsg` could no longer serve many peers |
| Larger buffers | A stalled queue of 1,000 runs filled 16 MiB, and Debian grants 208 KiB |
| A peer that finds the shared socket full gets one of its own, on the same port | Chosen. It costs nothing until then, and only those whose packets are really stuck fill theirs |

A filter of one instruction keeps all arrivals on the first socket. What has waited 100 ms for room is dropped, since repair is quicker.

## Runs that vanish

No call reports that a driver has lost a run, so only the far end can tell. A setting would have left the first outage to the operator.
A receiver that misses over half of 64 packets says so. The sender then sends four short runs and four single datagrams, and sends singly
if only those arrive. It tries again every 3 s. A trial's runs have two datagrams, so a driver that loses only long runs passes it.

## A broken NAT entry

Going quiet until the entry lapses would take 30 to 180 s, and would cost every ordinary outage its 2 s recovery. So a peer that has been
silent for 5 s is tried from a new port, and peers that answer keep theirs. At first an edge whose file set its port kept to it, since a firewall
may pass no other, and so stayed dark: 1,560 of 1,680 frames. Now, after 20 s, a quarter of its tries go from a new port, and it keeps
whichever is answered: 572 frames (a85309f). Resting one server at a time would have kept the port, but that might be the only server alive.
Servers keep their port, since others learn it from their packets.

## Idle connections

The server counted a connection from its accept, and past its limit it answered 100 a tick and left the rest in the kernel's queue, with
`/health` behind them. Shorter time limits would only raise the rate that a crowd needs. Now connecting earns nothing: a viewer gets a
seat once its token is checked, and any connection without one is closed, oldest first, when a newcomer needs the room. The status port
gives no seats. Both ports take their share of the limit on open files, so that neither can starve the other.

## The state folder

An abstract socket would take commands even on a read-only disk. But any user can take its name first, and it cannot be reached from
outside a container, so it was not built. Once a second another thread checks that the socket's path still leads to it, and opens the
folder again if not. That also covers a deleted folder, and a disk that is mounted late.
