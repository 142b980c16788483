#pragma once

// Each feed's signed date, remembered beyond the feed's closing.
//
// Rights run by that date, but an edge that has no right yet may not see the beacons that carry it,
// and its own host's date may be anything. So it asks its servers. Their word only tells it when to
// try: what it gets is decided by each server, from the beacons.
//
// A beacon does not show its age: with no source left, peers go on showing each other the last one.
// So one that would move the date counts only once others have followed it.

#include <map>
#include <utility>

#include "core/host/messages.h"

namespace lockstep {

class FeedDates {
 public:
  void note(LocalTime now, FeedId feed, UtcTime date) { dates_[feed] = {date, now}; }

  /// For the newest beacon, which bears `stamp` and would make it `date` now. Returns whether that
  /// is believed, and noted.
  bool offer(LocalTime now, FeedId feed, FeedTime stamp, UtcTime date) {
    if (!bears_out(now, feed, date)) {
      Doubted& doubted = doubted_[feed];
      if (doubted.beacons == 0 || !are_alike(doubted.first.at(now), date)) doubted = {{date, now}};
      if (std::exchange(doubted.stamp, stamp) != stamp) ++doubted.beacons;
      if (doubted.beacons < kBeaconsToBelieve) return false;
    }
    doubted_.erase(feed);
    note(now, feed, date);
    return true;
  }
  [[nodiscard]] bool bears_out(LocalTime now, FeedId feed, UtcTime date) const {
    return are_alike(best(now, feed), date);
  }

  /// Nothing unless it was noted within `longest`.
  [[nodiscard]] std::optional<UtcTime> of(LocalTime now, FeedId feed,
                                          Duration longest = kKeptFor) const {
    const auto found = dates_.find(feed);
    if (found == dates_.end() || now > found->second.noted_at + longest) return std::nullopt;
    return found->second.at(now);
  }

  /// With the host's own date as the last resort.
  [[nodiscard]] UtcTime best(LocalTime now, FeedId feed) const {
    return of(now, feed).value_or(host_.at(now));
  }
  void note_host_date(LocalTime now, UtcTime date) { host_ = {date, now}; }

  void forget_old(LocalTime now) {
    std::erase_if(dates_,
                  [now](const auto& entry) { return now > entry.second.noted_at + kKeptFor; });
    std::erase_if(doubted_, [now](const auto& entry) {
      return now > entry.second.first.noted_at + kKeptFor;
    });
  }

 private:
  /// An oscillator drifts by a fraction of a second in this.
  static constexpr Duration kKeptFor = 1h;
  /// Two peers may each have had a different last one.
  static constexpr int kBeaconsToBelieve = 3;

  struct Noted {
    UtcTime date;
    LocalTime noted_at;

    [[nodiscard]] UtcTime at(LocalTime now) const { return date + (now - noted_at); }
  };
  /// Beacons that agree with each other, and not with the date so far.
  struct Doubted {
    Noted first;
    std::optional<FeedTime> stamp;
    int beacons = 0;
  };

  static bool are_alike(UtcTime one, UtcTime other) { return one < other + 1s && other < one + 1s; }

  std::map<FeedId, Noted> dates_;
  std::map<FeedId, Doubted> doubted_;
  Noted host_;
};

}  // namespace lockstep
