# done-on-a-full-disk

Found by an independent check; `tests/cases/decisions/done-on-a-full-disk.py` shows how. [killed-at-done.md](killed-at-done.md) tells of it with its kind.
