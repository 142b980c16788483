# Signed statements

## The problem

Tried as a host broadcaster would, 0.4.0's report said `sealed` and had no signature that a taker could check. It assigned no fault: a hub's upgrade and an absent receiver both read `no output took it`. It had no total for a tournament.

## The figures

A statement copies the report's own rows, so there is one account and not two. Only the blame, the total and one doubt (below) are new.

## Blame

The first idea was a table from each cause to a side. Reading how causes arise showed that it would give false statements:

| cause | why it proves less than it says | rule |
| --- | --- | --- |
| `this host woke too late` | For up to 10 s after a freeze, an edge gives it for whatever is missing | `theirs` only if the outage has no other cause, the frames have numbers, and the feed was on air |
| `the source restarted or changed` | An edge that was cut off across a takeover gives it for the whole outage | `ours` only if it is short, and other sites did not play on |
| `cut off from the feed` | The site's line, our relay or the internet | `unknown`, unless no source was on air. That other sites played proves nothing: our relay may have refused this one |
| `no output took it` | An absent receiver, our upgrade, our firewall, a selection that waits for tables | `theirs` only after an orderly hang-up, which is one new cause in the record |

A receiver that never calls is left `unknown`, though it is usually the taker's doing. A hub cannot tell that from its own firewall.

With two hosts, the evidence that counts is that of the host which was playing until the outage began. Otherwise a receiver that once left one hub for the other would be blamed when the other died.

One case errs against the broadcaster. A killed source loses its last 10 s of record, so a lone site that was cut off in just that time is told `ours`.

The random worlds of `lab/sim/record_test.cpp` now also check that nobody is blamed who had no trouble at that time. In 200 of them it found no such case among 443 gaps: 343 `ours`, 21 `theirs` and 79 `unknown`. They have no hubs, whose rules have only unit tests and a case on real processes.

A later world (seed 2358) had two frames as `ours` while another site played them, because an edge that froze during `no word from the source` still gave that cause when it woke, 7 s after the source was back.
So that cause now proves nothing after a freeze in the same outage, and such a gap is `unknown` unless no source was on air or the host is our hub.

An independent check then cut only the way back from a receiver. It got 125 frames that the report had as missed. Making every unanswered frame unknown in the record was tried first. But then a deaf receiver, which lacked 450 frames, had none missed, and three runs of existing cases failed. So the report stays as it was, and a statement calls the start of such a gap `not confirmed`.
It also found that a hub's upgrade was `unknown`, which is now `ours`. An absent program is still `unknown`, since the record has no cause for it.

## Why the report still says missed

The rule "sent on a live connection and never answered is unknown" was built again, and run once against the two cases that it breaks.

| case | the decoder lacked | missed, with the rule | can a sender know what the case expects? |
| --- | --- | --- | --- |
| `deaf-receiver-counts-as-played` | 451 | 0 | Yes. The RIST receiver is heard, and returns no echo |
| the same with `srt` | 446 | 0 | Probably. The receiver is heard, but no frame is confirmed |
| the same with `control`, cut both ways | 451 | 302 | No |
| `taker-without-an-edge`, RIST cut both ways | 361 | 210 | No |

A cut both ways looks to the sender just like a cut of the way back. The last two rows expect the 5.2 s until the timeout to be missed, so no rule can pass them and also call lost answers unknown.
A cure must tell a silent receiver from one that is heard but gets nothing, and those two checks must then accept unknown time for the silence. Neither was done, so the record is unchanged.

With only the way back cut, an SRT receiver again got 125 frames more than were played, 611 against 486. In the same run its hub was stopped for 6.5 s. A steady receiver got 702 frames against 701 played, and the statement had one frame as `not confirmed`.
It got none of the 164 that the hub woke too late for. After [a short stall](one-srt-port.md#sixty-takers), receivers do get such frames.

## The signature

| option | for | against |
| --- | --- | --- |
| only minisign's separate file | one format | a statement that is passed on without it cannot be checked |
| a signature of canonical JSON, inside it | survives reformatting | white space could change unnoticed, and minisign cannot check it |
| **both: the file's exact bytes, signed inside it and beside it** | any changed byte fails | two signatures |

The key is derived from the secret that a set's sources share. A node's own key would differ between the two sources and change at each renewal, so no contract could name it. The price is that a revoked source still knows it.
