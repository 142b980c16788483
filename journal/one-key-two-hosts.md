# Two hosts with one key

A copy of a node's folder was harmless until the real host restarted. Then each server kept whichever came back first, and refused the
other. With a copy of the source (without an encoder) and of the edge, and a restart of each real one, the real edge missed 769 of 1,020
frames at `f0c82e3`, and never came back. Now it misses 25: two at the source's restart and 23 at its own. Its copy misses only the same
two once it has started. These are real processes, one run each.

Nothing can tell which host is real, so both must be served.

| option | outcome |
| --- | --- |
| Each server gives the second link an id of its own | Not built. Servers would disagree on which is which. Reports, routes and the clock's mesh go by the node's id, so two oscillators would pass for one, and a source's copy would take every path for a loop through itself |
| An id made from the name and the boot | Not built. A restart would no longer take its node's place |
| The later host runs as `NAME~2` or `NAME~3` | Chosen. The mark stands in the certificate's name, and its signature is checked without it. Every part then sees an ordinary second node: a standby source, a twin at the site. Only revocations, rights, pins, bans and sites go by the key's name |

Three names bound what a key can be fed by one server, and its say in the clock. A trusted clock counts only under the key's own name.
A fourth host goes on trying the names, and can be fed by a server with which a name's holder has no link.

## Which is the later

A hello says how long its host has run. A restart begins after its predecessor has ended. So a host that was running when the present
one shook hands, or 2 s before that was last heard, is another host, and the older of the two keeps the name. Every server comes to the
same answer (3912fe3), and the list of displaced boots is gone. A copy that has only just started still looks like a restart, and costs
the first host its links once, for a few round trips.

The first version had only the handshake to go by, and chose the next name by chance. With seven hosts, each one that changed its name
then displaced that name's holder once more, and one went back and forth for 12 s before it found the free name. In one of 60 seeds a
fourth host played 31 frames. With both mended, 60 seeds of each of the five cases in `lab/intruders/copies_test.cpp` pass (simulated, 5%
loss, 10 to 210 ms round trips).

A change of name starts every feed afresh, and a refusal is only one server's word. So a host acts on it only in its first 5 s, or while
it has nothing to play. A lying relay can thus rename a node that is starting or dark, but costs none on air a frame.

## The bound is each server's

A key can thus be fed three times by each server. A bound for the whole set would need the source to sign which boot holds each name, and
servers to wait for that. Every restart would then cost a round trip to the source, and none would work while the source is out of reach.
So it was not built. The leader raises the same alarm when it hears two boots under one name, and revoking the key ends them all.
