# own-feed-standby

Found by an independent check; `cases/own-feed-standby.py` shows how. [own-feed-added.md](own-feed-added.md) tells of it with its kind.
