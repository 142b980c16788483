"""A black-box check of Lockstep's promises, which shares no code with it or with its lab."""
