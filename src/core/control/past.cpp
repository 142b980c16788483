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
                   std::span<const std::string> feeds, UtcTime date, Schedule::Waiting waiting) {
  const Schedule schedule(offers, switches, feeds, date - 1ns, waiting);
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

/// One edge's part in a change.
struct Channel {
  std::span<const std::string> feeds;
  std::vector<Turn> switches;
  /// After the change.
  std::vector<ChannelOffer> by_table;
  PastFact stored;
  PastFact whole_past;
  Schedule::Waiting waiting = Schedule::Waiting::kGoesOn;

  [[nodiscard]] bool keeps_its_offers() const {
    return offers_after(stored, by_table, switches) == offers_after(whole_past, by_table, switches);
  }

  /// Only the edge's own file has the order of its feeds, so each of any two is tried as the first.
  [[nodiscard]] std::array<Outlook, 2> outlooks_with(const PastFact& past) const {
    const UtcTime date = whole_past.date;
    const std::vector<ChannelOffer> offers = offers_after(past, by_table, switches);
    const std::vector reversed(feeds.rbegin(), feeds.rend());
    return {outlook_of(offers, switches, feeds, date, waiting),
            outlook_of(offers, switches, reversed, date, waiting)};
  }

  /// As little of the past as has the effect of all of it. Nothing if what is stored will do.
  [[nodiscard]] std::optional<PastFact> past_to_store() const {
    if (keeps_its_offers()) return std::nullopt;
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
std::map<std::string, std::span<const std::string>> feeds_of_edges(const Decisions& decisions) {
  std::map<std::string, std::span<const std::string>> feeds;
  for (const auto& [order, edges] : switches_in(decisions.facts())) {
    for (const std::string& edge : edges) feeds[edge];
  }
  if (!decisions.table()) return feeds;
  for (const Rights::Host& host : decisions.table()->hosts) {
    if (host.may_have_channel()) feeds[host.name] = host.feeds;
  }
  return feeds;
}

/// The decisions before a change, or after it.
class Side {
 public:
  Side(const Decisions& its, const Decisions& other, UtcTime date)
      : decisions(its), edges(feeds_of_edges(its)) {
    if (!its.table()) return;
    std::map<std::string_view, const Rights::Match*> others;
    if (other.table()) {
      for (const Rights::Match& match : other.table()->matches) others[match.name] = &match;
    }
    for (const Rights::Match& match : its.table()->matches) {
      // What is yet to be drawn is the table's to say, whichever past is stored.
      if (match.period.from >= date + kLead) continue;
      const Rights::Match* same = others[match.name];
      const bool is_settled = match.period.until <= date && same != nullptr && *same == match &&
                              std::ranges::all_of(match.feeds, [&](const std::string& feed) {
                                return breaks_in(its.facts(), feed, match.name) ==
                                       breaks_in(other.facts(), feed, match.name);
                              });
      for (const std::string& feed : match.feeds) {
        begun[feed].push_back(&match);
        if (!is_settled) unsettled[feed].push_back(&match);
      }
    }
  }

  /// Edges that have the same are offered the same.
  [[nodiscard]] Digest likeness_of(const std::string& edge) const {
    const std::span<const std::string> feeds = edges.at(edge);
    return keyed_digest(
        decisions.rights().digest_of_grants(node_id(edge)),
        pack(std::vector(feeds.begin(), feeds.end()), switches_of(decisions.facts(), edge),
             decisions.facts().edit_to_keep(PastFact::key(edge)).value));
  }

  const Decisions& decisions;
  std::map<std::string, std::span<const std::string>> edges;
  MatchesByFeed begun;
  /// Those of them that are not over, or that the change alters.
  MatchesByFeed unsettled;
};

/// Works out edges' pasts, once for all that are alike.
class Pasts {
 public:
  Pasts(const Side& before, const Side& changed, UtcTime date, Schedule::Waiting waiting)
      : before_(before), changed_(changed), date_(date), waiting_(waiting) {}

  /// For `edge`, which takes on the past of `former`. Nothing if what is stored will do.
  const std::optional<PastFact>& to_store(const std::string& former, const std::string& edge) {
    const std::pair likeness(before_.likeness_of(former), changed_.likeness_of(edge));
    const auto [known, is_new] = known_.try_emplace(likeness);
    if (is_new) known->second = work_out(former, edge, likeness.first == likeness.second);
    return known->second;
  }
  [[nodiscard]] size_t work() const { return work_; }

 private:
  std::optional<PastFact> work_out(const std::string& former, const std::string& edge,
                                   bool has_same_grants) {
    // Dates can go back. A stored past then reaches beyond the change, and any match may matter.
    if (std::max(PastFact::of(before_.decisions.facts(), former).date,
                 PastFact::of(changed_.decisions.facts(), edge).date) > date_) {
      return channel_of(former, before_.decisions.matches(), edge, changed_.decisions.matches())
          .past_to_store();
    }
    // With the same grants, a settled match is offered alike before and after.
    if (has_same_grants &&
        channel_of(former, before_.unsettled, edge, changed_.unsettled).keeps_its_offers())
      return std::nullopt;
    return channel_of(former, before_.begun, edge, changed_.begun).past_to_store();
  }

  std::vector<ChannelOffer> offers_of(const Side& side, const std::string& edge,
                                      const MatchesByFeed& matches,
                                      std::span<const Turn> switches) {
    std::vector<ChannelOffer> offers =
        offers_by_table(side.decisions, matches, edge, side.edges.at(edge), switches);
    work_ += offers.size();
    return offers;
  }

  PastFact whole_past_of(const std::string& edge, const MatchesByFeed& matches) {
    const FactMap& facts = before_.decisions.facts();
    const std::vector<Turn> switches = switches_of(facts, edge);
    PastFact past{date_, offers_after(PastFact::of(facts, edge),
                                      offers_of(before_, edge, matches, switches), switches)};
    std::erase_if(past.offers,
                  [&](const ChannelOffer& offer) { return offer.period.from >= date_ + kLead; });
    for (ChannelOffer& offer : past.offers) {
      offer.is_withdrawn |=
          offer.period.from < date_ && date_ < offer.period.until &&
          !changed_.decisions.rights().allows(node_id(edge), offer.feed, date_ - 1ns);
    }
    return past;
  }

  Channel channel_of(const std::string& former, const MatchesByFeed& former_matches,
                     const std::string& edge, const MatchesByFeed& matches) {
    Channel channel{.feeds = changed_.edges.at(edge),
                    .switches = switches_of(changed_.decisions.facts(), edge),
                    .stored = PastFact::of(changed_.decisions.facts(), edge),
                    .whole_past = whole_past_of(former, former_matches),
                    .waiting = waiting_};
    channel.by_table = offers_of(changed_, edge, matches, channel.switches);
    return channel;
  }

  const Side& before_;
  const Side& changed_;
  UtcTime date_;
  Schedule::Waiting waiting_;
  std::map<std::pair<Digest, Digest>, std::optional<PastFact>> known_;
  size_t work_ = 0;
};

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

size_t keep_turns(const Decisions& before, const Decisions& changed, FactMap& after, UtcTime date,
                  Schedule::Waiting waiting) {
  const Side former(before, changed, date);
  const Side staying(changed, before, date);
  for (const auto& [edge, feeds] : former.edges) {
    if (!staying.edges.contains(edge)) after.apply(std::array{Edit{PastFact::key(edge)}});
  }
  const std::map<std::string, std::string> elders = elder_twins(before, changed);
  Pasts pasts(former, staying, date, waiting);
  for (const auto& [edge, feeds] : staying.edges) {
    auto own = former.edges.find(edge);
    if (own == former.edges.end() && elders.contains(edge))
      own = former.edges.find(elders.at(edge));
    if (own == former.edges.end()) continue;
    if (const std::optional<PastFact>& past = pasts.to_store(own->first, edge))
      after.set(PastFact::key(edge), *past);
  }
  return pasts.work();
}

}  // namespace

bool changes_table(const Edit& edit) {
  return edit.key.starts_with(fact::kTable) || edit.key.starts_with(fact::kEnd);
}

size_t keep_past(const FactMap& facts, std::vector<Edit>& edits, UtcTime date,
                 Schedule::Waiting waiting) {
  if (std::ranges::none_of(edits, changes_table)) return 0;
  FactMap plain = facts;
  plain.apply(edits);
  FactMap after = plain;
  const Decisions before({}, facts);
  keep_ends(before, after, date);
  forget_breaks_of_former_matches(facts, after);
  const Decisions changed({}, after);
  keep_lapses(before, changed, after, date);
  const size_t work = keep_turns(before, changed, after, date, waiting);
  std::ranges::move(plain.edits_towards(after), std::back_inserter(edits));
  return work;
}

}  // namespace lockstep
