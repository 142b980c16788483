// Whether the feed gets here in time, also after a relay's death.

#include "app/doctor/examination.h"

namespace lockstep {
namespace {

/// From a parent's last packet to the first request at the standby.
constexpr Duration kFailoverDelay = 110ms;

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
    if (carries_feed(visit) && !visit->is_blocked(Visit::kFullBack) &&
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

void Examination::check_parents() {
  if (others_.empty()) return;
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
  if (role() == Role::kEdge) check_standby(parents);
}

void Examination::check_standby(const std::vector<const Visit*>& parents) {
  const Visit& parent = *parents.front();
  if (parent.certificate->role == Role::kSource) {
    return say(kRisk, "standby",
               "No relay can bring the feed here, so it would come straight from {}.",
               parent.name());
  }
  if (parents.size() < 2) {
    return say(kRisk, "standby", "If {} dies, there is no other relay to go to.", parent.name());
  }
  // Notice the silence, ask the standby for what was cut off, and have one more try.
  const auto needed = [&](const Visit* standby) {
    return std::max(travel_time(parent) + kFailoverDelay + *standby->round_trip,
                    travel_time(*standby)) +
           *standby->round_trip;
  };
  const Visit* standby = *std::ranges::min_element(std::span(parents).subspan(1), {}, needed);
  if (needed(standby) - (*standby->round_trip / 2) <= latency_) {
    return say(kFine, "standby", "If {} dies, {} is near enough to take over in time.",
               parent.name(), standby->name());
  }
  say(kRisk, "standby",
      "If {} dies, the nearest other relay, {}, is too far to take over without losing frames. "
      "Add a relay near here, or raise the latency to {} ms.",
      parent.name(), standby->name(), whole_ms(needed(standby)));
}

void Examination::check_downlink() {
  const auto& downlink = facts_.settings.downlink_bps;
  if (!downlink || *downlink >= feed_bps_ * 1.3) return;
  say(*downlink < feed_bps_ ? kBroken : kRisk, "capacity",
      "A downlink of {:.1f} Mbps is too little for a feed of {:.1f} Mbps and its repairs.",
      *downlink / 1e6, feed_bps_ / 1e6);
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
  if (relays.empty()) {
    say(kRisk, "capacity", "{}, and no other relay with the feed answers.", premise);
  } else if (room >= orphans || all_stated) {
    say(room >= orphans ? kFine : kRisk, "capacity", "{}, and they have room for {}.{}", premise,
        room, room >= orphans ? "" : " Add a relay, or more uplink.");
  } else {
    say(kUnknown, "capacity",
        "{}, at about {:.0f} Mbps in all. Set `uplink` on every relay, so that this can be "
        "checked.",
        premise, orphans * feed_bps_ * 1.2 / 1e6);
  }
}

}  // namespace lockstep
