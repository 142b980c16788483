#include "core/telemetry/cluster_view.h"

#include <algorithm>
#include <numeric>

namespace lockstep {
namespace {

constexpr Duration kOverdueAfter = kReportPeriod + 500ms;
constexpr Duration kAskEvery = 180ms;
/// Keeps a tick short when a whole region goes quiet; the rest are asked at the next.
constexpr size_t kMaxAsksAtOnce = 150;
/// Longer than a day's matches, so that a dead site does not drop off the wall during one.
constexpr Duration kForgetAfter = 12h;

}  // namespace

std::vector<SiteEntry> ClusterView::accept(LocalTime now, UtcTime date, NodeReport report) {
  const NodeId id = node_id(report.summary.name);
  if (nodes_.size() >= kMaxViewedNodes && !nodes_.contains(id)) return {};
  Known& known = nodes_[id];
  const bool restarted = known.summary && known.boot != report.boot;
  if (restarted) {
    mark(report.summary.name, date, "restarted", Severity::kInfo);
    known.next_entry = 0;
    known.silent = false;
  }
  if (!known.summary || restarted || report.sequence > known.sequence) {
    known.boot = report.boot;
    known.sequence = report.sequence;
    take_summary(now, date, known, std::move(report.summary));
  }

  std::vector<SiteEntry> fresh;
  std::uint64_t number = report.first_entry;
  for (Entry& entry : report.entries) {
    if (number >= known.next_entry) {
      if (entry.from <= UtcTime{}) entry.from = entry.to = date;
      take_entry(known, entry);
      fresh.push_back(
          {known.summary->name, known.summary->role, known.boot, number, std::move(entry)});
      known.next_entry = number + 1;
    }
    ++number;
  }
  return fresh;
}

void ClusterView::take_summary(LocalTime now, UtcTime date, Known& known, NodeSummary summary) {
  if (std::exchange(known.silent, false)) mark(summary.name, date, "heard", Severity::kInfo);
  if (summary.stopped && !(known.summary && known.summary->stopped)) {
    mark(summary.name, date, "stopped", Severity::kInfo);
  }
  known.summary = std::make_shared<const NodeSummary>(std::move(summary));
  known.heard_at = now;
  known.ask_at = now + kOverdueAfter;
}

void ClusterView::take_entry(Known& known, const Entry& entry) {
  if (entry.kind == kPlayedEntry || entry.kind == kOnAirEntry) return;
  if (entry.kind == kGapEntry) known.missed.front() += entry.frames;
  timeline_.add(known.summary->name, entry);
}

void ClusterView::mark(const std::string& name, UtcTime date, std::string kind, Severity severity) {
  timeline_.add(name, {.kind = std::move(kind), .from = date, .to = date, .severity = severity});
}

std::optional<Receipt> ClusterView::receipt(NodeId node) const {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return std::nullopt;
  return Receipt{.node = node, .boot = found->second.boot, .next_entry = found->second.next_entry};
}

void ClusterView::age(LocalTime now) {
  aged_at_ = now;
  std::erase_if(nodes_,
                [&](const auto& node) { return now - node.second.heard_at > kForgetAfter; });
  for (auto& [id, known] : nodes_) {
    std::ranges::rotate(known.missed, known.missed.end() - 1);
    known.missed.front() = 0;
  }
}

void ClusterView::discount(LocalTime now, Duration span) {
  for (auto& [id, known] : nodes_) known.heard_at = std::min(now, known.heard_at + span);
}

std::vector<Receipt> ClusterView::chase(LocalTime now, UtcTime date) {
  if (now - aged_at_ >= 10s) age(now);
  std::vector<Receipt> requests;
  for (auto& [id, known] : nodes_) {
    if (known.silent || now < known.ask_at || known.summary->stopped) continue;
    const Duration quiet = now - known.heard_at;
    if (quiet >= kSilentAfter) {
      known.silent = true;
      mark(known.summary->name, date - kSilentAfter + kReportPeriod, "silent", Severity::kError);
    } else if (requests.size() < kMaxAsksAtOnce) {
      known.ask_at = now + kAskEvery;
      requests.push_back({id, known.boot, known.next_entry, true});
    }
  }
  return requests;
}

ClusterSnapshot ClusterView::snapshot(LocalTime now) const {
  ClusterSnapshot snapshot{.incidents = timeline_.incidents()};
  snapshot.nodes.reserve(nodes_.size());
  for (const auto& [id, known] : nodes_) {
    snapshot.nodes.push_back({known.summary, now - known.heard_at,
                              std::reduce(known.missed.begin(), known.missed.end())});
  }
  return snapshot;
}

}  // namespace lockstep
