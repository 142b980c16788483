#include "os/net/port_rotation.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// Anyone can provoke an answer. Flows past this stay on the first port.
constexpr size_t kMostFlows = 4096;
/// Longer than any loss lasts, and than the wait between a dialler's tries.
constexpr Duration kPatience = 5s;
constexpr Duration kPatienceWithChosen = 20s;
/// A NAT forgets a flow in less.
constexpr Duration kIdleLife = 3min;

}  // namespace

PortRotation::Turn PortRotation::note_sent(LocalTime now, const Flow& flow) {
  if (flows_.size() >= kMostFlows && !flows_.contains(flow)) return 0;
  Entry& entry = flows_[flow];
  // Only a peer that has been asked all along counts as silent.
  if (now - kPatience > std::exchange(entry.sent_at, now)) entry.unanswered_since = kNever;
  if (now - (is_chosen_ ? kPatienceWithChosen : kPatience) > entry.unanswered_since) {
    // Silent flows share the newest port, which each of them tries once.
    if (entry.port == newest_) ++newest_;
    entry.port = newest_;
    entry.is_on_trial = is_chosen_;
    entry.unanswered_since = kNever;
  }
  entry.unanswered_since = std::min(entry.unanswered_since, now);
  return entry.is_on_trial && random_.below(4) > 0 ? 0 : entry.port;
}

void PortRotation::note_heard(const Flow& flow, Turn port) {
  const auto found = flows_.find(flow);
  if (found == flows_.end()) return;
  Entry& entry = found->second;
  entry.unanswered_since = kNever;
  if (std::exchange(entry.is_on_trial, false)) entry.port = port;
}

PortRotation::Turn PortRotation::port_of(const Flow& flow) const {
  const auto found = flows_.find(flow);
  return found == flows_.end() ? 0 : found->second.port;
}

void PortRotation::forget_idle(LocalTime now) {
  std::erase_if(flows_, [now](const auto& flow) { return now > flow.second.sent_at + kIdleLife; });
}

bool PortRotation::is_in_use(Turn port) const {
  return port == 0 ||
         std::ranges::any_of(flows_, [port](const auto& flow) { return flow.second.port == port; });
}

}  // namespace lockstep
