# Keyframes that fall together

An independent check gave one edge 16 feeds of 25 Mbps. It skipped about 130 keyframes in 20 s with no stall at all, and logged that the host
woke too late. One thread wrote every feed's frames in turn, datagram by datagram: 16 keyframes are 4.6 MB, or about 16 ms of the kernel's work, and a
write must begin within 4 to 7.5 ms. One feed of 200 Mbps ended its keyframes late for the same reason.

`cliffs/one-site-16-feeds` on ten cores of a quiet machine, real processes, three runs of each, alternately:

| | e880e01 | now |
| --- | --- | --- |
| frames missed of 19,200 | 129, 131, 118 | 0, 0, 0 |
| the edge's processor, % of a core | 51, 56, 50 | 38, 39, 41 |
| with `offload=0`, which leaves only the threads: missed | 149, 138, 132 | 0, 0, 0 |
| its processor | 60, 56, 54 | 55, 64, 55 |
| one feed of 200 Mbps: runs that broke `late` | 3 of 3 | 0 of 3 |
| its processor | 17.6, 18.3, 17.0 | 8.5, 9.7, 8.7 |

So the threads cure the 16 feeds by themselves, and offload saves the processor time and cures the one large frame. The check had shown that `offload=1` by
itself cures the 16 feeds too. Writing what is due before a turn's other work is part of both columns, and was not timed apart.

## Where offload is safe

It was off because [some drivers lose it](outputs-and-the-kernel.md#segmentation-offload), and a decoder never answers. It is now on where no driver can see a run:

- The interface lacks `tx-udp-segmentation`, so the kernel cuts the run up first. A device that has the feature may be a bond, a bridge or a virtual card
  in front of a bad driver, so it proves nothing.
- The destination is this host. I took that to be safe by construction, but a firewall rule on length sees the whole run, so the output sends itself one as a trial.

I had not thought of shapers. An existing test with `tbf` on loopback failed: it cuts a run up, drops what it has no room for, and reports success, where single
datagrams get `ENOBUFS` and are sent again. So only the usual queueing disciplines count. A shaper that is added while the output is open, or hidden below `mq`, is not seen.

## Side by side

| option | result |
| --- | --- |
| Share the allowance of 300 datagrams among all feeds, and leave the rest to each output's own thread ([the patch](trials/one-allowance-for-all-feeds.patch)) | No frame missed in one run with offload and one without, on a busy machine. But the edge counts a frame as played when it hands it over. In a stall one was then dropped by the output's thread, and the lab found it skipped with no `gap` line. Those threads also have no backup |
| **Spare threads take whole cues, as the backup thread does** | Each frame is still judged and logged by the clock just before its own write. They sleep until a thread finds two feeds overdue, so an edge with one feed never wakes them |

## Whose fault

A frame that would have been in time but for the writes before it is now logged as `the edge had too much to write at once`. That goes by the thread's processor
time and not by the clock, or a stall of the host in the middle of a write would count as ours.

## Left

A frame that goes to an output's own thread, as with many outputs of one feed, may still start up to 7.5 ms late whatever the clock's error has left of the window.
That was mended with [the window](late-wakings.md#winning-back-the-window).
