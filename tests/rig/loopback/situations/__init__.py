"""Beginnings and endings that several cases share, by subject."""
