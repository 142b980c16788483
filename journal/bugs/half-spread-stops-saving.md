# half-spread-stops-saving

Found by an independent check; `tests/cases/decisions/half-spread-stops-saving.py` shows how. [rights-half-spread.md](rights-half-spread.md) tells of it with its kind.
