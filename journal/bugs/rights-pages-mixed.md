# Two edits at once gave a table that nobody signed

Found by an independent check of the operator's tools.

Under a slow date both signed the same version, and pages were chosen one by one. Versions now differ by a hash of the date, a
node refuses a second table of one version, and the two edits are merged. `RandomCommands` fails if versions collide.
