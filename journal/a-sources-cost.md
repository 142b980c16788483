# What a source spends on each feed

Figures are of real processes on three cores of a shared, busy machine, over 5 s, with one relay, one edge and 16 feeds of 8 Mbps:
`bench-cost --system lockstep --edges 1 --loss 0.03 --feeds 16`, with `--input` and `--set source.standby=true` as shown.

## The problem

A tournament is 48 feeds from one pair of sources. At 7c9bde39, with a profiler attached:

| input | % of a core | the input threads' part | their wake-ups a second | anonymous memory, MB |
| --- | --- | --- | --- | --- |
| bursty, alone; two runs | 41.5; 40.1 | 6.1; 5.3 | 1,100 | 111 |
| paced, the leader of two | 74.3 | 21.0 | 9,200 | 147 |
| paced, its standby | 76.4 | 19.9 | 9,000 | 172 |

With a paced input the kernel has 42% of the profile, about half of it in switching threads. The bursty profile is flat. These are shares of the process, with what each calls:

| work | % |
| --- | --- |
| the framer, of which `PictureCheck` walking its last 64 pictures is 4.7 | 13.6 |
| the input threads | 11.5 |
| `Ledger::add`, mostly in its tree of heads | 8.2 |
| signing | 7.9 |
| `sendmmsg` | 5.1 |
| `malloc`, which overlaps the others | 5.1 |
| SHA-256; XXH3 | 3.6; 3.1 |
| `Placement::samples`, which walks 10 s of the ledger for each beacon | 1.4 |

We had expected hashing and the content watch to lead. The watch is 0.3%.

## Does memory grow?

Four feeds with a standby ran for 230 s. The leader's resident memory was 68.8 MB at 20 s, 72.1 at 110 s and 72.6 at 230 s, and the standby's 75.3, 78.3 and 79.4.
The framer's memory of a loop fills for 273 s at 60 pictures a second, which is 0.2 MB of that last rise. So short a run cannot show that the rest ends.

## The changes

- **Let the feed's thread read its UDP socket in each turn**, where the latency and the socket's buffer can spare 10 ms. The input thread reads only when that one stalls, or in a flood.
  A nap in the input thread is simpler, but we did not try it: the splicer could take unread datagrams for a silence, and borrow the whole feed.
- **Keep the ledger's heads in hashed buckets**, and leave them alone when an entry is replaced by one of the same head. `Ledger::from` also searches for each new number, which lies past the end.
- **Keep `PictureCheck`'s pictures and `Steps` in contiguous memory.**
- **Begin a follower's walks over its frames after the last that is settled**, and use the packet logs' blocks again.
- **Store a frame's bytes at their exact size, and pass dropped symbols' buffers on.** The ring's size is a power of two, and each of its slots keeps a buffer.

## What they gained

The first change was timed alone, and the other four only together. Builds ran in turn. Each figure is one run, in % of a core.

| input | before | the feed's thread reads | and the other four |
| --- | --- | --- | --- |
| bursty, alone | 36.8; 38.8 | 34.9; 36.8 | 33.4; 33.0 |
| paced, alone | 75.9 | | 46.8 |
| paced, the leader of two | 73.7 | 58.6 | 57.9 |
| paced, its standby | 69.2 | 59.5 | 57.0 |
| anonymous MB: a lone source; a relay | 111; 45 | 109; 45 | 86; 33 |
| the leader of two; its standby | 145; 168 | 142; 167 | 121; 144 |

A paced input now costs 1.4 times a bursty one, from 2.0. The worst edge missed one frame in two of the four runs of the last build, and in one of the four before. Those were not traced.
Every paced run of every build broke `early`, with the emulator running late on the same three cores.
The reports of `splits` 9700001 to 9700012 and `mixed` 1 to 8, with `--any-options`, are the same in every field.

## Left

A feed still costs about 2% of a core, where a bare source takes 0.9%, and 5.4 MB with the process's own share. The aims were 1.3 times that floor and 4 MB.
A source advances every feed in every turn, signs each frame, and walks the ledger for each beacon. A standby logs each packet twice. SRT, RIST and FEC inputs still wake their own threads.
