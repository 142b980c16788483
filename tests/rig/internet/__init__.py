"""For cases on real paths: each host has a network namespace and a wrong clock. They need root.

All times are true seconds since the encoder was due to start. Frames are numbered by the encoder,
never by the product. SEED in the environment draws other paths and clocks.
"""
