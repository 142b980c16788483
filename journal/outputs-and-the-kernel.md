# Inputs, outputs and the kernel

Each transport chose its own addresses, and an output believed whatever the kernel accepted or refused. All of this is fd3cca9, but for
the last paragraph on offload.

## One place for addresses

`os/io/place.h` picks the family, the interface and what to bind, and `lookout.h` watches names every 10 s and interfaces and routes twice
a second. `addresses_test.cpp` runs each of the manual's promises on each transport.

- **Reopen on a change, not on silence.** A multicast input used to reopen after a second of silence, in case its interface had been made
  anew. That left the group each time, so a network that needs 1.5 s to bring it never did. Joining with a new socket before closing the
  old was the other way; it would still lose or double what came in between.
- **A caller is not moved while it is answered.** A CDN's name gives another address at each look-up. It tries the next address when a call
  fails.
- **I expected to give libsrt our own socket always.** It then no longer shares a port between callers, and holds a closed one for a second
  or two. So it gets ours only for an interface, where its own sharing kept a socket on a device that had gone.
- **libsrt 1.5.1 cannot answer from the address that was called.** A socket for every address of the host would cost two threads each, and
  need watching. Instead ours waits on all, and libsrt gets one for each address that is called. The first call takes 250 ms longer.

## SRT's options

`lockstep check` sets them on a real socket, since only libsrt knows all that it refuses. A peer can raise the latency after our buffers are
made, so sizing them by the URL was not enough: an input was given room for 200 Mbps at 20 s. That made every call late, and it now has
room for a second more than its own latency ([independent-check.md](independent-check.md#an-srt-inputs-room)). `fc` and the buffer sizes are floors, because pasted
values are usually smaller than ours, and honouring them exactly would only lose frames. libsrt tells a listener why it refused a call
only in its log, so we read the number there; before, we guessed at the passphrase.

## A refused datagram

An error closed the output, and reopening waited up to a second, so a firewall that refused 1% of datagrams cost 85% of the bytes. Now the
socket stays open, and the datagram is skipped: 99.0% arrive. The frame counts as dropped, and the output as failed only when no frame has
left whole for 500 ms.

## Segmentation offload

Some drivers accept a segmented send and lose it. A link between nodes can find that out, but a decoder never answers. So outputs use
offload only with `offload=1`, and then fall back for one frame at a time. Median time of one write in µs, on a shared machine:

| datagrams | loopback: off, on | veth: off, on |
| --- | --- | --- |
| 12, a frame at 8 Mbps | 41, 10 | 40, 4 |
| 76, a keyframe | 269, 46 | 250, 11 |
| 1,500, a keyframe at 120 Mbps | 8,228, 2,235 | 5,589, 160 |

The last row would make a second output late, since the playout thread wrote to each in turn. Using offload just for large frames would
lose exactly the keyframes on a bad driver. Instead that thread sends at most 300 datagrams of a frame over all outputs, and the other outputs'
own threads send theirs side by side. Those have no second thread to cover a stalled processor.

## A kill in mid-write

With offload off, three of fifteen audit runs had a partial frame at a decoder whose edge was killed. We first took that for something that
no program can prevent, and then for `sendmmsg`'s own loop. A small program sent frames back to back on loopback, and was killed or stopped
100 times each (Linux 7.3, a busy machine):

| how a frame is sent | kills that cut one of 12, 76 and 1,500 datagrams | µs for each |
| --- | --- | --- |
| `sendmmsg` | 91, 100, 100 | 56, 350, 6,659 |
| the same, with offload | 0, 58, 98 | 12, 56, 1,667 |
| `io_submit` | 66, 62, 51 | 48, 362, 8,261 |
| io_uring | 86, 94, 97 | 58, 391, 9,302 |
| io_uring, linked | 88, 97, 98 | 65, 405, 10,886 |

I expected the last three to finish what they had been handed. None does: io_uring cancels all that is left once a fatal signal is pending.
SIGSTOP split only `sendmmsg`'s 1,500, which take two calls. Offload is whole only up to 64 kB, so even where it could be trusted, as on
loopback or where the kernel does the cutting, it would leave the keyframes.

So something that is not killed must do it (fe55e18).

| option | why |
| --- | --- |
| A second process sends every frame | Not built. A copy and a waking on the critical path, and one more thing that can stall |
| A forked process finishes the frame | Not built. The frame would have to be copied to shared memory, and after a fork playout meets page faults |
| **A process that shares the node's memory sleeps until the node has ended, and sends the rest** | The kernel marks each message that it has sent, so playout only stores a pointer |

`bench/kills.py` kills a real edge as a frame's first datagram arrives. Frames were 11 kB, and every sixth 174 kB.

| | kills | partial frames |
| --- | --- | --- |
| 7a55ca0 | 100 | 14 |
| fe55e18 | 400, of which 72 in a keyframe | 0 |
| the same, with SIGABRT as in a crash | 100, of which 18 in a keyframe | 0 |

The rest is late by the time that the node's threads take to end. It does not help if both are killed: by a loss of power, a kill of the
whole control group, or the kernel's killer when memory runs out. Nor does it cover a paced output. A host that refuses the process
gets a warning, and plays on.

The next audit had 9, 1, 74 and 6 `late` lines in four runs, against 0, 3, 0 and 0 before, on other machines. The writer had been holding each frame
until a later write, and so could free it inside the window. It now lets go at once (067d49d; 0 partial frames in 200 more kills). That this was the
cause is not shown.

## Locks and threads

The playout threads take the outputs' and the log's locks, which ordinary threads hold too. These now lend priority (0d2d08c). Rings would
have meant rewriting both queues, for windows of microseconds. The log waits on an eventfd, since a condition variable has locks of its own.

An input or output that is refused a thread reports it and tries again. With no thread to be had for 4 s while SRT peers called and
listened, both nodes lived, and every connection played afterwards.
