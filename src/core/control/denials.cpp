#include "core/control/denials.h"

#include <algorithm>

namespace lockstep {
namespace {

/// The holder that stands for `edge` alone, in place of `whole`. Its name stands for a site, if one
/// has it too.
std::optional<std::string> holder_for(const std::string& edge, std::string_view whole,
                                      const Rights& table) {
  std::vector<std::string> others = table.edges_of(edge);
  if (std::erase(others, edge) == 0) return std::nullopt;
  const bool is_of_every = is_wide(whole) || is_via_every(whole);
  return leaving_out(is_of_every ? via_every(edge) : edge, std::move(others));
}

std::vector<std::uint32_t> denied_among(const std::string& name,
                                        const std::set<std::uint32_t>& denied) {
  if (!is_wide(name))
    return denied.contains(name_hash(name)) ? std::vector{name_hash(name)}
                                            : std::vector<std::uint32_t>{};
  std::set<std::uint32_t> rest = denied;
  for (const std::string& left_out : left_out_of(name)) rest.erase(name_hash(left_out));
  return {rest.begin(), rest.end()};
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
  for (const SignedRights& table : tables) {
    indexes_.emplace_back(table.rights);
    const auto note = [this](const std::string& name) {
      names_.emplace(name_hash(name), plain_name(name));
    };
    for (const Statement& statement : statements_of(table.rights)) {
      note(statement.group);
      note(statement.member);
    }
    for (const Rights::Host& host : table.rights.hosts) note(host.name);
    std::ranges::for_each(table.rights.feeds, note);
  }
}

std::string Denials::name_of(std::uint32_t hash) const {
  const auto known = names_.find(hash);
  return known != names_.end() ? known->second : name_for_hash(hash);
}

std::vector<Statement> Denials::rest_of(const Statement& grant, bool is_commanded) const {
  for (const Denial& denial : denials_) {
    if (is_commanded && denial.has_failed) continue;
    const std::vector<std::string> edges = regaining(denial, grant);
    if (edges.empty()) continue;
    std::vector<Statement> rest;
    for (const Statement& part : parts_of(grant, denial.removal, edges)) {
      std::ranges::move(rest_of(part, is_commanded), std::back_inserter(rest));
    }
    return rest;
  }
  return {grant};
}

std::vector<std::string> Denials::regaining(const Denial& denial, const Statement& grant) const {
  const Removal& removal = denial.removal;
  if (!removal.shares_feed(grant) || !removal.shares_time(grant, merged_)) return {};
  Period shared = grant.period;
  if (removal.period && removal.period->overlaps(shared)) {
    shared = {std::max(shared.from, removal.period->from),
              std::min(shared.until, removal.period->until)};
  }
  std::vector<std::string> edges;
  // What an edge keeps of a grant to everyone loses what everyone does.
  const bool is_as_everyone = removal.member == name_hash(kEvery) && is_via_every(grant.member);
  for (const std::string& granted :
       merged_.edges_of(is_as_everyone ? std::string(kEvery) : grant.member)) {
    for (const std::uint32_t denied : denied_among(granted, denial.edges)) {
      const NodeId id = names_.contains(denied) ? node_id(names_.at(denied)) : NodeId{denied};
      const auto allows = [&](size_t index) {
        return indexes_[index].allows_all(id, grant.group, shared);
      };
      if (std::ranges::none_of(denial.informed, allows)) edges.push_back(name_of(denied));
    }
  }
  return edges;
}

std::vector<Statement> Denials::parts_of(const Statement& grant, const Removal& removal,
                                         const std::vector<std::string>& edges) const {
  // What is left out of a name becomes a part too, as it may keep other feeds and times.
  const auto is_known = [this](const std::string& name) {
    return names_.contains(name_hash(name));
  };
  std::vector<Statement> parts;
  const std::string others = leaving_out(grant.member, edges);
  if (removal.member != name_hash(kEvery) && !merged_.edges_of(others).empty()) {
    parts.push_back({grant.kind, grant.group, others, grant.period});
    for (const std::string& edge : edges) {
      if (const auto holder = holder_for(edge, grant.member, merged_); holder && is_known(edge))
        parts.push_back({grant.kind, grant.group, *holder, grant.period});
    }
  } else if (is_wide(grant.group) && removal.group != 0 && removal.group != name_hash(kEvery)) {
    const std::string feed = name_of(removal.group);
    parts.push_back({grant.kind, leaving_out(grant.group, {feed}), grant.member, grant.period});
    if (is_known(feed)) parts.push_back({grant.kind, feed, grant.member, grant.period});
  } else if (removal.period &&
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
