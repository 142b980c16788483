# One leg on air, and a cut to any other
