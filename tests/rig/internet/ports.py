"""Ports on a host's own loopback. Each further feed adds 10 to the first four."""

WRAPPER_PORT, INPUT_PORT, DECODER_PORT, RTP_PORT = 4000, 5000, 6000, 6100
SLOW_LEG_PORT, VIEWER_PORT = INPUT_PORT + 2, 8080
PORTS_A_FEED = 10
