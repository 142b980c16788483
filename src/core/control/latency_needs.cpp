#include "core/control/latency_needs.h"

namespace lockstep {
namespace {

/// Enough for the most feeds that a set can have, each at two sources, under the longest names.
constexpr size_t kLongestLetter = 40'000;

LeastLatencies words_of(std::span<const Keeper> servers,
                        const std::map<std::string, LeastLatencies>& told) {
  LeastLatencies all;
  for (const Keeper& server : servers) {
    if (const auto word = told.find(server.name); word != told.end())
      std::ranges::copy(word->second, std::back_inserter(all));
  }
  return all;
}

}  // namespace

void LatencyNeeds::tell(LocalTime now) {
  // Two venues' sources have no link, so a relay passes on what sources have told it.
  LeastLatencies own = around_.own().role == Role::kSource
                           ? around_.hooks.least_latencies()
                           : words_of(census_.sources(), by_source_);
  if (own != own_) told_.clear();
  own_ = std::move(own);
  if (own_.empty()) return;
  for (const Peer* peer : around_.live_servers(now)) {
    if (told_.insert(peer->id).second)
      around_.courier.send(now, peer->id, Letter::kLeastLatencies, own_);
  }
}

void LatencyNeeds::handle_letter(const Peer& from, ByteView body) {
  std::optional<LeastLatencies> told = decode_body<LeastLatencies>(body);
  if (told && body.size() <= kLongestLetter) by_source_[from.name()] = *std::move(told);
}

LeastLatencies LatencyNeeds::all() const {
  LeastLatencies all = words_of(census_.sources(), by_source_);
  if (around_.own().role == Role::kSource)
    std::ranges::copy(around_.hooks.least_latencies(), std::back_inserter(all));
  std::set<std::string> at_first_hand;
  for (const auto& [feed, least] : all) at_first_hand.insert(feed);
  std::vector<Keeper> relays;
  for (const Peer* peer : around_.links.peers()) {
    if (peer->role() == Role::kRelay) relays.push_back({peer->name()});
  }
  const LeastLatencies passed_on = words_of(relays, by_source_);
  for (const auto& [feed, least] : std::set(passed_on.begin(), passed_on.end())) {
    if (!at_first_hand.contains(feed)) all.emplace_back(feed, least);
  }
  return all;
}

}  // namespace lockstep
