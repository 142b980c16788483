# reload-gives-count-to-newcomer

Found by an independent check; `tests/cases/inputs/reload-gives-count-to-newcomer.py` shows how. [reload-takes-neighbours-place.md](reload-takes-neighbours-place.md) tells of it with its kind.
