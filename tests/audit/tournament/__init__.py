"""The audit of a whole tournament: many feeds, with languages, cues, takers and their bills."""
