#pragma once

// Tells an edge which of its feeds to have open. A feed that it has no right to is closed, so that
// its absence is no fault, and so that the edge does not keep asking for it.

#include <set>

#include "core/control/control.h"
#include "core/host/feed_dates.h"
#include "core/node/settings.h"

namespace lockstep {

/// A site is owed no frame that is due so near the end of its right. That is before its edge lets
/// go of the feed, since a frame's signed date can be a little later than its capture.
inline constexpr Duration kLeavesEarly = 150ms;

class OwnRights {
 public:
  OwnRights(Links& links, const Control& control, FeedDates& dates, EventSink& events)
      : links_(links), control_(control), dates_(dates), events_(events) {}

  /// Whether the edge may have `feed` now. It logs each change.
  bool review(LocalTime now, const std::string& feed);
  void forget(const std::string& feed) { lacking_.erase(feed); }
  [[nodiscard]] bool lacks_any() const { return !lacking_.empty(); }

  /// Asks the servers for dates if some right needs one. With no feed open it asks anyway, which
  /// keeps up the links by which a new right will come.
  void ask_dates(LocalTime now, std::span<const FeedSettings> feeds, bool has_open_feed);
  void hear_date(LocalTime now, const std::string& feed, UtcTime date);

 private:
  [[nodiscard]] bool may_play(const std::string& feed, UtcTime date) const;
  [[nodiscard]] NodeId self() const { return links_.credentials().certificate.id(); }

  Links& links_;
  const Control& control_;
  FeedDates& dates_;
  EventSink& events_;
  std::set<std::string> lacking_;
  LocalTime asked_at_ = kLongAgo;
};

}  // namespace lockstep
