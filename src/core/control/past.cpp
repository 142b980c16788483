#include "core/control/past.h"

#include <algorithm>

#include "core/control/schedule.h"
#include "core/control/switches.h"

namespace lockstep {
namespace {

constexpr Duration kLead = Rights::Match::kLead;
/// Longer than a frame takes to its last output, and a cut waits for its keyframe.
constexpr Duration kStillPlaying = 1min;

/// A match that the next kick-off has ended stays over when that kick-off is moved or dropped.
void keep_ends(const Decisions& before, FactMap& after, UtcTime date) {
  if (!before.table()) return;
  for (const Rights::Match& match : matches_in_force(after)) {
    const Rights::Match* former = before.table()->find_match(match.name);
    if (former != nullptr && former->yields && former->period.until <= date &&
        match.waits_for_end() && match.period.from == former->period.from &&
        match.period != former->period) {
      after.set(fact::key(fact::kEnd, match.name), former->period.until);
    }
  }
}

void forget_breaks_of_former_matches(const FactMap& before, FactMap& after) {
  for (const auto& [key, value] : before.under(fact::kControl)) {
    const std::string_view match = fact::word(key, 3);
    if (key == fact::breaks(fact::word(key, 1), match) &&
        !after.contains(fact::key(fact::kEnd, match))) {
      after.apply(std::array{Edit{key}});
    }
  }
}

/// So does an `on-air` or `off-air` that a match has ended.
void keep_lapses(const Decisions& before, const Decisions& changed, FactMap& after, UtcTime date) {
  if (!before.table()) return;
  for (const std::string& feed : before.table()->feeds) {
    std::optional<ControlFact> air = changed.control(feed, RecordKind::kOffAir);
    if (!air) continue;
    const UtcTime end = before.end_of(*air, feed);
    if (end > date || end >= changed.end_of(*air, feed)) continue;
    air->period.until = end;
    after.set(fact::control(feed, RecordKind::kOffAir), *air);
  }
}

/// All that a channel's past means for what it does from some date on.
struct Outlook {
  Schedule::Standing standing;
  std::vector<Turn> recent;
  /// Nothing unless there was a turn before those.
  std::optional<bool> follows_break;
  /// From that date on. Edges have yet to draw the feeds of some.
  std::vector<ChannelOffer> coming;

  bool operator==(const Outlook&) const = default;
};

Outlook outlook_of(std::span<const ChannelOffer> offers, std::span<const Turn> switches,
                   std::span<const std::string> feeds, UtcTime date) {
  const Schedule schedule(offers, switches, feeds, date - 1ns);
  const std::vector<Turn>& turns = schedule.turns();
  auto first = turns.end();
  for (UtcTime next = UtcTime::max(); first != turns.begin(); next = (--first)->at) {
    if (std::min(next, std::prev(first)->until) < date - kStillPlaying) break;
  }
  Outlook outlook{schedule.standing(), {first, turns.end()}};
  if (first != turns.begin())
    outlook.follows_break = first == turns.end() || std::prev(first)->breaks_off_before(*first);
  for (ChannelOffer offer : offers) {
    offer.period.from = std::max(offer.period.from, date - (offer.is_match() ? 1ns : kLead));
    if (offer.period.until >= date) outlook.coming.push_back(std::move(offer));
  }
  return outlook;
}

/// One edge's part in a change. Edges with the same rights and switches have the same.
struct Channel {
  std::vector<std::string> feeds;
  std::vector<Turn> switches;
  /// After the change.
  std::vector<ChannelOffer> by_table;
  PastFact stored;
  PastFact whole_past;

  static auto fields(auto& self) {
    return std::tie(self.feeds, self.switches, self.by_table, self.stored, self.whole_past);
  }

  /// Only the edge's own file has the order of its feeds, so each of any two is tried as the first.
  [[nodiscard]] std::array<Outlook, 2> outlooks_with(const PastFact& past) const {
    const UtcTime date = whole_past.date;
    const std::vector<ChannelOffer> offers = offers_after(past, by_table, switches);
    const std::vector reversed(feeds.rbegin(), feeds.rend());
    return {outlook_of(offers, switches, feeds, date),
            outlook_of(offers, switches, reversed, date)};
  }

