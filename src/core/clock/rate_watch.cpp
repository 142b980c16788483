#include "core/clock/rate_watch.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// In seconds.
constexpr double kSmallestMove = 1.5e-3;
/// Where exchanges wait longer, even the quickest may hide a delay that can change its direction.
constexpr double kLongestWait = 10e-3;
constexpr size_t kMostAveraged = 32;
/// One queue may fill while the other drains, but they do not keep step for long.
constexpr int kMovesBehindQueue = 4;
/// The paths' filters follow a rate that is wrong by less.
constexpr double kFollowedRate = 500e-6;
constexpr Duration kMovesAgainWithin = 2s;
/// A rate that could take a clock out of the gate before the next probes moves it again this soon.
constexpr Duration kGrossRateShows = 250ms;

}  // namespace

void RateWatch::add(const Exchange& exchange, double rate, bool met_queue) {
  const LocalTime now = exchange.arrived;
  const double round_trip = exchange.round_trip();
  const auto count = static_cast<double>(std::min(++exchanges_, kMostAveraged));
  // A quicker exchange shows that all before it had waited longer than was thought.
  const double fall = exchanges_ > 1 ? std::max(quickest_ - round_trip, 0.0) : 0;
  quickest_ = std::min(quickest_, round_trip);
  // A few exchanges that met a stall of either host must not blind it.
  mean_wait_ += (std::min(round_trip - quickest_ + fall, 2 * kLongestWait) - mean_wait_) / count;
  if (mean_wait_ > kLongestWait) {
    least_ = -INFINITY;
    most_ = INFINITY;
    at_ = now;
    return;
  }
  // The quickest of a few has waited too.
  const double unseen = mean_wait_ / std::sqrt(count);

  const double span = exchanges_ > 1 ? to_seconds(now - at_) : 0;
  at_ = now;
  least_ += (span * (rate - kFollowedRate)) - (fall / 2);
  most_ += (span * (rate + kFollowedRate)) + (fall / 2);
  const double least = (quickest_ / 2) - to_seconds(exchange.back);
  const double most = to_seconds(exchange.outward) - (quickest_ / 2);
  moved_by_ = std::max(moved_by_ - fall, 0.0);
  const double move = std::max(least - most_, least_ - most);
  if (move <= kSmallestMove + unseen) {
    least_ = std::max(least_, least);
    most_ = std::min(most_, most);
    return;
  }
  const int direction = least > most_ ? 1 : -1;
  if (std::exchange(direction_, direction) != direction || now >= moved_at_ + kMovesAgainWithin) {
    moves_ = 0;
    moved_by_ = 0;
  }
  moved_by_ += move;
  const int needed = met_queue ? kMovesBehindQueue : 2;
  strayed_at_ =
      ++moves_ >= needed && moved_by_ > needed * (kSmallestMove + unseen) ? now : kLongAgo;
  moved_at_ = now;
  least_ = least;
  most_ = most;
}

bool RateWatch::has_just_moved(LocalTime now) const { return now < moved_at_ + kGrossRateShows; }

int RateWatch::straying(LocalTime now) const {
  return now < strayed_at_ + kMovesAgainWithin ? direction_ : 0;
}

}  // namespace lockstep
