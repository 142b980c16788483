#include "core/control/statement.h"

#include <algorithm>

#include "core/base/random.h"

namespace lockstep {
namespace {

using enum Statement::Kind;

std::uint32_t hash_of(std::string_view name) {
  return std::max(static_cast<std::uint32_t>(stable_hash(name)), 1U);
}

}  // namespace

std::vector<Statement> statements_of(const Rights& table) {
  std::vector<Statement> all;
  for (const Rights::Site& site : table.sites) {
    all.push_back({kHostOfSite, site.name});
    for (const std::string& node : site.nodes) all.push_back({kHostOfSite, site.name, node});
  }
  for (const Rights::Grant& grant : table.grants) {
    for (const std::string& holder : grant.holders) {
      all.push_back({kGrant, grant.feed, holder, grant.period});
    }
  }
  for (const Rights::TrustedClock& clock : table.trusted_clocks) {
    all.push_back({kTrustedClock, clock.region, clock.node});
  }
  return all;
}

void add(Rights& table, const Statement& statement) {
  if (statement.kind == kTrustedClock) {
    table.trusted_clocks.push_back({statement.member, statement.group});
  } else if (statement.kind == kGrant) {
    auto grant = std::ranges::find_if(table.grants, [&](const Rights::Grant& held) {
      return held.feed == statement.group && held.period == statement.period;
    });
    if (grant == table.grants.end())
      grant = table.grants.insert(grant, {statement.group, {}, statement.period});
    grant->holders.push_back(statement.member);
  } else {
    auto site = std::ranges::find(table.sites, statement.group, &Rights::Site::name);
    if (site == table.sites.end()) site = table.sites.insert(site, {statement.group});
    if (!statement.member.empty()) site->nodes.push_back(statement.member);
  }
}

Removal Removal::of(UtcTime version, const Statement& statement, const Rights& table) {
  const bool is_for_any_feed = statement.kind == kGrant && statement.group.empty();
  Removal removal{version, statement.kind, is_for_any_feed ? 0 : hash_of(statement.group),
                  hash_of(statement.member)};
  if (statement.period == Period{}) return removal;
  const auto match = std::ranges::find(table.matches, statement.period, &Rights::Match::right);
  removal.period = match != table.matches.end() ? match->own_time() : statement.period;
  return removal;
}

bool Removal::names(const Statement& statement) const {
  return member == 0 || (kind == statement.kind && member == hash_of(statement.member) &&
                         (group == 0 || group == hash_of(statement.group)) &&
                         (!period || period->overlaps(statement.period)));
}

bool Removal::is_undone_by(const Statement& grant, const Rights& table) const {
  if (kind != kGrant || grant.kind != kGrant || (period && !period->overlaps(grant.period)) ||
      (group != 0 && group != hash_of(grant.group) && grant.group != kEvery)) {
    return false;
  }
  const auto is_member = [&](const std::string& name) { return hash_of(name) == member; };
  const std::vector<std::string> edges = table.edges_of(grant.member);
  const auto shares_an_edge = [&](const Rights::Site& site) {
    return is_member(site.name) &&
           std::ranges::find_first_of(site.nodes, edges) != site.nodes.end();
  };
  // To end "every feed for everyone" is meant to leave what is granted by name.
  if (grant.member == kEvery) return !is_member(grant.member) || names(grant);
  return is_member(grant.member) || std::ranges::any_of(edges, is_member) ||
         std::ranges::any_of(table.sites, shares_an_edge);
}

}  // namespace lockstep
