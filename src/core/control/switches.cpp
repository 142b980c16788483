#include "core/control/switches.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/log/log.h"

namespace lockstep {
namespace {

constexpr std::string_view kSwitches = "switches";
/// An entry takes up to 2.5 s to reach every site over bad lines.
constexpr Duration kLeastNotice = 3s;
constexpr Duration kUsualNotice = 5s;
/// By then every site has played the cut, and the switches before it no longer matter.
constexpr Duration kSettledAfter = 2min;
constexpr size_t kMostSwitches = 64;

std::string key_of(std::string_view edge) { return fact::key(fact::kForHost, edge, kSwitches); }

std::vector<Turn> switches_of(const FactMap& facts, std::string_view edge) {
  return facts.get<std::vector<Turn>>(key_of(edge)).value_or(std::vector<Turn>{});
}

void put(std::vector<Turn>& turns, const Turn& turn) {
  std::erase_if(turns, [&](const Turn& other) { return other.at == turn.at; });
  turns.insert(std::ranges::upper_bound(turns, turn.at, {}, &Turn::at), turn);
}

std::set<std::string> edges_named(const Rights& table, std::span<const std::string> holders) {
  std::set<std::string> planned;
  for (const Rights::Host& host : table.hosts) {
    // A taker without an edge has no channel, and its host's name is none that a key could bear.
    if (host.role == Role::kEdge && is_valid_name(host.name)) planned.insert(host.name);
  }
  std::set<std::string> edges;
  for (const std::string& holder : holders) {
    std::vector<std::string> its =
        holder == kEvery ? std::vector(planned.begin(), planned.end()) : table.edges_of(holder);
    std::erase_if(its, [&](const std::string& edge) {
      return table.hosts.empty() ? !is_valid_name(edge) : !planned.contains(edge);
    });
    if (its.empty()) throw RefusedChange(holder + " stands for no edge of the plan");
    edges.insert(its.begin(), its.end());
  }
  return edges;
}

}  // namespace

Change change_of_switch(const FactMap& facts, const SwitchOrder& order, UtcTime date) {
  const UtcTime at =
      order.at.value_or(std::chrono::ceil<std::chrono::seconds>(date + kUsualNotice));
  if (at < date + kLeastNotice) {
    throw RefusedChange(fmt::format("it is {} now, and every site must hear of a switch 3 s before",
                                    date_text(date)));
  }
  const Decisions decisions({}, facts);
  const Rights table = decisions.table() ? *decisions.table() : Rights{};
  if (!is_valid_name(order.feed) ||
      (!order.cancels && !table.feeds.empty() && std::ranges::count(table.feeds, order.feed) == 0))
    throw RefusedChange("there is no feed named " + order.feed);

  Change change{.summary = fmt::format("{} of {} to {}", order.cancels ? "no switch" : "a switch",
                                       fmt::join(order.holders, ", "), order.feed),
                .date = date};
  if (order.at || !order.cancels) change.summary += " at " + date_text(at);
  const auto is_cancelled = [&](const Turn& turn) {
    return turn.feed == order.feed && turn.at >= date + kLeastNotice &&
           turn.at == order.at.value_or(turn.at);
  };
  for (const std::string& edge : edges_named(table, order.holders)) {
    std::vector<Turn> turns = switches_of(facts, edge);
    if (order.cancels) {
      if (std::erase_if(turns, is_cancelled) == 0) continue;
    } else if (decisions.rights().allows(node_id(edge), order.feed, at)) {
      put(turns, {at, order.feed});
    } else {
      throw RefusedChange(fmt::format("{} has no right to {} at {}; run `lockstep grant` first",
                                      edge, order.feed, date_text(at)));
    }
    while (turns.size() > 1 && turns[1].at < date - kSettledAfter) turns.erase(turns.begin());
    if (turns.size() > kMostSwitches)
      throw RefusedChange(fmt::format("{} has {} switches already", edge, kMostSwitches));
    change.edits.push_back({key_of(edge), pack(turns)});
  }
  if (change.edits.empty()) throw RefusedChange("no such switch is 3 s or more away");
  return change;
}

std::vector<Turn> schedule_of(const Decisions& decisions, std::string_view edge,
                              std::span<const std::string> feeds, const std::string& first_feed) {
  std::vector<Turn> matches;
  for (const std::string& feed : feeds) {
    for (const Rights::Match* match : decisions.matches_on(feed)) {
      if (decisions.rights().allows_some(node_id(edge), feed, match->own_time()))
        matches.push_back({match->period.from, feed, match->period.until});
    }
  }
  std::ranges::stable_sort(matches, {}, &Turn::at);
  std::vector<Turn> turns;
  for (Turn& match : matches) {
    const UtcTime free_at = turns.empty() ? UtcTime{} : turns.back().until;
    if (match.until <= free_at) continue;
    match.at = std::max(match.at, free_at);
    if (!turns.empty() && match.at == free_at && match.feed == turns.back().feed) {
      turns.back().until = match.until;
    } else {
      turns.push_back(match);
    }
  }
  if (!first_feed.empty()) put(turns, {.feed = first_feed});
  for (const Turn& turn : switches_of(decisions.facts(), edge)) put(turns, turn);
  return turns;
}

bool may_be_switched_unheard(LocalTime out_of_touch_since, LocalTime captured) {
  return captured - kLeastNotice > out_of_touch_since;
}

SwitchedEdges switches_in(const FactMap& facts) {
  SwitchedEdges edges;
  for (const auto& [key, value] : facts.under(fact::kForHost)) {
    if (fact::word(key, 2) != kSwitches) continue;
    const std::string_view edge = fact::word(key, 1);
    for (const Turn& turn : switches_of(facts, edge))
      edges[{turn.at, turn.feed}].emplace_back(edge);
  }
  return edges;
}

std::string listing_of_switches(const FactMap& facts) {
  std::string lines;
  for (const auto& [turn, names] : switches_in(facts)) {
    lines += fmt::format("a switch of {} to {} at {}\n", fmt::join(names, ", "), turn.second,
                         date_text(turn.first));
  }
  return lines;
}

}  // namespace lockstep
