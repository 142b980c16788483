#include "core/control/overlaps.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/control/match_identity.h"
#include "core/log/log.h"

namespace lockstep {
namespace {

constexpr size_t kMostNamed = 20;

/// The sites of the match `held` get `feed` while it carries the match `other` too.
struct Overlap {
  std::string held;
  std::string other;
  std::string feed;
  Period period;
  /// The part of it that is still to come.
  Period rest;
  /// Those that have no right to `other`.
  std::set<std::string> edges;
};

/// Whether the edge has the match, by its name or by a grant of the feed for all of its time.
bool has_right(const RightsIndex& index, NodeId edge, const Rights::Match& match,
               const std::string& feed) {
  return index.has_match(edge, match.name) ||
         std::ranges::any_of(index.grants_of_feed(edge, feed),
                             [&](const Period& held) { return held.covers(match.own_time()); });
}

/// The overlaps of the `table`'s matches that last beyond `date`, within what `counts` gives for
/// the first of two.
std::vector<Overlap> overlaps_in(const Rights& table, UtcTime date, const auto& counts) {
  std::vector<Overlap> found;
  for (const Rights::Match& first : table.matches) {
    const Period counted = counts(first);
    if (std::max(counted.from, date) >= counted.until) continue;
    for (const Rights::Match& second : table.matches) {
      if (&first == &second || !counted.overlaps(second.period)) continue;
      const auto feed = std::ranges::find_first_of(first.feeds, second.feeds);
      if (feed == first.feeds.end()) continue;
      const Period shared{std::max(counted.from, second.period.from),
                          std::min(counted.until, second.period.until)};
      const Period rest{std::max(shared.from, date), shared.until};
      if (rest.from >= rest.until) continue;
      found.push_back({first.name, second.name, *feed, shared, rest});
      found.push_back({second.name, first.name, *feed, shared, rest});
    }
  }
  if (found.empty()) return found;
  const RightsIndex index(table);
  const auto holders = table.holders_by_edge();
  for (Overlap& overlap : found) {
    const Rights::Match& other = *table.find_match(overlap.other);
    for (const std::string& edge : std::views::keys(holders)) {
      if (index.allows_some(node_id(edge), overlap.feed, overlap.rest) &&
          !has_right(index, node_id(edge), other, overlap.feed))
        overlap.edges.insert(edge);
    }
  }
  return found;
}

/// The overlaps from `date` on that lie in a match's extra time.
std::vector<Overlap> overlaps_in_extra_time(const FactMap& facts, UtcTime date) {
  if (facts.under(fact::kEnd).empty()) return {};
  Rights table = table_in(facts).value_or(Rights{});
  const Rights planned{.matches = matches_in_force(facts_of({.matches = table.matches}))};
  table.matches = matches_in_force(facts);
  return overlaps_in(table, date, [&](const Rights::Match& match) {
    return Period{planned.find_match(match.name)->period.until, match.period.until};
  });
}

std::vector<Overlap> all_overlaps_in(const Rights& table, UtcTime date) {
  return overlaps_in(table, date, [](const Rights::Match& match) { return match.period; });
}

Rights with_planned_ends(Rights table) {
  table.matches = matches_in_force(facts_of({.matches = table.matches}));
  return table;
}

bool is_within(const Overlap& overlap, const Overlap& known) {
  return overlap.held == known.held && overlap.other == known.other &&
         known.rest.covers(overlap.rest);
}

void leave_out_edges(std::vector<Overlap>& overlaps, std::span<const Overlap> of_known) {
  for (const Overlap& known : of_known) {
    for (Overlap& overlap : overlaps) {
      if (!is_within(overlap, known)) continue;
      std::erase_if(overlap.edges,
                    [&](const std::string& edge) { return known.edges.contains(edge); });
    }
  }
}

std::string describe(std::span<const Overlap> overlaps, const Rights& table) {
  std::map<std::string, std::string> site_of;
  for (const Rights::Host& host : table.placed_hosts()) site_of[host.name] = host.site;
  site_of[std::string(kEvery)] = "every site";
  std::set<std::string> lines;
  for (const Overlap& overlap : overlaps) {
    std::set<std::string> sites;
    for (const std::string& edge : overlap.edges)
      sites.insert(site_of[edge].empty() ? edge : site_of[edge]);
    if (sites.empty()) continue;
    lines.insert(fmt::format(
        "  {}{} would get part of {}, which shares {} with {}{}\n",
        fmt::join(sites | std::views::take(kMostNamed), ", "),
        sites.size() > kMostNamed ? fmt::format(" and {} more", sites.size() - kMostNamed) : "",
        overlap.other, overlap.feed, overlap.held, period_text(overlap.period)));
  }
  return fmt::to_string(fmt::join(lines, ""));
}

}  // namespace

std::string describe_new_overlaps(const FactMap& facts, std::span<const Edit> edits, UtcTime date) {
  const auto moves_end = [](const Edit& edit) { return edit.key.starts_with(fact::kEnd); };
  if (facts.under(fact::kEnd).empty() && std::ranges::none_of(edits, moves_end)) return {};
  FactMap after = facts;
  after.apply(edits);
  std::vector<Overlap> overlaps = overlaps_in_extra_time(after, date);
  if (overlaps.empty()) return {};
  const Renames renames = renames_between(matches_in_force(facts), matches_in_force(after));
  leave_out_edges(overlaps, overlaps_in_extra_time(renamed(facts, renames), date));
  return describe(overlaps, table_in(after).value());
}

void refuse_overlaps(const FactMap& facts, std::span<const Edit> edits, UtcTime date) {
  const std::string lines = describe_new_overlaps(facts, edits, date);
  if (lines.empty()) return;
  throw RefusedChange(
      fmt::format("nothing was changed, since extra time would make two matches share a "
                  "feed:\n{}If that is meant, add --force",
                  lines));
}

std::string describe_planned_overlaps(const Rights& table) {
  return describe(all_overlaps_in(with_planned_ends(table), {}), table);
}

std::string describe_moved_overlaps(std::vector<Rights::Match> before, const Rights& next,
                                    const Rights& plan, UtcTime date) {
  std::vector<Overlap> overlaps = all_overlaps_in(next, date);
  for (const Overlap& known : all_overlaps_in({.matches = std::move(before)}, date))
    std::erase_if(overlaps, [&](const Overlap& overlap) { return is_within(overlap, known); });
  if (overlaps.empty()) return {};
  leave_out_edges(overlaps, all_overlaps_in(with_planned_ends(plan), date));
  return describe(overlaps, next);
}

}  // namespace lockstep
