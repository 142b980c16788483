#include "core/control/fact_keys.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/hubs.h"

namespace lockstep {

std::string_view fact::word(std::string_view key, size_t place) {
  for (; place > 0; --place) {
    const size_t slash = key.find('/');
    if (slash == std::string_view::npos) return {};
    key.remove_prefix(slash + 1);
  }
  return key.substr(0, key.find('/'));
}

std::string fact::seen(UtcTime stamp) {
  return key("seen/", std::to_string(stamp.time_since_epoch().count()));
}

std::string_view fact::word_for(RecordKind control) {
  switch (control) {
    case RecordKind::kPin:
      return "pin";
    case RecordKind::kBan:
      return "ban";
    case RecordKind::kLatency:
      return "latency";
    case RecordKind::kSlateOn:
      return "slate";
    default:
      return "off-air";
  }
}

std::string fact::control(std::string_view feed, RecordKind kind, std::string_view subject) {
  return key(kControl, feed, key({}, word_for(kind), subject));
}

namespace {

template <class T>
void sort_and_merge(std::vector<T>& list) {
  std::ranges::sort(list);
  list.erase(std::ranges::unique(list).begin(), list.end());
}

Period within_range(Period period) {
  constexpr Period kAll;
  return {std::clamp(period.from, kAll.from, kAll.until),
          std::clamp(period.until, kAll.from, kAll.until)};
}

void set_list(FactMap& facts, std::string_view prefix, const std::string& name,
              std::span<const std::string> members) {
  facts.set(fact::key(prefix, name, {}), true);
  for (const std::string& member : members) facts.set(fact::key(prefix, name, member), true);
}

/// Of sites or groups.
template <class List>
std::vector<List> lists_in(const FactMap& facts, std::string_view prefix,
                           std::vector<std::string> List::* members) {
  std::vector<List> lists;
  for (const auto& [key, value] : facts.under(prefix)) {
    const std::string_view name = fact::word(key, 2);
    if (lists.empty() || lists.back().name != name) lists.push_back({std::string(name)});
    if (const std::string_view member = fact::word(key, 3); !member.empty())
      (lists.back().*members).emplace_back(member);
  }
  return lists;
}

/// Calls `visit` with the name and the value of each that can be read.
template <class T>
void for_each(const FactMap& facts, std::string_view prefix, const auto& visit) {
  for (const auto& [key, value] : facts.under(prefix)) {
    if (std::optional<T> read = unpack<T>(*value))
      visit(std::string(fact::word(key, 2)), *std::move(read));
  }
}

/// An edge is told of some matches one feed at a time, under table/match/MATCH/FEED.
std::vector<Rights::Match> planned_matches(const FactMap& facts) {
  std::map<std::string, MatchFact> by_name;
  for_each<MatchFact>(facts, fact::kMatch, [&](const std::string& name, const MatchFact& match) {
    MatchFact& whole = by_name[name];
    whole.period = match.period;
    whole.feeds.insert(whole.feeds.end(), match.feeds.begin(), match.feeds.end());
    sort_and_merge(whole.feeds);
  });
  std::vector<Rights::Match> matches;
  matches.reserve(by_name.size());
  for (auto& [name, match] : by_name)
    matches.push_back({name, std::move(match.feeds), match.period});
  return matches;
}

void read_grants(const FactMap& facts, Rights& table) {
  std::map<GrantsFact::Feed, std::vector<std::string>> of_feeds;
  std::map<std::string, std::vector<std::string>> of_matches;
  for_each<GrantsFact>(facts, fact::kGrants, [&](const std::string& holder, const GrantsFact& all) {
    for (const GrantsFact::Feed& feed : all.feeds) of_feeds[feed].push_back(holder);
    for (const std::string& match : all.matches) of_matches[match].push_back(holder);
  });
  for (auto& [feed, holders] : of_feeds)
    table.grants.push_back({feed.name, std::move(holders), feed.period, feed.exceptions});
  for (auto& [match, holders] : of_matches)
    table.match_grants.push_back({match, std::move(holders)});
}

/// A hub is told of its takers' places in their sites, so their selections go there too.
void set_selections(FactMap& facts, const Rights& table) {
  if (table.selections.empty()) return;
  for (auto [holder, selections] : table.selections) {
    sort_and_merge(selections);
    facts.set(fact::key(fact::kSelection, holder), selections);
  }
  const TakersSelections by_taker = selections_by_taker(table);
  for (const Rights::Site& site : table.sites) {
    for (const std::string& host : site.nodes) {
      if (!by_taker.contains(host)) continue;
      facts.apply(
          std::array{Edit{fact::key(fact::kSite, site.name, host), pack(true, by_taker.at(host))}});
    }
  }
}

FactMap facts_as_stated(const Rights& table) {
  FactMap facts;
  facts.set(std::string(fact::kPlan),
            PlanFact{table.is_complete, table.applied_at, table.planned_at});
  const auto set_secret = [&facts](std::string key, const SecretSeed& secret) {
    facts.apply(std::array{Edit{std::move(key), Bytes(secret.begin(), secret.end())}});
  };
  if (table.seal) set_secret(std::string(fact::kSeal), *table.seal);
  for (const std::string& feed : table.feeds) facts.set(fact::key(fact::kFeed, feed), true);
  for (const Rights::Host& host : table.hosts) {
    HostFact stated{host.role, host.region, host.site, std::nullopt, host.lag};
    if (host.feeds != table.feeds) sort_and_merge(stated.feeds.emplace(host.feeds));
    facts.set(fact::key(fact::kHost, host.name), stated);
    if (host.is_hub_taker) facts.set(fact::key(fact::kHubTaker, host.name), true);
  }
  for (const std::string& feed : table.slates) facts.set(fact::key(fact::kSlate, feed), true);
  for (const auto& [site, hours] : table.opening_hours)
    facts.set(fact::key(fact::kHours, site), hours);
  for (const auto& [taker, secret] : table.taker_secrets)
    set_secret(fact::key(fact::kTakerSecret, taker), secret);
  for (const auto& [name, title] : table.titles) facts.set(fact::key(fact::kTitle, name), title);
  for (const Rights::Site& site : table.sites) set_list(facts, fact::kSite, site.name, site.nodes);
  set_selections(facts, table);
  for (const Rights::Group& group : table.groups)
    set_list(facts, fact::kGroup, group.name, group.members);
  for (const Rights::TrustedClock& clock : table.trusted_clocks)
    facts.set(fact::key(fact::kClock, clock.node), clock.region);
  for (const Rights::Match& match : table.matches) {
    MatchFact stated{match.feeds, within_range(match.period)};
    sort_and_merge(stated.feeds);
    facts.set(fact::key(fact::kMatch, match.name), stated);
  }
  std::map<std::string_view, GrantsFact> by_holder;
  for (const Rights::Grant& held : table.grants) {
    for (const std::string& holder : held.holders)
      by_holder[holder].feeds.push_back({held.feed, within_range(held.period), held.exceptions});
  }
  for (const Rights::MatchGrant& held : table.match_grants) {
    for (const std::string& holder : held.holders) by_holder[holder].matches.push_back(held.match);
  }
  for (auto& [holder, grants] : by_holder) {
    sort_and_merge(grants.feeds);
    sort_and_merge(grants.matches);
    facts.set(fact::key(fact::kGrants, holder), grants);
  }
  return facts;
}

}  // namespace

std::string pass_for(const SecretSeed& seal, std::string_view feed) {
  return fmt::format("{}/{:02x}", feed, fmt::join(keyed_digest(seal, bytes_of(feed)), ""));
}

FactMap facts_of(const Rights& table) {
  const std::set<std::string> takers = hub_takers_in(table);
  if (takers.empty() && !has_hubs_groups(table)) return facts_as_stated(table);
  return facts_as_stated(with_hubs_groups(table, takers));
}

std::optional<Rights> table_in(const FactMap& facts) {
  if (!facts.contains(fact::kPlan)) return std::nullopt;
  const PlanFact plan = facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{});
  Rights table{.sites = lists_in(facts, fact::kSite, &Rights::Site::nodes),
               .is_complete = plan.is_complete,
               .matches = planned_matches(facts),
               .applied_at = plan.applied_at,
               .planned_at = plan.planned_at,
               .groups = lists_in(facts, fact::kGroup, &Rights::Group::members),
               .seal = facts.get<SecretSeed>(fact::kSeal)};
  for (const auto& [key, value] : facts.under(fact::kFeed))
    table.feeds.emplace_back(fact::word(key, 2));
  for_each<HostFact>(facts, fact::kHost, [&](std::string name, HostFact host) {
    const bool is_hub_taker = facts.contains(fact::key(fact::kHubTaker, name));
    table.hosts.push_back({std::move(name), host.role, std::move(host.region), std::move(host.site),
                           std::move(host.feeds).value_or(table.feeds), host.lag, is_hub_taker});
  });
  for_each<std::string>(facts, fact::kClock, [&](std::string node, std::string region) {
    table.trusted_clocks.push_back({std::move(node), std::move(region)});
  });
  for (const auto& [key, value] : facts.under(fact::kSlate))
    table.slates.emplace_back(fact::word(key, 2));
  for_each<SecretSeed>(facts, fact::kTakerSecret, [&](std::string taker, SecretSeed secret) {
    table.taker_secrets.emplace(std::move(taker), secret);
  });
  for_each<std::string>(facts, fact::kTitle, [&](std::string name, std::string title) {
    table.titles.emplace(std::move(name), std::move(title));
  });
  for_each<std::string>(facts, fact::kHours, [&](std::string site, std::string hours) {
    table.opening_hours.emplace(std::move(site), std::move(hours));
  });
  using Selections = std::vector<Rights::Selection>;
  for_each<Selections>(facts, fact::kSelection, [&](std::string holder, Selections selections) {
    table.selections.emplace(std::move(holder), std::move(selections));
  });
  read_grants(facts, table);
  return table;
}

