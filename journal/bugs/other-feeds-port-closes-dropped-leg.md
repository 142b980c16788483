# Another feed's port number closed a dropped leg at once

**Found** by an independent check of the change that stops reading a dropped leg when another feed is given its port. It was never released.

**How it showed.** A feed moved to a leg that was 1 s faster, while another listened on the old port of another address. The site lost 50 pictures.

**Cause.** The two inputs were compared by port alone.

**Fix.** Inputs that name different addresses or groups leave each other alone.

**Test.** The script `other-feeds-port-closes-dropped-leg.py`.
