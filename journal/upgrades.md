# An upgrade that costs no frame

## The problem

Thousands of sites are never all off air, and most have one host. A restart cost such a site a third of a second at best, and a restart of a feed's only
source cost every site as much. The wire could already grow ([growing-wire.md](growing-wire.md)), so only the change of process was left.

## Options

| option | outcome |
| --- | --- |
| Pass the whole state to the new process | Not built. Every part's private state would become a format that later releases must read |
| Run the new process as a twin, `NAME~2`, until it plays, and then switch | Not built. It needs no slack, but the line carries the feeds twice meanwhile, and sites' lines have room for 1.5 to 2. It would also take a second switch to get the name back |
| `exec` the new program in place, and fork a helper that plays meanwhile | Not built. The process keeps its number, which suits every supervisor. But if the new program crashes there is no old one left, and threads do not survive a fork |
| Hand over the links' keys, so that there is no handshake | Not built. It saves one round trip of about four, and a nonce that is used twice after a failed upgrade would be fatal |
| **Restart, and hide that in the latency** | Chosen. The new process joins like any restarted node, by code that the random worlds already try hard. What passes between two releases is one small message |

An edge holds most of a latency's worth of frames. The old process leaves the network and plays them, and the new one asks for the feed from the next frame on.
So the two never have to meet within a frame's time. The edge picks a moment when it holds 200 ms plus five round trips, and refuses if there is none in 5 s.

A source cannot do that, but the edges' frames cover for it. Its UDP sockets stay open, and the new process is given the last 1.5 s of their datagrams again.
It then finds its place by an equal picture, as a standby would.

Going back uses the same steps: the old process starts its own program as the successor. So there is no second way of starting to keep right.

## What went wrong first

- **A source with no relay lost the frames that were being repaired.** Only the old process had their symbols. It now hands over its signed epoch and the last 700 ms of them.

  | round trip to the two edges, 3% loss, 30 simulated seeds each | 20 ms | 60 | 140 | 250 |
  | --- | --- | --- | --- | --- |
  | seeds that missed frames, without the symbols | 10 | 9 | 16 | 2 |
  | with them | 0 | 0 | 0 | 0 |

- **A new source that was killed had already read some input**, and the old program lacked one frame when it came back. The new process now adds to the same history until the old one has gone.
- **A port that the file had gained since the start, and that was taken,** would have failed in both programs, after the old one had left. The new one now tries its ports before it says that it is ready.
- libsrt keeps a closed listener's port, so the new one could not listen for 2.5 s. The old process now stops the library.
- An independent check read the code, and found seven more. An old process that hung or threw as it closed never named its successor. A reload or a plan's restart in
  the middle of an upgrade was lost, or found its ports taken. A stopping reader could drop the rest of its batch. And one beacon passed for proof that the new program works. All are mended, but none has a test.
  Later `HandingOver`, `LegHandover` and the script `reload-before-handover-is-lost` covered the restart, the batch and the reload.

## Figures

Simulated, where a process starts in no time: `scenarios/upgrade.toml` at 2 Mbps with 15 edges missed none of 648,000 frames in 20 seeds. On one path with 3% loss and bursts
of 30%, edges at 60, 100 and 140 ms missed nothing in 30 seeds each. Of 20 edges at each of these distances all were upgraded, and at 180 ms all refused.

Real processes, one run each on a busy machine: that scenario at 4 Mbps with ten edges missed none of 21,600. `hosts/upgrade-on-air` and `hosts/failed-upgrade-plays-on` pass.

## Left

- A lone source is silent for about 280 ms, since it waits for the last leader's silence as after any restart. That would lose frames at a latency much under 500 ms, and it does not refuse.
  [That has since been mended](passing-inputs.md).
- HLS segments are not handed over, so players start afresh. FEC matrices that span the switch are not completed.
- A new program that hangs, where it could have crashed, is given up only after 5 s.
