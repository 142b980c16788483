# first-leg-goes-empty

Found by an independent check; `tests/cases/inputs/first-leg-goes-empty.py` shows how. [source-input-goes-empty.md](source-input-goes-empty.md) tells of it with its kind.
