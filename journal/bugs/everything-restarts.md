# everything-restarts

Found by an independent check; `cases/hosts/everything-restarts.py` shows how. [restart-behind-upload.md](restart-behind-upload.md) tells of it with its kind.