  /// As little of the past as has the effect of all of it. Nothing if what is stored will do.
  [[nodiscard]] std::optional<PastFact> past_to_store() const {
    if (offers_after(stored, by_table, switches) == offers_after(whole_past, by_table, switches))
      return std::nullopt;
    const std::array<Outlook, 2> wanted = outlooks_with(whole_past);
    if (outlooks_with(stored) == wanted) return std::nullopt;
    for (Duration back = kStillPlaying;; back *= 2) {
      PastFact past = whole_past;
      const auto is_old = [&](const ChannelOffer& offer) {
        return offer.period.until < past.date - back;
      };
      if (std::erase_if(past.offers, is_old) == 0 || outlooks_with(past) == wanted) return past;
    }
  }
};

/// By edge. Without a plan there are no matches, and only a switch gives an edge a past.
std::map<std::string, std::vector<std::string>> feeds_of_edges(const Decisions& decisions) {
  std::map<std::string, std::vector<std::string>> feeds;
  for (const auto& [order, edges] : switches_in(decisions.facts())) {
    for (const std::string& edge : edges) feeds[edge];
  }
  if (!decisions.table()) return feeds;
  for (const Rights::Host& host : decisions.table()->hosts) {
    if (host.may_have_channel()) feeds[host.name] = host.feeds;
  }
  return feeds;
}

PastFact whole_past_of(const std::string& edge, std::span<const std::string> feeds,
                       const Decisions& before, const Decisions& changed, UtcTime date) {
  const std::vector<Turn> switches = switches_of(before.facts(), edge);
  PastFact past{date, offers_after(PastFact::of(before.facts(), edge),
                                   offers_by_table(before, edge, feeds, switches), switches)};
  std::erase_if(past.offers,
                [&](const ChannelOffer& offer) { return offer.period.from >= date + kLead; });
  for (ChannelOffer& offer : past.offers) {
    offer.is_withdrawn |= offer.period.from < date && date < offer.period.until &&
                          !changed.rights().allows(node_id(edge), offer.feed, date - 1ns);
  }
  return past;
}

/// By edge, a host that its site had before the change. One that is new takes on that host's past.
std::map<std::string, std::string> elder_twins(const Decisions& before, const Decisions& changed) {
  if (!before.table() || !changed.table()) return {};
  std::map<std::string, std::string> by_site;
  for (const Rights::Host& host : before.table()->hosts) {
    if (host.may_have_channel() && !host.site.empty()) by_site.try_emplace(host.site, host.name);
  }
  std::map<std::string, std::string> by_edge;
  for (const Rights::Host& host : changed.table()->hosts) {
    if (by_site.contains(host.site)) by_edge[host.name] = by_site.at(host.site);
  }
  return by_edge;
}

void keep_turns(const Decisions& before, const Decisions& changed, FactMap& after, UtcTime date) {
  const auto former = feeds_of_edges(before);
  const auto staying = feeds_of_edges(changed);
  for (const auto& [edge, feeds] : former) {
    if (!staying.contains(edge)) after.apply(std::array{Edit{PastFact::key(edge)}});
  }
  const std::map<std::string, std::string> elders = elder_twins(before, changed);
  std::map<Digest, std::optional<PastFact>> worked_out;
  for (const auto& [edge, feeds] : staying) {
    auto own = former.find(edge);
    if (own == former.end() && elders.contains(edge)) own = former.find(elders.at(edge));
    if (own == former.end()) continue;
    Channel channel{.feeds = feeds,
                    .switches = switches_of(after, edge),
                    .stored = PastFact::of(after, edge),
                    .whole_past = whole_past_of(own->first, own->second, before, changed, date)};
    channel.by_table = offers_by_table(changed, edge, channel.feeds, channel.switches);
    const auto [known, is_new] = worked_out.try_emplace(digest_of(pack(channel)));
    std::optional<PastFact>& past = known->second;
    if (is_new) past = channel.past_to_store();
    if (past) after.set(PastFact::key(edge), *past);
  }
}

}  // namespace

bool changes_table(const Edit& edit) {
  return edit.key.starts_with(fact::kTable) || edit.key.starts_with(fact::kEnd);
}

void keep_past(const FactMap& facts, std::vector<Edit>& edits, UtcTime date) {
  if (std::ranges::none_of(edits, changes_table)) return;
  FactMap plain = facts;
  plain.apply(edits);
  FactMap after = plain;
  const Decisions before({}, facts);
  keep_ends(before, after, date);
  forget_breaks_of_former_matches(facts, after);
  const Decisions changed({}, after);
  keep_lapses(before, changed, after, date);
  keep_turns(before, changed, after, date);
  std::ranges::move(plain.edits_towards(after), std::back_inserter(edits));
}

}  // namespace lockstep
