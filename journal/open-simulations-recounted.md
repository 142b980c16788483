# The open simulations after the mends of 0.5.0

The standing seats, the line of time and the sending credit all change what is sent, so every open simulation drew other packets. All figures are simulated.

| world | frames missed on 0.5.0 | after |
| --- | --- | --- |
| `either-source`, 9003 | 4,680 | 0 |
| `mixed`, 93000132 | 2,031 | 18 |
| `ailing`, 16 | 872 | 66 |
| `feeds`, 3 | 2,186 | 5,543, and a line is flooded |
| `feeds-uplinks-sag` | 2,963 | 4,910, and a line is flooded |
| `mixed`, 91003089 | 228 | 476 |
| `splits`, 93000002, with input faults | 104 | 380, but no RTP differs |
| `feeds`, 31600019 | 171 | 347 |

The credit lets a server burst, so we suspected it of the two floods, and compared more seeds.

| | 0.5.0 | after |
| --- | --- | --- |
| `feeds-uplinks-sag`, seeds 1 to 6 | 2,232 to 4,429, with a mean of 3,471; one flooded | 2,202 to 4,910, with a mean of 3,339; two flooded |
| `feeds`, 1 to 10 | only seed 3 misses frames | seed 3 misses more, and seed 4 misses 3 |

So the first is chance. The other worse counts were not traced.

Three `splits` worlds are new in the list. Seed 189 plays a frame late at a cut between legs, which the checker used to excuse. Seeds 115 and 207 were wrong before the line of time too.
