#include "core/control/schedule.h"

#include <algorithm>

#include "core/control/switches.h"

namespace lockstep {
namespace {

constexpr Duration kLead = Rights::Match::kLead;

const ChannelOffer* first_of(std::span<const ChannelOffer* const> offers, const auto& suits) {
  const auto found =
      std::ranges::find_if(offers, [&](const ChannelOffer* one) { return suits(*one); });
  return found != offers.end() ? *found : nullptr;
}

const ChannelOffer* right_to(std::span<const ChannelOffer* const> offers, const std::string& feed) {
  return first_of(offers,
                  [&](const ChannelOffer& one) { return !one.is_match() && one.feed == feed; });
}

UtcTime end_of(const Period& period) { return period.has_end() ? period.until : UtcTime::max(); }

}  // namespace

Schedule::Schedule(std::span<const ChannelOffer> offers, std::span<const Turn> switches,
                   std::span<const std::string> feeds, UtcTime end, Waiting waiting)
    : waiting_(waiting) {
  std::set<UtcTime> times;
  std::vector<const ChannelOffer*> ranked;
  for (const ChannelOffer& offer : offers) {
    times.insert({offer.period.from, offer.period.until});
    if (!offer.is_match()) times.insert(offer.period.from + kLead);
    ranked.push_back(&offer);
  }
  for (const Turn& order : switches) times.insert(order.at);
  std::unordered_map<std::string_view, size_t> places;
  for (const std::string& feed : feeds) places.try_emplace(feed, places.size());
  std::ranges::stable_sort(ranked, {}, [&](const ChannelOffer* offer) {
    const auto place = places.find(offer->feed);
    return std::pair(offer->kick_off, place != places.end() ? place->second : places.size());
  });
  // By their places in `ranked`.
  std::multimap<UtcTime, size_t> coming;
  for (size_t place = 0; place < ranked.size(); ++place)
    coming.emplace(ranked[place]->period.from, place);
  std::set<size_t> begun;
  std::vector<const ChannelOffer*> live;
  for (const UtcTime now : times) {
    if (now > end) break;
    for (; !coming.empty() && coming.begin()->first <= now; coming.erase(coming.begin()))
      begun.insert(coming.begin()->second);
    std::erase_if(begun, [&](size_t place) { return ranked[place]->period.until <= now; });
    live.clear();
    for (const size_t place : begun) live.push_back(ranked[place]);
    if (const auto order = std::ranges::find(switches, now, &Turn::at); order != switches.end())
      obey(*order, live);
    review(now, live);
  }
}

void Schedule::obey(const Turn& order, Live live) {
  const auto names = [&](const std::string& match) {
    return nullptr != first_of(live, [&](const ChannelOffer& offer) {
             return offer.is_match() && offer.match == match && offer.feed == order.feed;
           });
  };
  // A switch to the match that is on only joins twins, so the matches that wait go on waiting.
  // They also do after a switch back to that match, as from the studio at half-time.
  const bool stays = was_on(order.feed, order.at);
  if (standing_.match.empty() && standing_.interrupted && names(standing_.interrupted->first)) {
    standing_.blackout = standing_.interrupted->second;
    standing_.interrupted.reset();
  } else if (!stays || !names(standing_.match)) {
    if (!standing_.match.empty()) standing_.interrupted = {standing_.match, standing_.blackout};
    standing_.blackout = blackout_by(order, live);
  }
  standing_.held = order;
  const ChannelOffer* right = right_to(live, order.feed);
  // A blackout holds even if its feed has been withdrawn since it was booked.
  if (right == nullptr)
    return turns_.push_back({order.at, order.feed, order.at, /*is_withdrawn=*/true});
  // The old turn lasts until the new one's keyframe.
  if (stays) carry(*right, order.at);
  turns_.push_back(order);
  carry(*right, order.at);
}

Schedule::Blackout Schedule::blackout_by(const Turn& order, Live live) const {
  Blackout blackout{order};
  const auto is_named = [&](const ChannelOffer& offer) {
    return offer.is_match() && offer.feed == order.feed;
  };
  if (waiting_ == Waiting::kIsBarred || first_of(live, is_named) == nullptr) return blackout;
  for (const ChannelOffer* offer : live) {
    if (may_air(*offer) && offer->match != standing_.match && offer->feed != order.feed)
      blackout.spared.emplace(offer->kick_off, offer->feed);
  }
  return blackout;
}

bool Schedule::hold(const Turn& order, UtcTime now, Live live) {
  const ChannelOffer* right = right_to(live, order.feed);
  const ChannelOffer* match = first_of(live, [&](const ChannelOffer& offer) {
    return offer.is_match() && offer.feed == order.feed && offer.kick_off <= order.at;
  });
  const auto takes_over = [&](const ChannelOffer& offer) {
    return may_air(offer) && (offer.kick_off > order.at || right == nullptr);
  };
  standing_.match = match != nullptr ? match->match : "";
  if (match == nullptr && first_of(live, takes_over) != nullptr) return false;
  if (right != nullptr && now >= right->period.from + kLead) carry(*right, now);
  return true;
}

void Schedule::review(UtcTime now, Live live) {
  const auto is_over = [live](const auto& spared) {
    return nullptr == first_of(live, [&](const ChannelOffer& offer) {
             return offer.is_match() && std::pair(offer.kick_off, offer.feed) == spared;
           });
  };
  std::erase_if(standing_.blackout.spared, is_over);
  if (standing_.interrupted) std::erase_if(standing_.interrupted->second.spared, is_over);
  if (standing_.held && hold(*standing_.held, now, live)) return;
  standing_.held.reset();
  standing_.interrupted.reset();
  const auto is_on = [&](const ChannelOffer& offer) {
    return may_air(offer) && offer.match == standing_.match;
  };
  const bool is_free = first_of(live, is_on) == nullptr;
  const ChannelOffer* next = first_of(live, [&](const ChannelOffer& offer) {
    return is_on(offer) ||
           (may_air(offer) && (is_free || (offer.resumes && offer.period.from == now)));
  });
  standing_.match = next != nullptr ? next->match : "";
  if (next != nullptr) carry(*next, now);
}

bool Schedule::may_air(const ChannelOffer& offer) const {
  const auto& [order, spared] = standing_.blackout;
  return offer.is_match() && (offer.kick_off > order.at || offer.feed == order.feed ||
                              spared.contains({offer.kick_off, offer.feed}));
}

bool Schedule::was_on(const std::string& feed, UtcTime now) const {
  return !turns_.empty() && turns_.back().feed == feed && turns_.back().until >= now;
}

void Schedule::carry(const ChannelOffer& offer, UtcTime now) {
  if (!was_on(offer.feed, now)) turns_.push_back({now, offer.feed});
  turns_.back().until = end_of(offer.period);
  turns_.back().is_withdrawn = offer.is_withdrawn;
}

std::vector<Turn> schedule_of(const Decisions& decisions, std::string_view edge,
                              std::span<const std::string> feeds, const std::string& first_feed) {
  const std::vector<Turn> switches = switches_of(decisions.facts(), edge);
  const std::vector<ChannelOffer> offers = offers_after(
      PastFact::of(decisions.facts(), edge),
      offers_by_table(decisions, decisions.matches(), edge, feeds, switches), switches);
  std::vector<Turn> turns = Schedule(offers, switches, feeds).turns();
  if (first_feed.empty()) return turns;

  Turn first{.feed = first_feed, .until = {}};
  for (const Period& right : decisions.rights().periods(node_id(edge), first_feed)) {
    if (turns.empty() || right.from <= turns.front().at) first.until = end_of(right);
  }
  const bool runs_into_match = !turns.empty() && turns.front().feed == first_feed &&
                               (switches.empty() || switches.front().at != turns.front().at);
  if (runs_into_match) {
    turns.front().at = {};
  } else if (turns.empty() || turns.front().at > first.at) {
    turns.insert(turns.begin(), first);
  }
  return turns;
}

}  // namespace lockstep
