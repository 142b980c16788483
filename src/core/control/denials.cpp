#include "core/control/denials.h"

#include <algorithm>

namespace lockstep {
namespace {

/// The holders by which the edges of `holder` can be named apart. None if that cannot be done.
std::vector<std::string> holders_within(const std::string& holder, const Rights& table) {
  std::vector<std::string> edges;
  if (holder == kEvery) {
    for (const Rights::Host& host : table.hosts) {
      if (host.role == Role::kEdge) edges.push_back(host.name);
    }
  } else {
    edges = table.edges_of(holder);
  }
  const std::set<std::string> all(edges.begin(), edges.end());
  // An edge's name stands for a site, if one has it too.
  std::erase_if(edges, [&](const std::string& edge) {
    const std::vector<std::string> meant = table.edges_of(edge);
    return holder != kEvery &&
           (meant.size() >= all.size() ||
            !std::ranges::all_of(meant, [&](const auto& other) { return all.contains(other); }));
  });
  return edges;
}

}  // namespace

Denials::Denials(std::span<const SignedRights> tables, const SignedRights& merged)
    : merged_(merged.rights) {
  for (const Removal& removal : merged.removals) {
    if (!removal.is_of_a_named_right()) continue;
    Denial denial{removal, std::ranges::binary_search(merged.unconfirmed, removal.version)};
    for (size_t index = 0; index < tables.size(); ++index) {
      if (tables[index].is_or_covers(removal.version)) denial.informed.push_back(index);
    }
    if (denial.informed.size() == tables.size()) continue;
    for (const size_t index : denial.informed) {
      denial.edges.merge(edges_named(removal.member, tables[index].rights, merged_));
    }
    denials_.push_back(std::move(denial));
  }
  if (denials_.empty()) return;
  for (const SignedRights& table : tables) indexes_.emplace_back(table.rights);
}

std::vector<Statement> Denials::rest_of(const Statement& grant, bool is_commanded) const {
  if (denials_.empty()) return {grant};
  const std::vector<std::string> edges = merged_.edges_of(grant.member);
  const auto undone = std::ranges::find_if(denials_, [&](const Denial& denial) {
    return !(is_commanded && denial.has_failed) && is_undone_by(denial, grant, edges);
  });
  if (undone == denials_.end()) return {grant};
  std::vector<Statement> rest;
  for (const Statement& part : parts_of(grant, undone->removal)) {
    std::ranges::move(rest_of(part, is_commanded), std::back_inserter(rest));
  }
  return rest;
}

bool Denials::is_undone_by(const Denial& denial, const Statement& grant,
                           const std::vector<std::string>& edges) const {
  const Removal& removal = denial.removal;
  if (!removal.shares_feed(grant) || !removal.shares_time(grant, merged_)) return false;
  Period shared = grant.period;
  if (removal.period && removal.period->overlaps(shared)) {
    shared = {std::max(shared.from, removal.period->from),
              std::min(shared.until, removal.period->until)};
  }
  return std::ranges::any_of(edges, [&](const std::string& edge) {
    return (edge == kEvery || denial.edges.contains(name_hash(edge))) &&
           std::ranges::none_of(denial.informed, [&](size_t index) {
             return indexes_[index].allows_all(node_id(edge), grant.group, shared);
           });
  });
}

std::vector<Statement> Denials::parts_of(const Statement& grant, const Removal& removal) const {
  std::vector<Statement> parts;
  if (removal.member != name_hash(kEvery)) {
    for (const std::string& holder : holders_within(grant.member, merged_)) {
      parts.push_back({grant.kind, grant.group, holder, grant.period});
    }
  }
  if (parts.empty() && grant.group == kEvery) {
    for (const std::string& feed : merged_.feeds) {
      parts.push_back({grant.kind, feed, grant.member, grant.period});
    }
  }
  if (parts.empty() && removal.period &&
      !merged_.is_for_a_match({.feed = grant.group, .period = grant.period})) {
    // A match's removal stops short of its end, for the sake of the next one's lead.
    const UtcTime end = removal.period->until + (removal.match != 0 ? Rights::Match::kLead : 0s);
    for (const Period& period :
         {Period{grant.period.from, removal.period->from}, Period{end, grant.period.until}}) {
      if (period.from < period.until && removal.period->overlaps(grant.period))
        parts.push_back({grant.kind, grant.group, grant.member, period});
    }
  }
  return parts;
}

}  // namespace lockstep
