#include "lab/world/line_queue.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

/// The longest step of a varying rate, as a share of its range.
constexpr double kLongestStep = 0.3;

}  // namespace

LineRate::LineRate(const LineLimit& limit, TrueTime begin, Random random)
    : mbps_(limit.mbps),
      step_(limit.vary_every),
      random_(random),
      next_step_(mbps_.low < mbps_.high ? begin : kEndOfTime),
      bps_(mbps_.low * 1e6) {}

double LineRate::bps_at(TrueTime now) {
  for (; next_step_ <= now; next_step_ += step_) {
    place_ = 1 - std::abs(1 - std::abs(place_ + random_.between(-kLongestStep, kLongestStep)));
    bps_ = 1e6 * mbps_.low * std::pow(mbps_.high / mbps_.low, place_);
  }
  return bps_;
}

void LineQueue::set_limit(const LineLimit& limit, const LineRate& rate) {
  limit_ = limit;
  rate_ = rate;
  bucket_ = from_seconds(limit.bucket_bytes * 8 / (limit.mbps.low * 1e6));
}

std::optional<TrueTime> LineQueue::pass(TrueTime now, size_t ip_bytes) {
  if (!rate_) return now;
  if (free_at_ - now > bucket_ + limit_.queue) return std::nullopt;
  const TrueTime start = std::max(free_at_, now);
  free_at_ = start + from_seconds(static_cast<double>(ip_bytes) * 8 / rate_->bps_at(start));
  return limit_.policer ? now : std::max(now, free_at_ - bucket_);
}

void Offered::add(TrueTime now, size_t ip_bytes, bool dropped) {
  if (const std::int64_t present = now.time_since_epoch() / 1s; present > second) {
    second = present;
    second_bytes = 0;
  }
  bytes += ip_bytes;
  second_bytes += ip_bytes;
  dropped_bytes += dropped ? ip_bytes : 0;
  busiest_second_bytes = std::max(busiest_second_bytes, second_bytes);
}

}  // namespace lockstep::lab
