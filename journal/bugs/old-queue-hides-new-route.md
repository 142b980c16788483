# An old queue hides a new route (open)

**Found** by an independent check of the clock's fixes, and older than they are. An edge that was uploading restarts onto an evenly longer route, and plays 20 or 40 ms late: 8 of 8 edges.

**Cause**, by reading: `is_floor` trusts the direction that had no queue. No fix has been tried. `cases/hosts/old-queue-hides-new-route.py` shows it.
