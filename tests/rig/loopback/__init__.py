"""For cases whose nodes share one loopback.

Importing any part of it starts the script again in a network namespace of its own, and moves it to
an empty folder. So a case may use fixed ports, a firewall and relative paths, beside other cases.
"""

from . import sandbox

sandbox.enter()
