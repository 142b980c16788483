#include "core/control/statement.h"

#include <algorithm>

namespace lockstep {

using enum Statement::Kind;

std::set<std::uint32_t> edges_named(std::uint32_t holder, const Rights& one, const Rights& other) {
  std::set<std::uint32_t> edges{holder};
  for (const Rights* table : {&one, &other}) {
    for (const Rights::Site& site : table->sites) {
      if (name_hash(site.name) == holder)
        std::ranges::transform(site.nodes, std::inserter(edges, edges.end()), name_hash);
    }
    for (const Rights::Host& host : table->hosts) {
      if (name_hash(host.region) == holder) edges.insert(name_hash(host.name));
    }
  }
  return edges;
}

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
  Removal removal{version, statement.kind, is_for_any_feed ? 0 : name_hash(statement.group),
                  name_hash(statement.member)};
  if (statement.period == Period{}) return removal;
  removal.period = statement.period;
  for (const Rights::Match& match : table.matches) {
    if ((match.right() == statement.period || match.own_time() == statement.period) &&
        std::ranges::count(match.feeds, statement.group) > 0) {
      removal.period = match.own_time();
      removal.match = name_hash(match.name);
    }
  }
  return removal;
}

Removal Removal::of_others(UtcTime version, const Statement& statement) {
  return {version, statement.kind, name_hash(statement.group)};
}

bool Removal::is_of_a_named_right() const {
  return kind == kGrant && member != 0 && !(member == name_hash(kEvery) && group == member);
}

bool Removal::shares_feed(const Statement& statement) const {
  return group == 0 || takes_in(statement.group, group);
}

bool Removal::shares_time(const Statement& statement, const Rights& table) const {
  return !period || period->overlaps(statement.period) ||
         std::ranges::any_of(table.matches, [&](const Rights::Match& moved) {
           return moved.right() == statement.period && name_hash(moved.name) == match;
         });
}

bool Removal::names(const Statement& statement, const Rights& table) const {
  return kind == statement.kind && member == name_hash(statement.member) &&
         (group == 0 || group == name_hash(statement.group)) && shares_time(statement, table);
}

bool Removal::is_undone_by(const Statement& statement, const Rights& table,
                           const Rights& own) const {
  if (member == 0) {
    return group == 0 || (kind == statement.kind && group == name_hash(statement.group));
  }
  if (names(statement, table)) return true;
  if (kind != kGrant || statement.kind != kGrant || !shares_time(statement, table) ||
      !shares_feed(statement)) {
    return false;
  }
  // To end "every feed for everyone" is meant to leave what is granted by name.
  if (is_wide(statement.member))
    return member != name_hash(kEvery) && takes_in(statement.member, member);
  const std::set<std::uint32_t> withdrawn = edges_named(member, table, own);
  return std::ranges::any_of(
      edges_named(name_hash(statement.member), table, own), [&](std::uint32_t edge) {
        return withdrawn.contains(edge) && !leaves_out(statement.member, edge);
      });
}

}  // namespace lockstep
