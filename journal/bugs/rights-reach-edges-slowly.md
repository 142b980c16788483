# Rights took 116 s to reach 1,000 edges below two relays

Found by a review of the code.

All of a host's peers shared one limit. Each edge now has a share of its own; see [rights.md](../rights.md).
`ControlAtScale.ALargeTableReachesAThousandEdgesBelowTwoRelaysWithinSeconds` holds it.
