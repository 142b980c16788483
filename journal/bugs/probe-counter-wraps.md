# A server that answered after 55 minutes still counted as silent

An independent check of the core saw it with fast clocks. `PathMeter` compared 16-bit probe numbers, so after 32,768 unanswered probes an answer looked older than the last,
and the server stayed silent for as long again. It now counts in 64 bits, and only the wire has 16. `PathMeter.AServerThatAnswersIsNotSilentHoweverLongItWas` shows it.