std::vector<Rights::Match> matches_in_force(const FactMap& facts) {
  std::vector<Rights::Match> matches = planned_matches(facts);
  std::map<std::string_view, std::set<UtcTime>> kick_offs;
  for (const Rights::Match& match : matches) {
    for (const std::string& feed : match.feeds) kick_offs[feed].insert(match.period.from);
  }
  for (Rights::Match& match : matches) {
    Period& period = match.period;
    period.until = facts.get<UtcTime>(fact::key(fact::kEnd, match.name)).value_or(period.until);
    if (period.has_end()) continue;
    for (const std::string& feed : match.feeds) {
      const auto next = kick_offs[feed].upper_bound(period.from);
      if (next != kick_offs[feed].end()) period.until = std::min(period.until, *next);
    }
    match.yields = period.has_end();
  }
  return matches;
}

std::vector<Period> breaks_in(const FactMap& facts, std::string_view feed, std::string_view match) {
  return facts.get<std::vector<Period>>(fact::breaks(feed, match)).value_or(std::vector<Period>{});
}

std::vector<Edit> edits_for_table(const FactMap& facts, const FactMap& table,
                                  const TableStamp& stamp, std::span<const UtcTime> made_from) {
  std::vector<Edit> edits = facts.edits_towards(table, fact::kTable);
  for (const auto& [key, value] : facts.under(fact::kEnd)) {
    const std::string match = fact::key(fact::kMatch, fact::word(key, 1));
    const auto before = facts.get<MatchFact>(match);
    const auto after = table.get<MatchFact>(match);
    if (!before || !after || before->period != after->period) edits.push_back({key});
  }
  edits.push_back({std::string(fact::kStamp), pack(stamp)});
  edits.push_back({fact::seen(stamp.serial), pack(true)});
  for (const UtcTime serial : made_from) {
    if (!facts.contains(fact::seen(serial))) edits.push_back({fact::seen(serial), pack(true)});
  }
  return edits;
}

UtcTime next_serial(const FactMap& facts, UtcTime date) {
  while (facts.contains(fact::seen(date))) date += 1ns;
  return date;
}

std::vector<Edit> edits_for_control(const FactMap& facts, const ControlRecord& control,
                                    std::string_view feed, Period period,
                                    const std::string& signed_by) {
  std::vector<Edit> edits;
  for (const auto& [key, value] : facts.under(fact::kControl)) {
    if (feed == kEvery && key == fact::control(fact::word(key, 1), control.kind, control.subject))
      edits.push_back({key});
  }
  // An undoing is kept only while there is something for it to override.
  const bool is_kept =
      control.in_force || control.kind == RecordKind::kOffAir ||
      (feed != kEvery && facts.contains(fact::control(kEvery, control.kind, control.subject)));
  edits.push_back({fact::control(feed, control.kind, control.subject)});
  if (is_kept) {
    edits.back().value = pack(ControlFact{control.in_force, control.argument, control.latency,
                                          within_range(period), signed_by});
  }
  return edits;
}

}  // namespace lockstep
