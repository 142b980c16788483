# Frames name the log

## The problem

Servers enforce an edge's own rights. But an edge enforces its channel's schedule and its takers' rights by itself, and the feed can reach it while the log does not.
The channel waited only after the edge had heard no server for 2 s, and takers never waited. Four scripts showed the result on real processes:
[a region cut off with its relay](bugs/cut-off-region-shows-blackout.md), [a one-way cut](bugs/one-way-cut-breaks-blackout.md),
[a withdrawn taker](bugs/returning-edge-feeds-withdrawn-taker.md) and [a new edge](bugs/new-edge-feeds-taker-without-right.md).

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Judge "in touch" better: by answers, from a server that hears a source | Each fault would need its own clause, and a short cut just after a switch would still pass |
| Beacons name the log's head | Beacons get lost apart from frames, so an edge would have frames with no word, or wait for one |
| Each frame names the source's head at its capture | An edge then has one latency, 0.5 to 1.2 s, to fetch its view. That takes up to 2.5 s on bad lines, so any command could cost frames |
| Keepers lease "nothing is new" to the edges | It alone covers a source that is cut off with its edges. But every channel would go dark with two keepers down |
| Each frame names the log as it stood 3 s before its capture | Chosen |

## The rule

A decision binds the frames that are captured 3 s after its date, or after the source got it if that is sooner. A switch needs the same 3 s of notice, so it binds its own first frame.
An edge has 3 s plus the latency to hear. A plan with parts has 5 s, since one for 1,000 hosts takes 4.8 s to spread.

The seal carries the log's position without its index and hash, so a change of keepers binds nothing. By the encoding that is 8 to about 20 bytes a frame, and none while the log is empty.
Older nodes skip the field, and an older source's frames name nothing.

The old wait after 2 s without a server stays, now for takers too and from an edge's start. A source that was cut off at the same time names an old log, and so does one of the last release.
It costs the time to ask after such a cut, even if nothing was decided.

## Measured

Simulated, on seeds 1 to 40, with twelve edges on the tournament's paths:

| world | 4bfc606f | now |
| --- | --- | --- |
| `scenarios/found/switch-out-of-touch.toml` | 64 frames out of turn, in 14 seeds | every promise kept |
| `switches.toml` for 40 s with two switches, a plan, a ban and a pin, each beside a relay's death or pause or edges' cuts of 0.6 to 1.5 s | 0 of 1,591,157 frames missed. In one seed all twelve channels were out of turn, which was not traced | 0 missed, and none withheld from a channel |

A first version of the scenario ended a cut about a second after the switch's time. In 7 of 20 seeds, before and after alike, an edge then left the old feed early or joined the new one a group late.
None gave a wrong frame afterwards, against 7 seeds before.

On real processes, through a switch and an `apply`, old and new edges missed 0 of 600 frames behind a source of 4bfc606f, and 0 behind its relays with a new source. Each ran once.

## Left

A source that has not heard of a decision cannot name it. If it and an edge are cut off together from the keepers, the edge plays by the old decisions, just as when those keepers are dead.
