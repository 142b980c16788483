"""A planned set of real nodes, with a record of all that its clients send and get back.

`Cluster` starts nodes, encoders and recorders, and `Record` reads back what they noted.
"""
