# everything-restarts

Found by an independent check; `tests/cases/sources/everything-restarts.py` shows how. [restart-behind-upload.md](restart-behind-upload.md) tells of it with its kind.
