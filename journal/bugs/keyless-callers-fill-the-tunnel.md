# keyless-callers-fill-the-tunnel

**Found** by an independent check of the product's guards, on real processes.

**How it showed.** Four hosts with no key held 250 TLS connections each. A site on TCP then stayed dark, and the relay logged nothing.

**Cause.** Any bytes kept a place for life, and a full table refused the newcomer. Places were counted by whole address, so one IPv6 host could take all.

**Fix.** A place is provisional until the node sends a sealed datagram through it, which it does only to a peer that has shown its key. When the table is full, the host with most provisional places gives up its oldest. Hosts are counted by /64. A table that is full of nodes is logged.

**Weighed.** Letting the oldest provisional place of all give way, as the API's port does, lets strangers who make a thousand calls within a far site's handshake push it out. Pacing provisional callers would have delayed an edge's handshake behind its own stale packets.

`TunnelPlaces.*` and `tests/cases/guards/keyless-callers-fill-the-tunnel.py` show it. The script's strangers send zeros, on which the tunnel now hangs up, so its variant `junk` is the one that fills the table.
