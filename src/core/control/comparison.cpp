#include "core/control/comparison.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/account/spans.h"
#include "core/base/taker_name.h"

namespace lockstep {
namespace {

Spans times_in(const RightsIndex& index, const std::string& edge, const std::string& feed,
               const Period& within) {
  std::vector<Span> held;
  for (const Period& period : index.periods(node_id(edge), feed))
    held.push_back({period.from, period.until});
  return Spans(std::move(held)) & Span{within.from, within.until};
}

Rights at_next_times(Rights table, const Rights& next, const HeldRights& carried) {
  for (Rights::Match& match : table.matches) {
    if (const Rights::Match* planned = next.find_match(match.name)) match.period = planned->period;
  }
  for (const auto& [holder, match, feed] : carried) {
    if (match.empty()) table.grants.push_back({feed.name, {holder}, feed.period, feed.exceptions});
  }
  return table;
}

bool lists(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

}  // namespace

Comparison::Comparison(Rights running, Rights next, const HeldRights& carried, UtcTime date)
    : running_(std::move(running)),
      next_(std::move(next)),
      date_(date),
      knows_selections_(has_hubs_groups(running_)) {
  had_ = RightsIndex(running_);
  followed_ = RightsIndex(at_next_times(running_, next_, carried));
  has_ = RightsIndex(next_);
  running_holders_ = running_.holders_by_edge();
  next_holders_ = next_.holders_by_edge();
  std::map<std::string, std::vector<std::string>> known;
  std::map<std::string, std::string> elders;
  for (const Rights::Host& host : running_.placed_hosts()) {
    known[host.name] = host.feeds;
    if (!host.site.empty()) elders.try_emplace(host.site, host.name);
  }
  for (const Rights::Host& host : next_.hosts) {
    if (host.role != Role::kEdge) continue;
    std::string former = known.empty() || known.contains(host.name) ? host.name : elders[host.site];
    if (known.contains(former) && known.at(former) != host.feeds) {
      for (const std::string& feed : known.at(former)) {
        if (!lists(host.feeds, feed) && lists(next_.feeds, feed))
          feeds_left_out_[host.name].insert(feed);
      }
    }
    successors_.emplace(former.empty() ? std::string(kEvery) : std::move(former), host.name);
  }
}

std::vector<Comparison::Edge> Comparison::edges_of(const std::string& holder) const {
  std::vector<Edge> edges;
  if (holder == kEvery) {
    for (const auto& [running, next] : successors_) edges.push_back({next, running});
    for (const std::string& edge : std::views::keys(next_holders_)) {
      if (next_.hosts.empty()) edges.push_back({edge, edge});
    }
    edges.push_back({holder, holder});
    return edges;
  }
  std::vector<std::string> its = running_.edges_of(holder);
  // The table lists a region among its sites only while that has rights.
  if (its == std::vector{holder} && !successors_.contains(holder))
    std::ranges::copy(running_.region_as_site(holder).nodes, std::back_inserter(its));
  for (const std::string& edge : its) {
    const auto [first, end] = successors_.equal_range(edge);
    for (auto one = first; one != end; ++one) edges.push_back({one->second, edge});
    // A right may name an edge that no plan has listed.
    if (first == end && std::ranges::count(running_.hosts, edge, &Rights::Host::name) == 0 &&
        std::ranges::count(running_.hosts, edge, &Rights::Host::region) == 0)
      edges.push_back({edge, edge});
  }
  return edges;
}

std::vector<Comparison::Edge> Comparison::unlike(std::vector<Edge> edges) const {
  using Holders = std::vector<std::string>;
  const auto holders_of = [](const auto& all, const std::string& edge) {
    return all.contains(edge) ? all.at(edge) : Holders{};
  };
  std::set<std::pair<Holders, Holders>> seen;
  std::erase_if(edges, [&](const Edge& edge) {
    return !seen.emplace(holders_of(running_holders_, edge.running),
                         holders_of(next_holders_, edge.next))
                .second;
  });
  return edges;
}

Comparison::Scope Comparison::scope_of(const HeldRight& right, const Rights& table) const {
  Scope scope{{right.feed.name}, right.feed.period};
  if (!right.match.empty()) {
    const Rights::Match* match = table.find_match(right.match);
    if (match == nullptr) return {};
    scope = {match->feeds, match->own_time()};
  } else if (right.feed.name == kEvery) {
    std::ranges::copy(table.feeds, std::back_inserter(scope.feeds));
  }
  scope.period.from = std::max(scope.period.from, date_);
  return scope;
}

bool Comparison::gives_back(const HeldRight& right) const {
  const Scope was = scope_of(right, running_);
  // The slot of a match that leaves the plan may come back under another name.
  const bool stays = right.match.empty() || next_.find_match(right.match) != nullptr;
  const Scope is = stays ? scope_of(right, next_) : was;
  const auto gains = [&](const Edge& edge) {
    return std::ranges::any_of(is.feeds, [&](const std::string& feed) {
      const Spans got = times_in(has_, edge.next, feed, is.period);
      if (got.empty()) return false;
      // A match may also be moved into a right that the edge has anyway.
      const bool had_none =
          !right.match.empty() &&
          (!lists(was.feeds, feed) || times_in(had_, edge.running, feed, was.period).empty());
      return had_none || !(got - times_in(followed_, edge.running, feed, is.period)).empty();
    });
  };
  // That ends "every feed for everyone", and is meant to be followed by rights by name.
  const bool closes_set = right.holder == kEvery && right.feed.name == kEvery;
  if (closes_set) return gains({right.holder, right.holder});
  return std::ranges::any_of(unlike(edges_of(right.holder)), gains);
}

std::string Comparison::describe_taken_away(const HeldRights& dropped) const {
  HeldRights undone;
  for (const HeldRight& right : dropped) {
    const Scope is = scope_of(right, next_);
    const Spans whole = Span{is.period.from, is.period.until};
    for (const Edge& edge : unlike(edges_of(right.holder))) {
      for (const std::string& feed : is.feeds) {
        if (lists(next_.feeds, feed) && times_in(has_, edge.next, feed, is.period) != whole)
          undone.insert(right);
      }
    }
  }
  return describe(undone, "taken away by the plan, though it was granted to");
}

std::string Comparison::describe_untaken(const HeldRights& granted) const {
  std::set<std::string> lines;
  for (const HeldRight& right : granted) {
    const Scope is = scope_of(right, next_);
    for (const Edge& edge : edges_of(right.holder)) {
      if (!feeds_left_out_.contains(edge.next)) continue;
      for (const std::string& feed : is.feeds) {
        if (feeds_left_out_.at(edge.next).contains(feed) &&
            !times_in(has_, edge.next, feed, is.period).empty()) {
          lines.insert(fmt::format("  {} would no longer take {}, which was granted to it\n",
                                   edge.next, feed));
        }
      }
    }
  }
  return fmt::to_string(fmt::join(lines, ""));
}

std::vector<std::pair<std::string, std::string>> Comparison::feeds_of(const HeldRight& right,
                                                                      const Edge& edge) const {
  const Scope was = scope_of(right, running_);
  const Scope is = scope_of(right, next_);
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const std::string& feed : is.feeds) {
    if (feed == kEvery || times_in(has_, edge.next, feed, is.period).empty()) continue;
    const bool is_new = !right.match.empty() && !lists(was.feeds, feed);
    for (const std::string& former : is_new ? was.feeds : std::vector{feed})
      pairs.emplace_back(former, feed);
  }
  return pairs;
}

std::string Comparison::describe_reselected(const HeldRights& granted) const {
  // A table of 0.5.0 has none, though its hubs' files may.
  if (!knows_selections_) return {};
  const TakersSelections before = selections_by_taker(running_);
  const TakersSelections after = selections_by_taker(next_);
  std::set<std::string> lines;
  for (const HeldRight& right : granted) {
    for (const Edge& edge : edges_of(right.holder)) {
      if (!is_taker(edge.next)) continue;
      for (const auto& [former, feed] : feeds_of(right, edge)) {
        const std::string had = selection_text(selection_of(before, edge.running, former));
        const std::string has = selection_text(selection_of(after, edge.next, feed));
        if (had == has) continue;
        lines.insert(fmt::format("  {} was granted to {} with {}, and its rights would select {}\n",
                                 right.match.empty() ? feed : right.match, site_of_taker(edge.next),
                                 had, has));
      }
    }
  }
  return fmt::to_string(fmt::join(lines, ""));
}

}  // namespace lockstep
