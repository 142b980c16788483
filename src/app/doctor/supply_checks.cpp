// Whether the feed gets here in time, also after a relay's death.

#include "app/doctor/examination.h"
#include "core/fanout/seating.h"
#include "core/pull/plan.h"

namespace lockstep {
namespace {

constexpr Duration kLatencyStep = 10ms;
/// The downlink at which make_plan() lets a backup send all the time, packet headers included.
constexpr double kFeedsForTwoFlows = 3.7;

bool carries_feed(const Visit* visit) {
  const NodeState state = visit->description->state;
  return state == NodeState::kLive || state == NodeState::kNoInput || state == NodeState::kOffAir;
}

/// From capture, through `visit`, to this machine.
Duration travel_time(const Visit& visit) {
  return std::clamp<Duration>(visit.feed_age.value_or(0s), 0s, 60s) + (*visit.round_trip / 2);
}

}  // namespace

std::vector<const Visit*> Examination::possible_parents() const {
  std::vector<const Visit*> parents;
  for (const Visit* visit : others_) {
    const auto& its_parent = visit->description->parent;
    if (carries_feed(visit) && (is_line_full() || !visit->is_blocked(Visit::kFullBack)) &&
        !(its_parent && its_parent->name == facts_.certificate.name)) {
      parents.push_back(visit);
    }
  }
  const auto is_source = [](const Visit* visit) {
    return visit->certificate->role == Role::kSource;
  };
  if (role() == Role::kEdge && !std::ranges::all_of(parents, is_source)) {
    std::erase_if(parents, is_source);
  }
  const auto present = std::ranges::find_if(parents, [this](const Visit* visit) {
    return facts_.running && facts_.running->parent &&
           facts_.running->parent->name == visit->name();
  });
  if (present != parents.end()) std::rotate(parents.begin(), present, present + 1);
  return parents;
}

bool Examination::has_spare_relay() const {
  return std::ranges::any_of(others_, [this](const Visit* visit) {
    const Description& its = *visit->description;
    return visit->certificate->role == Role::kRelay && its.state == NodeState::kIdle &&
           its.knows_source && (is_line_full() || !visit->is_blocked(Visit::kFullBack));
  });
}

void Examination::check_parents() {
  if (others_.empty()) return;
  const auto is_relay = [](const Visit* visit) { return visit->certificate->role == Role::kRelay; };
  if (has_spare_relay() && std::ranges::none_of(possible_parents(), is_relay)) {
    return say(kUnknown, "latency",
               "No relay draws the feed until an edge asks for it, so its way here cannot be "
               "timed. Run the doctor again while the node plays.");
  }
  if (std::ranges::none_of(others_, carries_feed)) {
    return say(kBroken, "latency",
               "Nodes answer, but none of them has the feed. Is a source running, and can the "
               "relays reach it?");
  }
  const std::vector<const Visit*> parents = possible_parents();
  if (parents.empty()) {
    return say(kBroken, "latency", "No node that can be reached could bring the feed here.");
  }
  const Visit& parent = *parents.front();
  const Duration travel = travel_time(parent);
  const Duration spare = latency_ - travel;
  if (spare <= 0ns) {
    say(kBroken, "latency",
        "The feed takes {} ms to get here through {}, but the latency is {} ms.", whole_ms(travel),
        parent.name(), whole_ms(latency_));
  } else {
    const bool can_repair = spare > *parent.round_trip;
    say(can_repair ? kFine : kRisk, "latency",
        "The feed takes {} ms to get here through {}, which leaves {} of the {} ms {}.",
        whole_ms(travel), parent.name(), whole_ms(spare), whole_ms(latency_),
        can_repair ? "for repair" : "and no time to ask for a lost packet");
  }
  if (role() == Role::kEdge) check_backup(parents);
}

void Examination::check_backup(const std::vector<const Visit*>& parents) {
  const Visit& parent = *parents.front();
  if (parent.certificate->role == Role::kSource) {
    return say(kRisk, "standby",
               "No relay can bring the feed here, so it would come straight from {}.",
               parent.name());
  }
  if (parents.size() < 2 && has_spare_relay()) {
    return say(kUnknown, "standby",
               "If {} dies, the others have yet to draw the feed, so they cannot be timed.",
               parent.name());
  }
  if (parents.size() < 2) {
    return say(kRisk, "standby", "If {} dies, there is no other relay to go to.", parent.name());
  }
  const auto cover_by = [&](const Visit* backup, Duration latency) {
    return cover_of({.main_lead = latency - travel_time(parent),
                     .backup_lead = latency - travel_time(*backup),
                     .backup_round_trip = *backup->round_trip});
  };
  const Visit* backup = *std::ranges::min_element(
      std::span(parents).subspan(1), {},
      [&](const Visit* other) { return std::pair(cover_by(other, latency_), other->round_trip); });
  Duration enough = latency_;
  while (cover_by(backup, enough) != Cover::kOnRequest) enough += kLatencyStep;
  const std::string cure =
      fmt::format("Add a relay near here, or raise the latency to {} ms.", whole_ms(enough));
  switch (cover_by(backup, latency_)) {
    case Cover::kOnRequest:
      return say(kFine, "standby", "If {} dies, {} is near enough to be asked in time.",
                 parent.name(), backup->name());
    case Cover::kAlways: {
      const bool has_room =
          facts_.settings.downlink_bps.value_or(INFINITY) >= kFeedsForTwoFlows * feed_bps_;
      return say(has_room ? kFine : kRisk, "standby",
                 "If {} dies there is no time to ask, so {} has to send the feed all the time as "
                 "well. That needs a downlink of {:.0f} Mbps{}",
                 parent.name(), backup->name(), std::ceil(kFeedsForTwoFlows * feed_bps_ / 1e6),
                 has_room ? "." : ", which this host lacks. " + cure);
    }
    case Cover::kNone:
      return say(kRisk, "standby",
                 "If {} dies, the nearest other relay, {}, is too far for its frames to be here in "
                 "time. {}",
                 parent.name(), backup->name(), cure);
  }
}

void Examination::check_downlink() {
  const auto& downlink = facts_.settings.downlink_bps;
  if (!downlink && !facts_.running && role() == Role::kEdge) {
    say(kUnknown, "capacity",
        "The line's rate is known only while the node runs, or if `downlink` states it.");
  }
  if (!downlink) return;
  std::map<std::string, double> rates;
  for (const Visit* visit : reached_) {
    for (const auto& [feed, its] : visit->feeds)
      rates[feed] = std::max(rates[feed], its.first.feed_bps);
  }
  double bps = 0;
  for (const auto& [feed, rate] : rates) bps += rate;
  if (*downlink < bps * 1.3) {
    say(*downlink < bps ? kBroken : kRisk, "capacity",
        "A downlink of {:.1f} Mbps is too little for {} of {:.1f} Mbps and the repairs.",
        *downlink / 1e6, rates.size() > 1 ? "feeds" : "a feed", bps / 1e6);
  } else if (std::ranges::any_of(rates, [](const auto& rate) { return !(rate.second > 0); })) {
    say(kUnknown, "capacity",
        "The downlink can be checked only while each feed has input and some node has it.");
  }
}

void Examination::check_capacity() {
  std::vector<const Visit*> relays;
  std::ranges::copy_if(reached_, std::back_inserter(relays), [](const Visit* visit) {
    return visit->certificate->role == Role::kRelay && carries_feed(visit);
  });
  // A relay asks about itself; any other node about the relay that would be hardest to replace,
  // whose death takes away the most room, used or not.
  const auto weight = [this](const Visit* relay) {
    const Description& its = *relay->description;
    return std::tuple(its.children > 0, is_self(*relay),
                      std::uint64_t{its.children} + its.spare_children.value_or(0));
  };
  const auto place = std::ranges::max_element(relays, {}, weight);
  if (place == relays.end() || (*place)->description->children == 0) return;
  const Visit& dead = **place;
  relays.erase(place);

  std::uint64_t room = 0;
  bool all_stated = true;
  for (const Visit* other : relays) {
    room += other->description->spare_children.value_or(0);
    all_stated = all_stated && other->description->spare_children;
  }
  const std::uint32_t orphans = dead.description->children;
  const std::string premise =
      fmt::format("If {} dies, other relays must take {} more", dead.name(), orphans);
  const std::string need = fmt::format(
      "Each relay needs an uplink of {} feeds, or {:.1f} Mbps, for each edge that it would then "
      "have.",
      kFeedsForEachEdge, kFeedsForEachEdge * feed_bps_ / 1e6);
  if (relays.empty()) {
    say(kRisk, "capacity", "{}, and no other relay with the feed answers.", premise);
  } else if (room >= orphans || all_stated) {
    say(room >= orphans ? kFine : kRisk, "capacity", "{}, and they have room for {}. {}{}", premise,
        room, need, room >= orphans ? "" : " Add a relay, or more uplink.");
  } else {
    say(kUnknown, "capacity", "{}. {} Set `uplink` on every relay, so that this can be checked.",
        premise, need);
  }
}

}  // namespace lockstep
