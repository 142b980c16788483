#include "app/console/advice.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

std::string remark_on(Host& host, const ControlRecord& record) {
  if (record.kind == RecordKind::kRevocation) {
    const Peer* peer = host.links().find(node_id(record.subject));
    if (peer == nullptr) {
      return fmt::format(
          "No {} is linked to this node; `lockstep status` at the source shows "
          "whether it goes dark.\n",
          record.subject);
    }
    if (peer->certificate.issued <= record.version) return "Its link to this node has ended.\n";
    return fmt::format("The key that {} uses now was issued later, {}, and stays valid.\n",
                       record.subject, date_text(peer->certificate.issued));
  }
  const bool is_pin = record.kind == RecordKind::kPin;
  if (!record.in_force || (!is_pin && record.kind != RecordKind::kBan)) return {};
  const std::string& relay = is_pin ? record.argument : record.subject;
  for (Node* feed : host.feeds()) {
    if (std::ranges::count(feed->router().servers(), node_id(relay), &Router::Server::id) > 0)
      return {};
  }
  return fmt::format("No relay named {} is running now; check the spelling.\n", relay);
}

bool sets_latency(const DeskRequest& order, const std::string& feed) {
  return !order.records.empty() && order.records.front().kind == RecordKind::kLatency &&
         order.records.front().in_force && (order.name.empty() || order.name == feed);
}

std::string vouch_for_slates(const Host& host, const DeskRequest& order) {
  std::vector<std::string> names;
  for (const Node* feed : host.feeds()) {
    if (!order.name.empty() && order.name != feed->feed()) continue;
    names.push_back(feed->feed());
    if (feed->has_slate()) continue;
    throw std::runtime_error(fmt::format(
        "nothing was changed, since the feed {} has no slate that can be played; name a clip in "
        "its `slate` key, and try it with `lockstep check`",
        feed->feed()));
  }
  return names.empty() ? ""
                       : fmt::format("This source has a slate for {}.\n", fmt::join(names, ", "));
}

}  // namespace

std::string advice_on(Host& host, const DeskRequest& order) {
  if (order.records.empty()) return {};
  if (order.records.front().kind == RecordKind::kSlateOn && order.records.front().in_force &&
      host.links().credentials().certificate.role == Role::kSource)
    return vouch_for_slates(host, order);
  for (const std::string& feed : host.listed_feeds()) {
    const Duration least = host.least_latency(feed);
    if (sets_latency(order, feed) && order.records.front().latency < least) {
      throw std::runtime_error(fmt::format(
          "nothing was changed, since the encoder_delay of {} needs a latency of at least {} ms",
          feed, to_ms(least)));
    }
  }
  return remark_on(host, order.records.front());
}

std::string disobedience_to(const Host& host, LocalTime now, const DeskRequest& order) {
  for (const Node* feed : host.feeds()) {
    const Duration latency = feed->status(now).latency;
    if (sets_latency(order, feed->feed()) && feed->has_fresh_beacon(now) &&
        latency != order.records.front().latency) {
      return fmt::format(
          "The feed {} stays at {} ms. Its source's encoder_delay may leave too little, or "
          "another command has overtaken this one.",
          feed->feed(), to_ms(latency));
    }
  }
  return {};
}

}  // namespace lockstep
