# rist-simple-sender-restart

Found by an independent check; `tests/cases/peers/rist-simple-sender-restart.py` shows how. [rist-simple-second-sender.md](rist-simple-second-sender.md) tells of it with its kind.
