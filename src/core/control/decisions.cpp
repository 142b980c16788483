#include "core/control/decisions.h"

#include <fmt/format.h>

#include "core/base/host_name.h"
#include "core/control/mutes.h"
#include "core/control/switches.h"

namespace lockstep {
namespace {

constexpr Duration kWarningTime = 5min;

std::shared_ptr<const Rights> table_in_force(const FactMap& facts) {
  std::optional<Rights> table = table_in(facts);
  if (!table) return nullptr;
  table->matches = matches_in_force(facts);
  return std::make_shared<Rights>(*std::move(table));
}

/// Whether its end is to be warned of. It narrows `holds` to the dates that give the same answer.
bool is_ending(const Period& period, UtcTime date, Period& holds) {
  // A right that is shorter than the warning would be warned of from its start.
  if (period.until - period.from <= kWarningTime) return false;
  for (const UtcTime turn : {period.until - kWarningTime, period.until}) {
    if (turn <= date) holds.from = std::max(holds.from, turn);
    if (turn > date) holds.until = std::min(holds.until, turn);
  }
  return date < period.until && period.until <= date + kWarningTime;
}

using EdgesByHolder = std::map<std::string, std::vector<NodeId>>;

EdgesByHolder edges_by_holder(const Rights& table) {
  EdgesByHolder edges;
  for (const auto& [edge, holders] : table.holders_by_edge()) {
    for (const std::string& holder : holders) edges[holder].push_back(node_id(edge));
  }
  return edges;
}

}  // namespace

std::optional<ControlRecord> control_in(std::string_view key, const ControlFact& control) {
  using enum RecordKind;
  for (const RecordKind kind : {kPin, kBan, kLatency, kOffAir, kSlateOn}) {
    if (fact::word(key, 2) != fact::word_for(kind)) continue;
    return ControlRecord{kind,
                         std::string(fact::word(key, 3)),
                         control.period.from,
                         control.in_force,
                         control.argument,
                         control.latency};
  }
  return std::nullopt;
}

Decisions::Table::Table(const FactMap& facts)
    : rights(table_in_force(facts)),
      index(rights ? RightsIndex(*rights) : RightsIndex()),
      membership(std::make_shared<Membership>(rights ? rights->membership() : Membership{})) {
  if (!rights) return;
  for (const Rights::Match& match : rights->matches) {
    for (const std::string& feed : match.feeds) matches[feed].push_back(&match);
  }
}

Decisions::Decisions(const Position& position, FactMap facts, const Decisions* before)
    : position_(position), facts_(std::move(facts)) {
  const bool is_same = before != nullptr &&
                       before->facts_.edits_towards(facts_, fact::kTable).empty() &&
                       before->facts_.edits_towards(facts_, fact::kEnd).empty();
  table_ = is_same ? before->table_ : std::make_shared<Table>(facts_);
}

std::optional<ControlFact> Decisions::control(const std::string& feed, RecordKind kind,
                                              std::string_view subject) const {
  const auto own = facts_.get<ControlFact>(fact::control(feed, kind, subject));
  return own ? own : facts_.get<ControlFact>(fact::control(kEvery, kind, subject));
}

// The facts keep only the end that is in force. One that comes after the planned end may be an
// extension that has run out, unless it is the moment of the command itself.
bool Decisions::was_ended(const Rights::Match& match, UtcTime end_moved_at) const {
  const auto planned = facts_.get<MatchFact>(fact::key(fact::kMatch, match.name));
  return match.period.until == end_moved_at ||
         (planned && match.period.until < planned->period.until);
}

Policy Decisions::policy_for(std::string_view node, const std::string& feed, UtcTime date,
                             UtcTime end_moved_at) const {
  Policy policy{.off_air = is_off_air(feed, date), .membership = table_->membership};
  if (const auto matches = matches_on(feed); !matches.empty()) {
    const Rights::Match* nearest = std::ranges::min(matches, {}, [date](const auto* match) {
      return std::max(match->period.from - date, date - match->period.until);
    });
    policy.awaits_match = date < nearest->period.from || was_ended(*nearest, end_moved_at);
  }
  if (const auto pin = control(feed, RecordKind::kPin, key_name(node)); pin && pin->in_force)
    policy.pinned_to = node_id(pin->argument);
  if (const auto set = control(feed, RecordKind::kLatency); set && set->in_force)
    policy.latency = set->latency;
  if (const auto slate = control(feed, RecordKind::kSlateOn)) policy.slate = slate->in_force;
  for (const std::string_view scope : {std::string_view(feed), kEvery}) {
    for (const auto& [key, value] : facts_.under(fact::control(scope, RecordKind::kBan))) {
      const std::string_view relay = fact::word(key, 3);
      if (const auto ban = control(feed, RecordKind::kBan, relay); ban && ban->in_force)
        std::ranges::copy(ids_with_key_of(relay), std::back_inserter(policy.banned));
    }
  }
  return policy;
}

std::span<const Rights::Match* const> Decisions::matches_on(std::string_view feed) const {
  const auto found = table_->matches.find(feed);
  if (found == table_->matches.end()) return {};
  return found->second;
}

bool Decisions::is_in_match(const std::string& feed, UtcTime date) const {
  return std::ranges::any_of(matches_on(feed),
                             [date](const auto* match) { return match->period.contains(date); });
}

UtcTime Decisions::end_of(const ControlFact& air, const std::string& feed) const {
  UtcTime end = air.period.until;
  for (const Rights::Match* match : matches_on(feed)) {
    for (const UtcTime turn : {match->period.from, match->period.until}) {
      if (turn >= air.period.from) end = std::min(end, turn);
    }
  }
  return end;
}

bool Decisions::is_off_air(const std::string& feed, UtcTime date) const {
  if (const auto air = control(feed, RecordKind::kOffAir); air && date < end_of(*air, feed))
    return air->in_force;
  return !matches_on(feed).empty() && !is_in_match(feed, date);
}

std::vector<Period> Decisions::off_air_periods(const std::string& feed) const {
  const ControlFact air =
      control(feed, RecordKind::kOffAir).value_or(ControlFact{.period = {{}, {}}});
  std::set turns{Period{}.from, Period{}.until, air.period.from, air.period.until};
  for (const Rights::Match* match : matches_on(feed))
    turns.insert({match->period.from, match->period.until});
  std::vector<Period> periods;
  for (auto turn = turns.begin(); std::next(turn) != turns.end(); ++turn) {
    const bool is_off = *turn < air.period.from
                            ? !matches_on(feed).empty() && !is_in_match(feed, *turn)
                            : is_off_air(feed, *turn);
    if (!is_off) continue;
    if (periods.empty() || periods.back().until < *turn) periods.push_back({*turn});
    periods.back().until = *std::next(turn);
  }
  return periods;
}

bool Decisions::is_between_matches(const std::string& feed, UtcTime date) const {
  return !matches_on(feed).empty() && !is_in_match(feed, date) && is_off_air(feed, date);
}

Decisions::EndWarning Decisions::warning_of_end(const std::string& feed, UtcTime date) const {
  EndWarning warning;
  if (!table()) return warning;
  for (const Rights::Match* match : matches_on(feed)) {
    if (!is_ending(match->period, date, warning.holds) ||
        std::ranges::count(table()->match_grants, match->name, &Rights::MatchGrant::match) == 0) {
      continue;
    }
    warning.text = fmt::format(
        "the match {} ends at {}, and its rights with it: for extra time, run `lockstep extend`",
        match->name, date_text(match->period.until));
    return warning;
  }
  EdgesByHolder edges;
  for (const Rights::Grant& held : table()->grants) {
    if ((held.feed != feed && held.feed != kEvery) || !is_ending(held.period, date, warning.holds))
      continue;
    if (edges.empty()) edges = edges_by_holder(*table());
    const auto goes_dark = [&](NodeId edge) {
      return !rights().allows(edge, feed, held.period.until);
    };
    for (const std::string& holder : held.holders) {
      if (std::ranges::none_of(edges[holder], goes_dark)) continue;
      warning.text =
          fmt::format("the right of {}{} ends at {}: for longer, run `lockstep grant`", holder,
                      held.holders.size() > 1 ? " and others" : "", date_text(held.period.until));
      return warning;
    }
  }
  return warning;
}

std::vector<ControlRecord> Decisions::part_pages(std::string_view host, bool is_by_operator) const {
  return facts_.get<std::vector<ControlRecord>>(fact::part(host, is_by_operator))
      .value_or(std::vector<ControlRecord>{});
}

std::string Decisions::line_for(const std::string& key, const DateOfFeed& date_of) const {
  const ControlFact given = facts_.get<ControlFact>(key).value_or(ControlFact{.in_force = false});
  const std::optional<ControlRecord> record = control_in(key, given);
  if (!record || !given.in_force) return {};
  const std::string scope(fact::word(key, 1));
  const auto holds_in = [&](const std::string& feed) {
    return (feed == scope ||
            !facts_.contains(fact::control(feed, record->kind, record->subject))) &&
           (record->kind != RecordKind::kOffAir || !date_of || date_of(feed) < end_of(given, feed));
  };
  if (!holds_in(scope)) return {};
  std::string line = describe(*record) + period_text({.until = given.period.until});
  std::set<std::string> others;
  if (scope == kEvery) {
    for (const auto& other : facts_.under(fact::kControl))
      others.emplace(fact::word(other.first, 1));
    const auto planned = table() ? table()->feeds : std::vector<std::string>{};
    if (!planned.empty() && std::ranges::none_of(planned, holds_in)) return {};
    others.insert(planned.begin(), planned.end());
    std::erase_if(others, holds_in);
  }
  if (!others.empty()) line += fmt::format(" in all feeds but {}", fmt::join(others, ", "));
  return fmt::format("{} ({}by {}, {})\n", line, scope == kEvery ? "" : "in " + scope + ", ",
                     given.signed_by, date_text(given.period.from));
}

std::string Decisions::listing(const DateOfFeed& date_of) const {
  std::string lines;
  for (const auto& [key, value] : facts_.under(fact::kControl)) lines += line_for(key, date_of);
  for (const auto& [name, mute] :
       mutes_in(facts_, date_of ? date_of(std::string(kEvery)) : UtcTime{}))
    lines += line_for_mute(name, mute) + '\n';
  lines += listing_of_switches(facts_);
  return table() ? lines + table()->listing() : lines;
}

}  // namespace lockstep
