#include "app/console/latency_check.h"

#include <fmt/format.h>

#include <set>

#include "core/control/decisions.h"

namespace lockstep {
namespace {

std::set<std::string> feeds_meant(const LogClient& client, const DeskRequest& order) {
  if (!order.name.empty()) return {order.name};
  const FactMap& facts = client.log().facts();
  std::set<std::string> feeds;
  for (const auto& [key, value] : facts.under(fact::kFeed)) feeds.emplace(fact::word(key, 2));
  for (const auto& [feed, least] : client.least_latencies()) feeds.insert(feed);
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

void refuse_short_latency(const LogClient& client, const DeskRequest& order) {
  for (const auto& [feed, least] : client.least_latencies()) {
    if ((order.name.empty() || order.name == feed) && order.records.front().latency < least) {
      throw RefusedChange(
          fmt::format("not done: nothing was changed, since the encoder_delay of {} needs a "
                      "latency of at least {} ms",
                      feed, to_ms(least)));
    }
  }
}

std::string disobedience_seen_at(ServerDesk& desk, LogClient& client, const DeskRequest& order) {
  client.read(DeskRequest::Kind::kRead);
  const Decisions decisions(client.log().position(), client.log().facts());
  const Duration wanted = order.records.front().latency;
  std::map<std::string, Duration> needs;
  for (const auto& [feed, least] : client.least_latencies())
    needs[feed] = std::max(needs[feed], least);
  const std::set<std::string> feeds = feeds_meant(client, order);
  ServerDesk::Latencies latencies = desk.latencies_of(feeds);
  std::vector<std::string> unseen;
  for (const std::string& feed : feeds) {
    const auto control = decisions.control(feed, RecordKind::kLatency);
    const bool stands = control && control->in_force && control->latency == wanted;
    const std::optional<Duration> latency = latencies[feed];
    const bool is_stated = needs.contains(feed);
    if (latency ? latency != wanted : !stands || (is_stated && needs.at(feed) > wanted)) {
      return fmt::format(
          "The feed {}{}has not taken it. Its source's encoder_delay may leave too little, or "
          "another command has overtaken this one.",
          feed, feed.empty() ? "" : " ");
    }
    if (!latency && !is_stated) unseen.push_back(feed.empty() ? "any feed" : feed);
  }
  if (unseen.empty()) return {};
  return fmt::format(
      "It is in the log, but no source of {} has been seen to take it. One whose encoder_delay "
      "leaves too little will keep its own latency.",
      fmt::join(unseen, ", "));
}

}  // namespace lockstep
