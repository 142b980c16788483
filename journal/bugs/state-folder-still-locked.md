# state-folder-still-locked

Found by an independent check; `cases/state-folder-still-locked.py` shows how. [state-folder-removed.md](state-folder-removed.md) tells of it with its kind.
