#include "core/telemetry/timeline.h"

#include <algorithm>
#include <ranges>

namespace lockstep {
namespace {

constexpr size_t kMaxIncidents = 200;
constexpr size_t kMaxNames = 12;
constexpr Duration kNear = 5s;

bool belongs_with(const Entry& group, const Entry& entry) {
  // These say in their message alone what they are about.
  const bool same_words =
      group.message == entry.message ||
      (entry.kind != "trouble" && entry.kind != "control" && entry.kind != "revocation");
  return group.kind == entry.kind && group.subject == entry.subject && same_words &&
         entry.from <= group.to + kNear && entry.to >= group.from - kNear;
}

}  // namespace

void Timeline::add(const std::string& name, const Entry& entry) {
  // Until this node knows the date, it cannot place anything.
  if (entry.from <= UtcTime{}) return;
  auto newest_first = std::views::reverse(groups_);
  auto group = std::ranges::find_if(newest_first, [&](const Group& candidate) {
    return belongs_with(candidate.incident.entry, entry);
  });
  if (group == groups_.rend()) {
    if (groups_.size() == kMaxIncidents) groups_.pop_front();
    groups_.push_back({.incident = {.entry = entry}});
    group = groups_.rbegin();
  } else {
    Entry& all = group->incident.entry;
    all.from = std::min(all.from, entry.from);
    all.to = std::max(all.to, entry.to);
    all.frames += entry.frames;
    all.severity = std::max(all.severity, entry.severity);
  }
  Incident& incident = group->incident;
  if (group->nodes.insert(node_id(name)).second && ++incident.node_count <= kMaxNames) {
    incident.names.push_back(name);
  }
}

std::vector<Incident> Timeline::incidents() const {
  std::vector<Incident> all;
  all.reserve(groups_.size());
  for (const Group& group : groups_) all.push_back(group.incident);
  return all;
}

}  // namespace lockstep
