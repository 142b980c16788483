#include "core/node/troubles.h"

#include <fmt/core.h>

#include "core/tree/asking.h"
#include "core/tree/choice.h"

namespace lockstep {
namespace {

/// A trouble must last this long to be told, or every failover would raise several.
constexpr Duration kLasts = 1500ms;
/// One that comes and goes is told once.
constexpr Duration kOver = 300ms;
constexpr Duration kOverOnceReported = 3s;

void find_upstream_troubles(LocalTime now, const NodeParts& parts,
                            std::vector<std::string>& found) {
  const TreeContext& context = parts.context;
  const Candidate* parent = parts.upstream.parent();
  bool is_turned_away = false;
  for (const auto& [id, candidate] : parts.scout.candidates()) {
    if (candidate.path.drops_large()) {
      found.push_back(
          fmt::format("the path from {} drops large packets: lower packet_size at the "
                      "source, or mend the path's MTU",
                      candidate.name));
    }
    if (now < candidate.distrusted_until) {
      found.push_back(fmt::format("{} sent frames that the source did not sign", candidate.name));
    }
    is_turned_away |= can_feed(now, context, candidate) && candidate.offer.spare == 0;
  }
  if (!parts.upstream.in_contact()) {
    found.emplace_back("no relay or source answers");
  } else if (!parts.upstream.is_healthy() && is_turned_away) {
    found.emplace_back("no relay or source has uplink to spare for this node");
  }
  if (parent == nullptr) return;

  const double feed_bps = context.feed.beacon()->bits_per_second;
  if (context.downlink_bps && *context.downlink_bps < feed_bps * 1.25 / (1 - parent->loss())) {
    found.emplace_back("the stated downlink is too thin for the feed and its repairs");
  } else if (parent->bottleneck.limit()) {
    found.push_back(fmt::format("the path from {} is too thin for the feed", parent->name));
  }
  if (parent->offer.age + parent->path.slow_transit() + kLeastSlack * 2 / 3 >
      context.feed.beacon()->latency) {
    found.push_back(
        fmt::format("the path through {} takes longer than the latency allows", parent->name));
  }
  if (parent->role == Role::kRelay && !survives_parent_death(parts)) {
    found.push_back(fmt::format("frames would be lost if {} died: {}", parent->name,
                                parts.upstream.standby() == nullptr ? "there is no standby"
                                : parts.upstream.standby()->offer.spare == 0
                                    ? "no other relay has uplink to spare"
                                    : "the standby is too far away"));
  }
}

std::vector<std::string> find_troubles(LocalTime now, const NodeParts& parts) {
  std::vector<std::string> found;
  if (!parts.context.leading) find_upstream_troubles(now, parts, found);
  const Beacon* beacon = parts.context.feed.beacon();
  if (beacon == nullptr) return found;

  if (parts.downstream.children().capacity().comfortable_load(Role::kEdge, true) > 1.1) {
    found.emplace_back("the stated uplink leaves too little room for keyframes and repairs");
  }
  if (parts.source != nullptr && beacon->input != InputState::kOffAir) {
    const InputStatus input = parts.source->input().status(now);
    if (!input.receiving) found.emplace_back("no input at this source");
    if (parts.context.leading && beacon->age > beacon->latency / 3) {
      found.emplace_back("the encoder's own timing eats over a third of the latency");
    }
  }
  return found;
}

}  // namespace

bool survives_parent_death(const NodeParts& parts) {
  const Candidate* parent = parts.upstream.parent();
  const Candidate* standby = parts.upstream.standby();
  if (parent == nullptr || standby == nullptr || standby->offer.spare == 0) return false;
  if (parent->leads()) return standby->role == Role::kSource;
  const Duration oldest_unsent = parent->offer.age + parent->path.slow_transit() + kFailoverTime +
                                 standby->path.round_trip() + parts.upstream.demand().need;
  return oldest_unsent + 30ms < parts.context.feed.beacon()->latency &&
         is_in_time(parts.context, *standby, parts.upstream.demand(), 0);
}

void Troubles::review(LocalTime now, const NodeParts& parts) {
  for (std::string& words : find_troubles(now, parts)) {
    const auto entry = troubles_.try_emplace(std::move(words), Trouble{now}).first;
    Trouble& trouble = entry->second;
    trouble.seen_at = now;
    if (now >= trouble.since + kLasts && !std::exchange(trouble.reported, true)) {
      parts.context.events.report({Severity::kWarning, "trouble", entry->first});
    }
  }
  std::erase_if(troubles_, [&](const auto& entry) {
    return now > entry.second.seen_at + (entry.second.reported ? kOverOnceReported : kOver);
  });
}

std::vector<std::string> Troubles::current() const {
  std::vector<std::string> found;
  for (const auto& [words, trouble] : troubles_) {
    if (trouble.reported) found.push_back(words);
  }
  return found;
}

}  // namespace lockstep
