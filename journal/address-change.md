# A far edge changes its address

The rescue chosen here went with the one-parent design ([suppliers.md](suppliers.md)), and that has a price:
[the last section](#without-the-rescue) has what was won back.

## The problem

A NAT may give an edge a new port at any moment. Nothing larger than the request may go to an address that
has not shown that it receives, so the parent challenges it first. In the random worlds this was the most
common way to lose a frame. We had put it down to the two round trips of the proof. It was three: the child
could report its losses only once a packet had reached the new address.

All figures are simulated. *Worlds* is `mixed` seeds 1 to 200, cut to 8 s, with every edge given a new address
once (2,417 changes). *Far* is ten changes at 380 ms and 10% loss:

```sh
lockstep-lab sim scenarios/one-path.toml --set region.na.relays=2 --seconds 22 --seeds 1-100 \
  --set 'fault=[{at_s=1,do="new_address",node="af-edge-0",times=10,every_s=2}]'
```

## Options

| design | worlds: frames missed; edges hit | far: missed a run |
| --- | --- | --- |
| wait for the child's report (`15f8ef8`) | 583; 179 | 218 to 289 |
| resend all that is unconfirmed at the proof (`e2aaecb`) | 127; 71 | not run |
| and rescue, each group alone (`ffc1575`) | 17; 9 | some in 9 of 60 runs |
| **and the groups pooled** (`1ca2edf`; worlds at `3f4d264`) | 14; 5 | **none in 100 runs** |

A rescue is a request padded to a full packet, answered with one row of parity to wherever it came from. It
keeps the rule to the letter, and the parent keeps no state for it. It works because little is urgent: new
frames can wait for the proof, and only the few holes that fall due sooner cannot. Near a parent there are
none, and nothing is sent.

Not built:

- **Trust a new port on the same host.** Behind a carrier's NAT that is another customer.
- **Credit:** let padding buy bytes of the ordinary feed. The sender would need a second mode, and a rule for
  leaving it when a host sends from an address at which it never receives.
- **A reserve of two round trips.** At 380 ms that is parity on every symbol, and a wire of 1.84.

## What we got wrong

- We took the last failures for too few requests, and sized each group for 50% loss. That was no better (11 runs
  of 60), as the requests then queued behind their own pace. Printing each group showed two other things. The
  answers counted as hearing the parent, so a new silence began and set off groups of 64 that nobody needed. And a
  group of seven had to cross a burst both ways alone. Each request now covers all earlier holes that can still
  be saved, so rows to spare are shared.
- The request was first a kind of feedback, which a parent of the previous version took for a release
  (`755218a`).
- All children drew on one allowance, a tenth of the uplink, so one faulty edge could keep it empty. A plain equal
  share is too small for one change of address. Each child now has a deep stock that fills at its equal share.

## Left as it is

- The first answer comes 50 ms and a round trip after the change. Holes due sooner rely on the failover
  reserve, and an edge with no standby and no relay keeps none: on `one-path` it loses about two frames a change.
  A reserve there would cost about what a latency of 700 ms does, a wire of 1.39 against a target of 1.32.
- Two children that start to flood a server with rescues together empty its stock once, for under a second.
- Rescues go at 6 Mbps at most. That covers the holes of an 8 Mbps feed, and only part of a much faster one.

## Without the rescue

*Far* again, seeds 1 to 120.

| design | runs below 99.9% | frames missed of 158,400 |
| --- | --- | --- |
| `f25bca8`, with the rescue | 2 | 6 |
| the ladder of suppliers (`128e34e`) | 30 | 204 |
| what went to the old address counts as never sent (`176d21f`) | 21 | 160 |
| **and a firm reserve is asked for during a dropout, not after it** (`c9e06d7`) | 13 | 120 |

We expected the first change to do most. Listing the gaps by time showed two kinds. Half lay at the second change of address: those frames
had been sent in the round trip before the supplier heard that the line drops out. The rest lie at the first change, when the reserve is
still light ([dropouts.md](dropouts.md)), and nothing can repair a group that it fails until the address is proved. That is what the rescue did.

A risk of 1% for the light reserve, in place of 5%, gave 8 runs, and took the wire of `tournament` from 1.209 to 1.213 and of `ten-percent` from
1.332 to 1.342. It was a throwaway build, and was not taken, since every site would pay for it.
