"""What tests/cases/run does: it reads the lists, runs the cases side by side, and judges how each ended."""
