# state-folder-still-locked

Found by an independent check; `tests/cases/hosts/state-folder-still-locked.py` shows how. [state-folder-removed.md](state-folder-removed.md) tells of it with its kind.
