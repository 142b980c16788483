#include "app/console/latency_check.h"

#include <fmt/format.h>

#include <set>

#include "core/control/decisions.h"

namespace lockstep {
namespace {

std::set<std::string> feeds_meant(const FactMap& facts, const DeskRequest& order) {
  if (!order.name.empty()) return {order.name};
  std::set<std::string> feeds;
  for (const auto& [key, value] : facts.under(fact::kFeed)) feeds.emplace(fact::word(key, 2));
  // Without a plan, the empty name stands for the server's foremost feed.
  if (feeds.empty()) feeds.emplace();
  for (const auto& [key, value] : facts.under(fact::kControl)) {
    if (fact::word(key, 1) != kEvery &&
        key == fact::control(fact::word(key, 1), RecordKind::kLatency))
      feeds.emplace(fact::word(key, 1));
  }
  return feeds;
}

}  // namespace

Obedience obedience_seen_at(ServerDesk& desk, LogClient& client, const DeskRequest& order) {
  client.read(DeskRequest::Kind::kRead);
  const FactMap& facts = client.log().facts();
  const Decisions decisions(client.log().position(), facts);
  const Duration wanted = order.records.front().latency;
  Obedience seen;
  const std::set<std::string> feeds = feeds_meant(facts, order);
  ServerDesk::Latencies latencies = desk.latencies_of(feeds);
  for (const std::string& feed : feeds) {
    const auto control = decisions.control(feed, RecordKind::kLatency);
    const bool stands = control && control->in_force && control->latency == wanted;
    const std::optional<Duration> latency = latencies[feed];
    seen.is_unseen |= !latency;
    if (latency ? latency == wanted : stands) continue;
    return {
        fmt::format("The feed {}{}has not taken it. Its source's encoder_delay may leave too "
                    "little, or another "
                    "command has overtaken this one.",
                    feed, feed.empty() ? "" : " ")};
  }
  return seen;
}

}  // namespace lockstep
