#include "core/node/troubles.h"

#include <fmt/core.h>

#include "core/link/line_status.h"
#include "core/node/line_verdict.h"
#include "core/node/source_verdict.h"

namespace lockstep {
namespace {

/// A trouble must last this long to be told, or every failover would raise several.
constexpr Duration kLasts = 1500ms;
/// One that comes and goes is told once.
constexpr Duration kOver = 300ms;
constexpr Duration kOverOnceReported = 3s;

void find_thin_lines(const Situation& situation, const NodeParts& parts,
                     std::vector<std::string>& found) {
  const Supplier& main = *parts.puller.main();
  if (main.meter.brings_only_small(situation.now)) return;
  double bps = 0;
  bool is_stated = true;
  for (const Rung& rung : parts.puller.plan()) {
    if (rung.terms.stripe.empty()) continue;
    is_stated = is_stated && !parts.context.ration.lines.at(rung.supplier->path.line).is_measured;
    bps += rung.terms.kbps * 1e3;
  }
  if (bps >= 1.15 * wire_bps(situation.beacon) / (1 - std::min(main.loss(), 0.1))) return;
  const std::string what =
      is_stated ? "the stated downlink"
      : situation.path_bps.contains(main.path) || parts.scout.suppliers().size() == 1
          ? "the path from " + main.name
          : "this host's line";
  found.push_back(fmt::format("{} {} the feed and its repairs", what, kTooThinFor));
}

/// Empty if the node would lose no frame.
std::string_view why_death_would_cost(const Situation& situation, const NodeParts& parts) {
  if (const Supplier* backup = parts.puller.backup()) {
    return has_room_as_backup(*backup) ? "" : "no other relay has uplink to spare";
  }
  for (const auto& [path, supplier] : parts.scout.suppliers()) {
    if (supplier.use != Use::kFirstBackup) continue;
    if (!has_room_as_backup(supplier)) return "no other relay has uplink to spare";
    const Cover cover = cover_of(situation, supplier, *parts.puller.main());
    if (cover == Cover::kNone) return "the standby is too far away";
    // The backup gets the whole line once the main supplier has stopped.
    return cover == Cover::kOnRequest ? "" : "the line has no room for a second supplier";
  }
  return "there is no standby";
}

void find_upstream_troubles(LocalTime now, const NodeParts& parts,
                            std::vector<std::string>& found) {
  for (const auto& [path, supplier] : parts.scout.suppliers()) {
    if (supplier.meter.drops_large()) {
      found.push_back(
          fmt::format("the path from {} drops large packets: lower packet_size at the "
                      "source, or mend the path's MTU",
                      supplier.name));
    }
    if (supplier.distrust.holds(now)) {
      found.push_back(
          fmt::format("frames from {} lack the source's signature: it altered them, or got them so",
                      supplier.name));
    }
  }
  if (!parts.puller.in_contact()) {
    found.emplace_back(kNobodyAnswers);
    return;
  }
  const Supplier* main = parts.puller.main();
  if (main == nullptr || !main->offer.ready) return;
  if (main->offer.gives_way) {
    found.push_back(fmt::format("{}, at or above {}", kHasGivenWay, main->name));
    return;
  }

  const Situation situation = parts.puller.situation(now);
  if (main->offer.room.spare == 0) {
    found.emplace_back("no relay or source has uplink to spare for this node");
  }
  find_thin_lines(situation, parts, found);
  if (main->offer.age + main->transit(now) > situation.beacon.latency) {
    found.push_back(
        fmt::format("the path through {} takes longer than the latency allows", main->name));
  }
  if (const std::string_view why = why_death_would_cost(situation, parts);
      main->role == Role::kRelay && !why.empty()) {
    found.push_back(fmt::format("frames would be lost if {} died: {}", main->name, why));
  }
}

void find_unsigned_claims(const TreeContext& context, std::vector<std::string>& found) {
  const Membership& known = *context.policy.membership;
  const std::string& name = context.links.credentials().certificate.name;
  if (context.site && !known.allows_site(name, site_id(*context.site))) {
    found.push_back(fmt::format(
        "this edge counts as a site by itself until `lockstep site` lists it among the hosts of {}",
        *context.site));
  }
  if (context.trusted_clock &&
      !known.allows_trusted_clock(context.self, context.role, context.region)) {
    found.emplace_back(
        "this host's trusted clock is not used until `lockstep trust` lists it for its region");
  }
}

void find_slate_troubles(const TreeContext& context, const InputStatus& input, bool has_clip,
                         std::vector<std::string>& found) {
  const bool is_up = is_slate_up(input.legs);
  if (!context.policy.slate) {
    if (!is_up) return;
    found.emplace_back(has_encoders_pictures(input.legs)
                           ? "this source's slate is up until it can cut back to its input"
                           : "this source's input has failed, so its slate is up");
  } else if (!has_clip) {
    found.emplace_back("`slate on` is in force, but this source shows no slate");
  } else if (context.leading) {
    found.emplace_back("the slate is on by command, until `lockstep slate` turns it off");
  }
}

void find_input_troubles(LocalTime now, const NodeParts& parts, std::vector<std::string>& found) {
  const Beacon& beacon = parts.context.feed.beacon();
  const InputStatus input = parts.source->input_status(now);
  // In a break the encoder may rest, and the slate is what is expected.
  const bool has_clip = parts.source->slate().has_clip();
  const bool rests =
      is_slate_up(input.legs) || (has_clip && (!input.receiving || input.lacks_pictures()));
  if (parts.context.policy.off_air && !parts.context.policy.slate && rests) return;
  // A leader's state says so, and at once.
  if (!input.receiving && !parts.context.leading) found.emplace_back("no input at this source");
  if (input.receiving && parts.context.leading && parts.context.policy.off_air &&
      !parts.context.policy.awaits_match) {
    found.emplace_back(
        "off-air is in force, by a command or the plan, while the feed plays, so a failure may "
        "raise no alarm: if it is wanted, run `lockstep on-air`");
  }
  if (input.receiving && parts.context.leading && parts.context.policy.warning_of_end)
    found.push_back(*parts.context.policy.warning_of_end);
  find_slate_troubles(parts.context, input, has_clip, found);
  if (input.lacks_pictures()) found.emplace_back("no pictures in this source's input");
  for (const LegStatus& leg : input.legs) {
    if (input.legs.size() == 1 || input.lacks_pictures() || leg.trouble().empty()) continue;
    found.push_back("the leg " + leg.name + " " + std::string(leg.trouble()));
  }
  if (parts.source->has_hidden_input_loss(now)) {
    found.emplace_back("this source's input loses packets, so only the other's protects the feed");
  }
  if (!parts.context.leading && parts.source->standing(now) == Standing::kTooFarBehind) {
    found.emplace_back(
        "this source's input is too far behind the other's for the latency, so it is a cold "
        "standby, and a takeover would cut the feed; raise the latency, or shorten that input's "
        "path");
  }
  if (parts.context.leading && beacon.age > beacon.latency / 3 && !input.lacks_pictures() &&
      !is_up(beacon.slate)) {
    found.emplace_back("the encoder's own timing eats over a third of the latency");
  }
}

std::vector<std::string> find_troubles(LocalTime now, const NodeParts& parts) {
  std::vector<std::string> found = link_troubles(now, parts.context.links);
  if (parts.context.ration.is_shed) {
    found.push_back(fmt::format("{}: this host's processor has no time for all", kHasGivenWay));
  } else if (parts.context.ration.gives_way) {
    found.push_back(fmt::format("{}: this host's line {} all", kHasGivenWay, kTooThinFor));
  }
  if (parts.context.duty == Duty::kIdle) return found;
  if (!parts.context.leading) find_upstream_troubles(now, parts, found);
  if (!parts.context.feed.has_epoch()) return found;
  const Beacon& beacon = parts.context.feed.beacon();

  find_unsigned_claims(parts.context, found);
  if (std::ranges::any_of(parts.fanout.seats(), &Seating::is_overloaded)) {
    found.emplace_back(parts.fanout.seats().front().is_bound_by_processor()
                           ? "the processor has no time for the newest children"
                           : "the uplink leaves too little room for keyframes and repairs");
  }
  if (parts.source != nullptr && beacon.input != InputState::kOffAir) {
    if (parts.source->gate().is_stalled()) found.emplace_back(parts.source->gate().why_stalled());
    if (parts.source->gate().is_overridden()) found.emplace_back(kLeaseIsOverridden);
    find_input_troubles(now, parts, found);
  }
  return found;
}

}  // namespace

bool survives_parent_death(LocalTime now, const NodeParts& parts) {
  const Supplier* main = parts.puller.main();
  if (main == nullptr || !why_death_would_cost(parts.puller.situation(now), parts).empty()) {
    return false;
  }
  return !main->leads() || std::ranges::any_of(parts.puller.plan(), [&](const Rung& rung) {
    return rung.supplier->role == Role::kSource && rung.supplier->id() != main->id();
  });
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
  // What a command has ended does not come and go.
  const Policy& policy = parts.context.policy;
  const Orders orders{policy.slate, policy.off_air, policy.warning_of_end.has_value()};
  const bool has_new_orders = std::exchange(orders_, orders) != orders;
  std::erase_if(troubles_, [&](const auto& entry) {
    if (has_new_orders) return entry.second.seen_at != now;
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
