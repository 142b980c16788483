#include "core/control/switches.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/already_so.h"

namespace lockstep {
namespace {

constexpr std::string_view kSwitches = "switches";
/// It is only stated, and is never a fact.
constexpr std::string_view kDue = "due";
constexpr Duration kUsualNotice = 5s;
/// By then every site has played the cut.
constexpr Duration kSettledAfter = 2min;
constexpr size_t kMostSwitches = 64;

std::string key_of(std::string_view edge) { return fact::key(fact::kForHost, edge, kSwitches); }

void put(std::vector<Turn>& turns, const Turn& turn) {
  std::erase_if(turns, [&](const Turn& other) { return other.at == turn.at; });
  turns.insert(std::ranges::upper_bound(turns, turn.at, {}, &Turn::at), turn);
}

/// Those whose successors came before `time`.
void forget_replaced(std::vector<Turn>& turns, UtcTime time) {
  while (turns.size() > 1 && turns[1].at < time) turns.erase(turns.begin());
}

/// The table lists a region among its sites only while that has rights.
std::vector<std::string> edges_of_region(const Rights& table, const std::string& region) {
  std::vector<std::string> edges;
  for (const Rights::Host& host : table.hosts) {
    if (host.may_have_channel() && !region.empty() && host.region == region)
      edges.push_back(host.name);
  }
  return edges;
}

std::set<std::string> edges_named(const Rights& table, std::span<const std::string> holders) {
  std::set<std::string> planned;
  for (const Rights::Host& host : table.hosts) {
    if (host.may_have_channel()) planned.insert(host.name);
  }
  std::set<std::string> edges;
  for (const std::string& holder : holders) {
    std::vector<std::string> its =
        holder == kEvery ? std::vector(planned.begin(), planned.end()) : table.edges_of(holder);
    std::erase_if(its, [&](const std::string& edge) {
      return table.hosts.empty() ? !is_valid_name(edge) : !planned.contains(edge);
    });
    if (its.empty()) its = edges_of_region(table, holder);
    if (its.empty()) throw RefusedChange(holder + " stands for no edge of the plan");
    edges.insert(its.begin(), its.end());
  }
  return edges;
}

/// A switch keeps off the matches that had kicked off by then, for as long as they are on.
UtcTime settled_before(const Rights& table, UtcTime date) {
  UtcTime settled = date - kSettledAfter;
  for (const Rights::Match& match : table.matches) {
    if (match.period.until > date - kSettledAfter) settled = std::min(settled, match.period.from);
  }
  return settled;
}

}  // namespace

std::vector<Turn> switches_of(const FactMap& facts, std::string_view edge) {
  return facts.get<std::vector<Turn>>(key_of(edge)).value_or(std::vector<Turn>{});
}

Change change_of_switch(const FactMap& facts, const SwitchOrder& order, UtcTime date) {
  const UtcTime at =
      order.at.value_or(std::chrono::ceil<std::chrono::seconds>(date + kUsualNotice));
  if (at < date + kNotice) {
    throw RefusedChange(fmt::format("it is {} now, and every site must hear of a switch 3 s before",
                                    date_text(date)));
  }
  if (at >= Period{}.until)
    throw RefusedChange(date_text(at) + " is too far ahead; check the year");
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
    return turn.feed == order.feed && turn.at >= date + kNotice &&
           turn.at == order.at.value_or(turn.at);
  };
  const UtcTime settled = settled_before(table, date);
  UtcTime due = order.cancels ? Period{}.until : at;
  for (const std::string& edge : edges_named(table, order.holders)) {
    std::vector<Turn> turns = switches_of(facts, edge);
    if (order.cancels) {
      const auto first = std::ranges::find_if(turns, is_cancelled);
      if (first == turns.end()) continue;
      due = std::min(due, first->at);
      std::erase_if(turns, is_cancelled);
    } else if (decisions.rights().allows(node_id(edge), order.feed, at)) {
      put(turns, {at, order.feed});
      change.stated.push_back({key_of(edge), pack(std::vector<Turn>{{at, order.feed}})});
    } else {
      throw RefusedChange(fmt::format("{} has no right to {} at {}; run `lockstep grant` first",
                                      edge, order.feed, date_text(at)));
    }
    forget_replaced(turns, settled);
    if (turns.size() > kMostSwitches) forget_replaced(turns, date - kSettledAfter);
    if (turns.size() > kMostSwitches)
      throw RefusedChange(fmt::format("{} has {} switches already", edge, kMostSwitches));
    change.edits.push_back({key_of(edge), pack(turns)});
  }
  if (change.edits.empty()) throw AlreadySo("no such switch is 3 s or more away");
  change.stated.push_back({std::string(kDue), pack(due)});
  return change;
}

bool is_overdue(const Change& change, UtcTime date) {
  const auto due = std::ranges::find(change.stated, kDue, &Edit::key);
  return due != change.stated.end() && unpack<UtcTime>(due->value.value_or(Bytes{})) < date;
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
