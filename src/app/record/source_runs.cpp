#include "app/record/source_runs.h"

#include <ranges>

namespace lockstep {

void SourceRuns::add(const NodeEntry& named) {
  const Entry& entry = named.entry;
  const bool is_claim = entry.says_who_is_owed();
  if (!entry.describes_feed() || entry.kind == kInputFaultEntry || entry.kind == kMatchEntry)
    return;
  // A claim that reaches back says nothing of what was on air then.
  const Span span{is_claim ? entry.to : entry.from, entry.to};
  Run& run = runs_.try_emplace({named.node, named.boot}, Run{span}).first->second;
  run.reach = {std::min(run.reach.from, span.from), std::max(run.reach.to, span.to)};
  if (is_claim) run.first_claim = std::min(run.first_claim, entry.to);
  if (entry.is_from_log) return;
  std::optional<Entry>& last = is_claim ? run.last_claim : run.last_air;
  if (!last || entry.to > last->to) last = entry;
}

// A process numbers its claims apart from its other entries, as if they were another boot's. Those
// entries belong to the claims that their node began last before they ended.
std::vector<SourceRuns::Run> SourceRuns::processes() const {
  std::map<std::pair<std::string, UtcTime>, Run> by_first_claim;
  std::vector<Run> all;
  for (const auto& [id, run] : runs_) {
    if (!run.last_air)
      by_first_claim.emplace(std::pair(id.first, std::min(run.first_claim, run.reach.to)), run);
    if (run.last_air && run.last_claim) all.push_back(run);
  }
  for (const auto& [id, run] : runs_) {
    if (run.last_claim || !run.last_air) continue;
    const auto later = by_first_claim.upper_bound({id.first, run.reach.to});
    if (later == by_first_claim.begin() || std::prev(later)->first.first != id.first) {
      all.push_back(run);
      continue;
    }
    Run& owner = std::prev(later)->second;
    if (!owner.last_claim || owner.last_claim->dating.timeline != run.last_air->dating.timeline) {
      all.push_back(run);
      continue;
    }
    owner.reach = {std::min(owner.reach.from, run.reach.from),
                   std::max(owner.reach.to, run.reach.to)};
    if (!owner.last_air || run.last_air->to > owner.last_air->to) owner.last_air = run.last_air;
  }
  std::ranges::copy(std::views::values(by_first_claim), std::back_inserter(all));
  return all;
}

std::vector<Entry> SourceRuns::unfinished() const {
  std::vector<Entry> entries;
  for (const auto& [reach, air, claim, first_claim] : processes()) {
    if (!air || !claim || air->dating.timeline != claim->dating.timeline) continue;
    const UtcTime from = air->to + air->dating.step_to(claim->dating);
    if (claim->to <= from || claim->to > from + air->untold) continue;
    entries.push_back({.kind = air->kind,
                       .from = from,
                       .to = claim->to,
                       .dating = claim->dating,
                       .untold = air->untold,
                       .format = air->format});
  }
  return entries;
}

Spans SourceRuns::missing_in(const Span& span) const {
  if (runs_.empty()) return {};
  std::vector<Span> reaches;
  for (const Run& run : processes()) reaches.push_back({run.reach.from, run.reach.to + 1ns});
  const Spans told(std::move(reaches));
  return told.meets(span) ? (span - told) & told.hull() : span;
}

}  // namespace lockstep
