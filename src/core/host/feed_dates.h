#pragma once

// Each feed's signed date, remembered beyond the feed's closing.
//
// Rights run by that date, but an edge that has no right yet may not see the beacons that carry it,
// and its own host's date may be anything. So it asks its servers. Their word only tells it when to
// try: what it gets is decided by each server, from the beacons.

#include <map>

#include "core/host/messages.h"

namespace lockstep {

class FeedDates {
 public:
  void note(LocalTime now, FeedId feed, UtcTime date) { dates_[feed] = {date, now}; }

  /// Nothing unless it was noted within `longest`.
  [[nodiscard]] std::optional<UtcTime> of(LocalTime now, FeedId feed,
                                          Duration longest = kKeptFor) const {
    const auto found = dates_.find(feed);
    if (found == dates_.end() || now > found->second.noted_at + longest) return std::nullopt;
    return found->second.date + (now - found->second.noted_at);
  }

  /// With the host's own date as the last resort.
  [[nodiscard]] UtcTime best(LocalTime now, FeedId feed) const {
    return of(now, feed).value_or(host_.date + (now - host_.noted_at));
  }
  void note_host_date(LocalTime now, UtcTime date) { host_ = {date, now}; }

  void forget_old(LocalTime now) {
    std::erase_if(dates_,
                  [now](const auto& entry) { return now > entry.second.noted_at + kKeptFor; });
  }

 private:
  /// An oscillator drifts by a fraction of a second in this.
  static constexpr Duration kKeptFor = 1h;

  struct Noted {
    UtcTime date;
    LocalTime noted_at;
  };

  std::map<FeedId, Noted> dates_;
  Noted host_;
};

}  // namespace lockstep
