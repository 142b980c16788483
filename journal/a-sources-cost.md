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
