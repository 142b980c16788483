#include "app/program/host_troubles.h"

#include "core/base/frame.h"
#include "os/net/throttling.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 1s;
/// Long enough for someone at the wall to read it.
constexpr Duration kShownFor = 10s;
constexpr const char* kDropped =
    "this host, and not the network, loses packets: they come faster than the node reads them, "
    "and its socket's buffer is full";
constexpr const char* kThrottled =
    "this host stops the node, which has reached its limit on processor time: lift the "
    "container's CPU limit, or the unit's CPUQuota";

}  // namespace

void HostTroubles::tick(LocalTime now, std::uint64_t dropped) {
  if (dropped > 0) dropped_at_ = now;
  unreported_drops_ += dropped;
  if (unreported_drops_ > 0 && drop_reports_.allow(now)) {
    const std::uint64_t packets = std::exchange(unreported_drops_, 0);
    events_.report({Severity::kWarning, "host_dropped", kDropped, {{"packets", packets}}});
  }
  if (is_done(look_)) {
    if (const std::optional<Duration> total = look_.get()) note_throttling(now, *total);
  }
  if (look_.valid() || now < next_look_) return;
  next_look_ = now + kLookEvery;
  look_ = helpers_.run([root = root_] { return time_throttled(root); });
}

void HostTroubles::note_throttling(LocalTime now, Duration total) {
  const Duration stopped = total - std::exchange(throttled_so_far_, total).value_or(total);
  if (stopped < kOutputWindow) return;
  throttled_at_ = now;
  events_.report(
      {Severity::kWarning, "host_throttled", kThrottled, {{"stopped_ms", to_ms(stopped)}}});
}

std::vector<std::string> HostTroubles::current(LocalTime now) const {
  std::vector<std::string> troubles;
  if (now < throttled_at_ + kShownFor) troubles.emplace_back(kThrottled);
  if (now < dropped_at_ + kShownFor) troubles.emplace_back(kDropped);
  return troubles;
}

}  // namespace lockstep
