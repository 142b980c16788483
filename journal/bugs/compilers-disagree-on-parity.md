# Two compilers sent different parity

- **Found by** CI. `Failover.AnEdgeDoesNotBlameItselfForItsRelay` passed under GCC, and missed 151 frames under clang.
- **Cause.** `forget_what_was_sent` sets the parity that is saved up to infinity, and `plan_guard` could convert that to an integer before it was capped. That is undefined: GCC's code gave no rows, and clang's gave all. Linking in one file at a time from the other compiler found it.
- **Fix.** It gives no rows, as the released program does. So no frame changes under GCC.
- **Left.** All rows is probably what was meant. That needs measuring on many seeds.
