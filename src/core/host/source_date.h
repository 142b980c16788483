#pragma once

// The date that a source signs, by which rights begin and end.
//
// Any one host's date may be wrong, or step. So the source takes its own host's date only while
// a peer bears it out, or the hosts around some peer do. Alone in its date, it takes the one that
// most of its peers share, and if they share none it counts on from the date that it had.

#include <optional>
#include <vector>

#include "core/base/event.h"
#include "core/base/time.h"

namespace lockstep {

/// The earlier of the middle two, if there are two. Zero if there is none.
UtcTime median_of(std::vector<UtcTime> dates);

class SourceDate {
 public:
  explicit SourceDate(EventSink& events) : events_(events) {}

  /// `own` and `peers` are what the hosts' clocks read at `now`. `nearby` is the peers' word for
  /// the hosts around them, which can bear a date out but not overrule it.
  UtcTime choose(LocalTime now, UtcTime own, const std::vector<UtcTime>& peers,
                 const std::vector<UtcTime>& nearby = {});

 private:
  EventSink& events_;
  /// The date that was last chosen, less local time.
  std::optional<UtcTime> date_at_zero_;
  bool is_overruled_ = false;
};

}  // namespace lockstep
