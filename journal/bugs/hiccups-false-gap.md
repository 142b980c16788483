# A simulated world with a faltering encoder logs a false gap (open)

**Found** while another fix was compared on fresh worlds. `lockstep-lab worlds hiccups --seed 7910006 --input-dropouts --recurring-content` shows it, with and without that fix.
It has not been traced, and no fix has been tried.
