#include "core/control/match_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

using Matches = std::vector<const Rights::Match*>;

Matches named_only_in(std::span<const Rights::Match> one, std::span<const Rights::Match> other) {
  std::set<std::string_view> names;
  for (const Rights::Match& match : other) names.insert(match.name);
  Matches only;
  for (const Rights::Match& match : one) {
    if (!names.contains(match.name)) only.push_back(&match);
  }
  return only;
}

/// Matches that kick off together may share a studio's feed, so the most feeds in common decide.
const Rights::Match* likest(const Rights::Match& match, const Matches& others) {
  const Rights::Match* best = nullptr;
  std::ptrdiff_t most = 0;
  for (const Rights::Match* other : others) {
    if (other->period.from != match.period.from) continue;
    const auto shared = std::ranges::count_if(match.feeds, [&](const std::string& feed) {
      return std::ranges::count(other->feeds, feed) > 0;
    });
    // One that has feeds of its own on both sides is another match beside it.
    if (std::cmp_less(shared, std::min(match.feeds.size(), other->feeds.size()))) continue;
    if (shared >= most) best = shared > most ? other : nullptr;
    most = std::max(most, shared);
  }
  return best;
}

}  // namespace

Renames renames_between(std::span<const Rights::Match> before,
                        std::span<const Rights::Match> after) {
  const Matches gone = named_only_in(before, after);
  const Matches added = named_only_in(after, before);
  Renames renames;
  for (const Rights::Match* former : gone) {
    const Rights::Match* later = likest(*former, added);
    if (later != nullptr && likest(*later, gone) == former) renames[former->name] = later->name;
  }
  return renames;
}

FactMap renamed(FactMap facts, const Renames& renames) {
  if (renames.empty()) return facts;
  std::vector<Edit> edits;
  for (const auto& [former, later] : renames) {
    for (const std::string_view prefix : {fact::kMatch, fact::kEnd}) {
      edits.push_back(
          {fact::key(prefix, later), facts.edit_to_keep(fact::key(prefix, former)).value});
      edits.push_back({fact::key(prefix, former)});
    }
  }
  for (const auto& [key, value] : facts.under(fact::kGrants)) {
    GrantsFact grants = unpack<GrantsFact>(*value).value_or(GrantsFact{});
    for (std::string& match : grants.matches) {
      if (renames.contains(match)) match = renames.at(match);
    }
    std::ranges::sort(grants.matches);
    edits.push_back({key, pack(grants)});
  }
  facts.apply(edits);
  return facts;
}

std::string carry_ends(const FactMap& facts, std::vector<Edit>& edits, UtcTime date) {
  FactMap after = facts;
  after.apply(edits);
  const std::vector<Rights::Match> before = matches_in_force(facts);
  const Rights next{.matches = matches_in_force(after)};
  const Renames renames = renames_between(before, next.matches);
  const auto put = [&edits](const Edit& edit) {
    std::erase_if(edits, [&](const Edit& other) { return other.key == edit.key; });
    edits.push_back(edit);
  };
  std::string lines;
  for (const Rights::Match& match : before) {
    const bool is_renamed = renames.contains(match.name);
    const std::string& name = is_renamed ? renames.at(match.name) : match.name;
    const auto was = facts.get<MatchFact>(fact::key(fact::kMatch, match.name));
    const auto is = after.get<MatchFact>(fact::key(fact::kMatch, name));
    const std::string key = fact::key(fact::kEnd, name);
    const UtcTime end = match.period.until;
    const bool was_moved = facts.contains(fact::key(fact::kEnd, match.name));
    // A plan that gives it another end, or a kick-off after this one, has said what it wants.
    if (after.contains(key) || !was || !is || is->period.until != was->period.until ||
        is->period.from >= end)
      continue;
    const bool stays_over =
        match.yields && end <= date && next.find_match(name)->period.until != end;
    if (!was_moved && !stays_over) continue;
    put({key, pack(end)});
    for (const std::string& feed : is->feeds) {
      if (const auto breaks = facts.edit_to_keep(fact::breaks(feed, match.name)).value)
        put({fact::breaks(feed, name), breaks});
    }
    // keep_past() sees to the rest, even for a file.
    if (was_moved || is_renamed)
      lines += fmt::format("  {} would no longer end at {}\n", name, date_text(end));
  }
  return lines;
}

}  // namespace lockstep
