#include "core/control/latency_needs.h"

namespace lockstep {
namespace {

/// Enough for the most feeds that a source can have, under the longest names.
constexpr size_t kLongestLetter = 32'000;

}  // namespace

void LatencyNeeds::tell(LocalTime now) {
  if (around_.own().role != Role::kSource) return;
  if (const LeastLatencies own = around_.hooks.least_latencies(); std::exchange(own_, own) != own)
    told_.clear();
  if (own_.empty()) return;
  for (const Peer* peer : around_.live_servers(now)) {
    if (told_.insert(peer->id).second)
      around_.courier.send(now, peer->id, Letter::kLeastLatencies, own_);
  }
}

void LatencyNeeds::handle_letter(const Peer& from, ByteView body) {
  std::optional<LeastLatencies> told = decode_body<LeastLatencies>(body);
  if (told && from.role() == Role::kSource && body.size() <= kLongestLetter)
    by_source_[from.name()] = *std::move(told);
}

LeastLatencies LatencyNeeds::all() const {
  LeastLatencies all =
      around_.own().role == Role::kSource ? around_.hooks.least_latencies() : LeastLatencies{};
  for (const Keeper& source : census_.sources()) {
    if (const auto told = by_source_.find(source.name); told != by_source_.end())
      all.insert(all.end(), told->second.begin(), told->second.end());
  }
  return all;
}

}  // namespace lockstep
