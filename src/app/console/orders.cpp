#include "app/console/orders.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_name.h"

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

UtcTime date_of_set(Host& host, LocalTime now, UtcTime own) {
  std::optional<UtcTime> signed_date;
  for (const Node* feed : host.feeds()) {
    if (!signed_date) signed_date = host.signed_date(now, feed->feed());
  }
  return host.control().date_for_controls(now, signed_date, own);
}

bool sets_latency(const NodeCommand& order, const ControlRecord& record, const std::string& feed) {
  return record.kind == RecordKind::kLatency && record.in_force &&
         (order.feed.empty() || order.feed == feed);
}

/// Records go wherever the feed comes from.
bool hears_source(const Host& host, LocalTime now) {
  return std::ranges::any_of(host.feeds(),
                             [&](const Node* feed) { return feed->has_fresh_beacon(now); });
}

bool has_reached_source(Host& host, LocalTime now) {
  const Control& control = host.control();
  const auto has_revoked_source = [&](const Node* feed) {
    const SignedEpoch* epoch = feed->signed_epoch();
    return epoch != nullptr && host.links().is_revoked(epoch->epoch_start.body.source);
  };
  // A revoked source confirms nothing, and it is enough that all others turn it away.
  if (!host.links().peers().empty() && control.peers_behind() == 0 &&
      std::ranges::any_of(host.feeds(), has_revoked_source)) {
    return true;
  }
  return control.agrees_with_source(hears_source(host, now));
}

}  // namespace

std::string take_order(Host& host, LocalTime now, UtcTime date, const NodeCommand& order) {
  if (order.records.empty()) return {};
  const ControlRecord& first = order.records.front();
  if (first.kind == RecordKind::kRevocation && host.control().would_void_rights(first)) {
    throw std::runtime_error(fmt::format(
        "nothing was changed, since {} has signed the rights in force, and older ones would come "
        "back. First sign them anew, by any `grant` or `withdraw` with the admitting key; or take "
        "the operator out of the plan, and run `lockstep apply --force`",
        first.subject));
  }
  if (first.kind == RecordKind::kRevocation && is_operator(first.subject) &&
      !host.control().holds(first) && !host.control().is_up_to_date(now, hears_source(host, now))) {
    throw std::runtime_error(fmt::format(
        "nothing was changed, since this node may have missed rights that {} has signed, which "
        "would fall with the key. Run this beside a node that is linked to every source and "
        "relay, or run `lockstep apply --force`",
        first.subject));
  }
  for (const std::string& feed : host.listed_feeds()) {
    const Duration least = host.least_latency(feed);
    if (sets_latency(order, first, feed) && first.latency < least) {
      throw std::runtime_error(fmt::format(
          "nothing was changed, since the encoder_delay of {} needs a latency of at least {} ms",
          feed, to_ms(least)));
    }
  }
  if (first.is_control()) date = date_of_set(host, now, date);
  for (const ControlRecord& record : order.records) {
    host.control().issue(now, date, record, order.feed);
  }
  return remark_on(host, first);
}

UtcTime version_for_order(Host& host, LocalTime now, UtcTime date, const NodeCommand& order) {
  if (order.records.empty()) throw std::runtime_error("no control was named");
  return host.control().version_for(order.records.front(), date_of_set(host, now, date));
}

bool is_heard_by_source(Host& host, LocalTime now) {
  return host.control().is_heard_by_source(now, hears_source(host, now));
}

Progress progress_of(Host& host, LocalTime now, const NodeCommand& order) {
  const Control& control = host.control();
  Progress progress{.has_reached_source = has_reached_source(host, now),
                    .peers = static_cast<std::uint32_t>(host.links().peers().size()),
                    .peers_behind = static_cast<std::uint32_t>(control.peers_behind())};
  for (const ControlRecord& record : order.records) {
    if (!control.holds(record, order.feed)) {
      progress.is_overtaken = true;
      progress.hindrance =
          record.kind == RecordKind::kOverruling
              ? "Rights that were signed at a later date hold together with the file's. `lockstep "
                "controls` lists the outcome; `lockstep apply --force` replaces it."
              : "Another command has overtaken it; `lockstep controls` lists what is in force.";
    }
    // Only its source knows how little latency a feed can have.
    for (const Node* feed : host.feeds()) {
      const Duration latency = feed->status(now).latency;
      if (sets_latency(order, record, feed->feed()) && feed->has_fresh_beacon(now) &&
          latency != record.latency) {
        progress.hindrance = fmt::format(
            "The feed {} stays at {} ms. Its source's encoder_delay may leave too little, or "
            "another command has overtaken this one.",
            feed->feed(), to_ms(latency));
      }
    }
  }
  return progress;
}

}  // namespace lockstep
