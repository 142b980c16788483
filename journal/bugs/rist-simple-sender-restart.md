# rist-simple-sender-restart

Found by an independent check; `cases/rist-simple-sender-restart.py` shows how. [rist-simple-second-sender.md](rist-simple-second-sender.md) tells of it with its kind.
