# state-disk-hangs-start

Found by an independent check; `tests/cases/hosts/state-disk-hangs-start.py` shows how. [state-disk-hangs.md](state-disk-hangs.md) tells of it with its kind.
