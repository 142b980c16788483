// When a feed was published, or should have been. It is worked out once for all sites, from the
// whole record, and all its times are on the Axis.
#pragma once

#include "core/account/axis.h"

namespace lockstep {

struct Air {
  /// Anyone's entries for the `unsettled_dates` may still be on their way.
  Air(const FeedRecord& feed, const Axis& axis, const Span& unsettled_dates);

  /// The parts of `pauses` in which a source had input after all. Whoever is cut off or frozen in
  /// a pause does not hear of its end.
  [[nodiscard]] Spans disproved(const Spans& pauses) const {
    return (pauses & published).longer_than(kUnseenPause);
  }
  /// The parts of `pauses` that an edge took to learn that the sources' own pause was over.
  [[nodiscard]] Spans outlasted(const Spans& pauses) const;
  /// Every record of a time may have gone with its disk. But numbers run on through a timeline, so
  /// those that lie between two runs of played frames show how much was on air between them.
  [[nodiscard]] Spans between_runs(Runs runs) const;

  Spans unsettled;
  /// By a source's own word.
  Spans published;
  Spans apart;
  /// No source published anything but its slate.
  Spans slate;
  /// A source led, and had input or should have had.
  Spans watched;
  /// The same, or off air.
  Spans led;
  Spans no_input;
  Spans off_air;
  /// The parts of that which only the log tells of. What a source published then reached nobody.
  Spans unseen_breaks;
  Spans rested;
  /// Matches that began with no source, until one was there.
  Spans due;
  /// Those, and the times after a source fell silent on air.
  Spans expected;
  /// What a site with the right to the feed should have played.
  Spans owed;
  /// The entries that would say whether it should have were not read, or have yet to come.
  Spans may_be_owed;
  /// The decisions of this time are lost, and no source that edges followed was there.
  Spans undecided;
  /// Edges played, and the sources' records that were named do not have it.
  Spans lost;
  /// On air, or between two entries of the sources, and they have no word of it.
  Spans untold;
  /// The untold times that follow one with no input. Nobody knows whether frames were made.
  Spans unknown;
  bool is_of_earlier_format = false;
};

}  // namespace lockstep
