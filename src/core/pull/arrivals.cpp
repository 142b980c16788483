#include "core/pull/arrivals.h"

namespace lockstep {
namespace {

constexpr Duration kLongestReordering = 60ms;
/// What was lost in a longer silence says nothing of the loss after it.
constexpr Duration kOutage = 140ms;
/// So many lost in a row, with a pause to match, are an outage too.
constexpr LinkNumber kLongRun = 24;
constexpr Duration kShortOutage = 30ms;
constexpr LinkNumber kLeastOutage = 12;
constexpr Duration kLongestDropout = 1s;
/// How many packets the two loss figures remember.
constexpr double kRecentPackets = 250;
constexpr double kSteadyPackets = 2000;
/// What an old figure is worth after a pause.
constexpr double kPriorPackets = 10;
constexpr Duration kForgetAfter = 700ms;

}  // namespace

Arrivals::Packet Arrivals::add(LocalTime arrived, Low24 link_number, size_t message_bytes,
                               Duration transit) {
  while (!gaps_.empty() && gaps_.front().noticed + kLongestReordering < arrived) gaps_.pop_front();
  if (arrived > last_at_ + kForgetAfter) packets_measured_ = 0;

  Packet packet{.wire_bytes = wire_bytes(message_bytes),
                .previous_at = last_at_,
                .queue = transit - usual_transit_.get(arrived).value_or(transit)};
  const LinkNumber number = link_number.nearest_to(highest_);
  if (number > highest_) {
    const LinkNumber lost = number - highest_ - 1;
    if (lost > 0) {
      gaps_.push_back({highest_ + 1, number, arrived});
      last_gap_at_ = arrived;
    }
    const bool was_out = arrived > last_at_ + (lost > kLongRun ? kShortOutage : kOutage);
    step_.sent += static_cast<double>(was_out ? 1 : lost + 1);
    // What seems to be one outage after another is a line that lets hardly anything through.
    const bool is_lone = was_out && arrived > last_outage_at_ + kForgetAfter;
    packet.sent = 1 + static_cast<int>(is_lone ? 0 : std::min(lost, 4 * kLongRun));
    if (was_out && lost >= kLeastOutage && arrived < last_at_ + kLongestDropout)
      last_outage_at_ = arrived;
    highest_ = number;
  } else if (const auto gap = std::ranges::upper_bound(gaps_, number, {}, &Gap::end);
             gap != gaps_.end() && gap->first <= number) {
    reordering_ = std::max(reordering_, arrived - gap->noticed + 2ms);
  }
  last_at_ = arrived;
  ++step_.received;
  step_.transit_sum += transit;
  rate_.add(arrived, static_cast<double>(packet.wire_bytes));
  longest_transit_.add(arrived, transit);
  return packet;
}

void Arrivals::take_step(LocalTime now, Duration probe_transit) {
  usual_transit_.add(now, probe_transit);
  const Step step = std::exchange(step_, {});
  if (step.sent == 0) return;

  const Duration mean = step.transit_sum / static_cast<int>(step.received);
  usual_transit_.add(now, mean);
  queue_ = mean - *usual_transit_.get(now);
  // Until a figure's memory is full, it is the plain mean. A slow feed cannot wait for as many.
  packets_measured_ += step.sent;
  const double recent = std::clamp(3 * step.sent, kRecentPackets / 3, kRecentPackets);
  const auto follow = [&](double& figure, double memory) {
    const double weight =
        step.sent / std::min(packets_measured_ + kPriorPackets, memory + step.sent);
    figure += (std::max(0.0, 1 - (step.received / step.sent)) - figure) * weight;
  };
  follow(recent_loss_, recent);
  follow(steady_loss_, kSteadyPackets);
  // Halves in about a minute.
  reordering_ -= reordering_ / 1000;
}

LinkNumber Arrivals::settled(LocalTime now) const {
  const auto young = std::ranges::upper_bound(gaps_, now - reordering_, {}, &Gap::noticed);
  return young == gaps_.end() ? highest_ : young->first - 1;
}

}  // namespace lockstep
