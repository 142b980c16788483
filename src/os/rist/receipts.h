// A RIST receiver acknowledges nothing, and one that is started again may have the same address and
// SSRC as before. So only its requests show what it has lost, and that it is still the same.
#pragma once

#include <span>
#include <utility>

#include "core/egress/connections.h"

namespace lockstep::rist {

/// What one receiver's reports show of the frames that it was sent.
class Receipts {
 public:
  explicit Receipts(LocalTime joined) : id_(joined.time_since_epoch().count()) {}

  /// A report asks again for the packets that left at the times in `asked`, which are in order.
  /// `proved_at` is as in Hearing.
  void add(LocalTime arrived, LocalTime proved_at, std::span<const LocalTime> asked,
           Duration buffer) {
    if (reported_at_ != kLongAgo && arrived > reported_at_ + kLongestSilence)
      back_at_ = std::min(back_at_, arrived);
    reported_at_ = arrived;
    // A new one asks for nothing that came before it.
    if (!asked.empty() && asked.front() < back_at_ - (kLongestSilence / 2)) back_at_ = kNever;
    if (back_at_ == kNever) proved_at_ = proved_at;
    // It asks until it has a packet or its time runs out. But one that has lost that race may stop
    // asking for others sooner.
    if (!asked.empty() && arrived > asked.front() + (buffer * 2 / 3))
      losing_until_ = arrived + buffer;
    if (arrived < losing_until_) given_up_.insert(given_up_.end(), asked.begin(), asked.end());
  }

  /// The last frame that was sent is `played_at` then.
  Connection take(LocalTime now, LocalTime played_at) {
    if (now - kAsksWithin > back_at_)
      id_ = std::exchange(back_at_, kNever).time_since_epoch().count();
    return {.id = id_,
            .heard_at = proved_at_,
            .played_at = played_at,
            .given_up = std::exchange(given_up_, {}),
            .can_hang_up = false};
  }

 private:
  /// The standard asks for a report every 100 ms.
  static constexpr Duration kLongestSilence = 600ms;
  static constexpr Duration kAsksWithin = 500ms;

  std::int64_t id_;
  LocalTime reported_at_ = kLongAgo;
  LocalTime proved_at_ = kLongAgo;
  /// After a silence, until it has shown whether it is the same.
  LocalTime back_at_ = kNever;
  LocalTime losing_until_ = kLongAgo;
  std::vector<LocalTime> given_up_;
};

}  // namespace lockstep::rist
