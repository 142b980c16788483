#include "lab/check/checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

constexpr Duration kSameMoment = 100ms;
constexpr Duration kLongestDelay = 500s;

void raise_to(std::optional<double>& highest, std::optional<double> value) {
  highest = std::max(highest, value);
}

Breach wrong_frame(const Record& record, const std::string& node, const Sighting& frame) {
  Breach breach{"corrupt", node, 1, frame.first_byte,
                fmt::format("{} bytes that the encoder never sent", frame.size)};
  if (const auto found = record.by_head.find(frame.head_hash); found != record.by_head.end()) {
    const auto [slot, encoder] = found->second;
    const std::uint32_t size = record.slots[slot].by_encoder[encoder].size;
    if (frame.size < size) breach.kind = "partial";
    breach.detail =
        fmt::format("frame {} came out changed, {} bytes for {}", slot, frame.size, size);
  }
  return breach;
}

RoleReport role_report(const Record& record, Role role, double seconds) {
  RoleReport report{.role = std::string(to_string(role))};
  double cpu = 0;
  for (NodeIndex node = 0; node < record.world->size(); ++node) {
    if (record.world->nodes()[node].role != role) continue;
    const Usage& usage = record.nodes[node].usage;
    ++report.nodes;
    report.mbps_sent =
        std::max(report.mbps_sent, static_cast<double>(usage.bytes_sent) * 8 / 1e6 / seconds);
    raise_to(report.cpu, usage.cpu);
    raise_to(report.peak_memory_mb, usage.peak_memory_mb);
    cpu += usage.cpu.value_or(0);
  }
  if (report.cpu) report.mean_cpu = cpu / static_cast<double>(report.nodes);
  return report;
}

void add_costs(const Record& record, Measured measured, Report& report) {
  double feed_bytes = 0;
  for (size_t slot = measured.begin; slot < measured.end; ++slot) {
    feed_bytes += record.slots[slot].any().size;
  }
  if (feed_bytes == 0) return;
  for (NodeIndex node = 0; node < record.world->size(); ++node) {
    const Usage& usage = record.nodes[node].usage;
    const Role role = record.world->nodes()[node].role;
    const double feeds = static_cast<double>(usage.bytes_sent) / feed_bytes;
    report.wire += feeds / static_cast<double>(report.edges.size());
    if (role == Role::kSource) report.source_feeds += feeds;
    if (role == Role::kEdge && usage.clock_bytes) {
      raise_to(report.clock_traffic, static_cast<double>(*usage.clock_bytes) / feed_bytes);
    }
  }
  for (const Role role : {Role::kSource, Role::kRelay, Role::kEdge}) {
    RoleReport costs = role_report(record, role, report.seconds);
    if (costs.nodes > 0) report.roles.push_back(std::move(costs));
  }
}

void add_parent_changes(const NodeRecord& edge, Report& report) {
  if (edge.parents.empty() || report.seconds == 0) return;
  const auto changes = std::count_if(edge.parents.begin() + 1, edge.parents.end(), [&](auto& line) {
    return line.first >= kMeasuredStart && line.first < at_second(report.seconds);
  });
  const double a_minute = static_cast<double>(changes) * 60 / report.seconds;
  report.parent_changes_a_minute += a_minute;
  report.most_parent_changes_a_minute = std::max(report.most_parent_changes_a_minute, a_minute);
}

}  // namespace

Checker::Checker(const World& world) : record_(std::make_unique<Record>()) {
  record_->world = &world;
  record_->nodes.resize(world.size());
}

Checker::~Checker() = default;

void Checker::frame_sent(const Sighting& frame, Duration slack, std::uint32_t encoder) {
  std::vector<Slot>& slots = record_->slots;
  if (slots.empty() || slots.back().by_encoder.at(encoder).size > 0 ||
      frame.first_byte - slots.back().any().time > kSameMoment) {
    slots.emplace_back();
  }
  // The last frame before a silence is told of late.
  size_t slot = slots.size() - 1;
  while (slot > 0 && slots[slot - 1].by_encoder.at(encoder).size == 0 &&
         slots[slot].any().size > 0 && slots[slot].any().time > frame.first_byte) {
    --slot;
  }
  slots[slot].by_encoder.at(encoder) = {frame.first_byte, slack, frame.size, frame.keyframe};
  const Record::Place place{static_cast<std::uint32_t>(slot), encoder};
  record_->by_hash[frame.hash] = place;
  record_->by_head[frame.head_hash] = place;
}

void Checker::frame_output(NodeIndex edge, const Sighting& frame) {
  const Record& record = *record_;
  NodeRecord& node = record_->nodes[edge];
  const std::string& name = record.world->nodes()[edge].name;
  const auto found = record.by_hash.find(frame.hash);
  if (found == record.by_hash.end()) {
    node.breaches.add(wrong_frame(record, name, frame));
    return;
  }
  const auto [slot, encoder] = found->second;
  const bool cut_over = slot + 1 == node.outputs.size() && node.outputs[slot].encoder != encoder;
  if (slot < node.outputs.size() && !cut_over) {
    node.breaches.add({node.has(slot) ? "repeated" : "out_of_order", name, 1, frame.first_byte,
                       fmt::format("frame {} came after frame {}", slot, node.outputs.size() - 1)});
    return;
  }
  const Duration delay = std::clamp(frame.first_byte - record.slots[slot].by_encoder[encoder].time,
                                    -kLongestDelay, kLongestDelay);
  node.outputs.resize(slot + 1);
  node.outputs[slot] = {static_cast<std::int32_t>(delay / 1us), encoder, 1};
  ++node.frames_output;
  if (!node.first_slot) node.first_slot = slot;
  if (const Duration took = frame.last_byte - frame.first_byte; took > 500us) {
    node.slow_writes[slot] = took;
  }
}

void Checker::logged(NodeIndex node, TrueTime when, const LogLine& line) {
  NodeRecord& record = record_->nodes[node];
  if (line.warning) ++record.warnings[line.event];
  if (line.event == "gap") {
    const bool is_used = line.cause == "another source had used its number";
    (is_used ? record.used_numbers : record.gaps)
        .push_back({when, line.epoch, line.first, line.last});
    record.gap_causes[line.cause] += line.last - line.first + 1;
  } else if (line.event == "playing") {
    record.playings.push_back({when, line.epoch, line.first, line.first});
  } else if (line.event == "stall") {
    record.stalls.push_back(when);
  } else if (line.event == "resume") {
    record.resumes.push_back(when);
  } else if (line.event == "lost_contact") {
    record.lost_contacts.push_back(when);
  } else if (line.event == "trouble") {
    record.troubles.insert(line.message);
  } else if (line.event == "epoch") {
    record.leads.push_back(when);
  } else if (line.event == "standby") {
    record.yields.push_back(when);
  } else if (line.event == "control" || line.event == "revocation") {
    record.controls.emplace_back(when, line.message);
  } else if (line.event == "parent") {
    record.parents.emplace_back(when, line.name);
  }
}

void Checker::fault(const Fault& fault) { record_->faults.push_back(fault); }

void Checker::used(NodeIndex node, const Usage& usage) { record_->nodes[node].usage = usage; }

void Checker::carried(NodeIndex node, const PortCounters& counters) {
  NodeRecord& record = record_->nodes[node];
  record.usage.bytes_sent = counters.measured_bytes_sent;
  record.usage.packets_sent = counters.measured_packets_sent;
  record.port = counters;
}

void Checker::downloaded(std::uint32_t fault_id, std::uint64_t measured_bytes) {
  record_->downloads[fault_id] = measured_bytes;
}

EdgeProgress Checker::progress(NodeIndex edge) const {
  const NodeRecord& node = record_->nodes[edge];
  EdgeProgress progress{.output = node.frames_output};
  if (node.first_slot) {
    const size_t span = node.outputs.size() - *node.first_slot;
    progress.skipped = span - std::min<size_t>(span, node.frames_output);
    progress.delay = node.outputs.back().delay();
  }
  if (!node.parents.empty()) progress.parent = node.parents.back().second;
  progress.stalled =
      !node.stalls.empty() && (node.resumes.empty() || node.resumes.back() < node.stalls.back());
  return progress;
}

Report Checker::report(TrueTime ended) const {
  std::map<std::string, double> figures;
  std::optional<Record> retimed;
  if (std::ranges::count(record_->faults, FaultKind::kLatency, &Fault::kind) > 0) {
    retimed = with_one_latency(*record_, figures);
  }
  const Record& record = retimed ? *retimed : *record_;
  const World& world = *record.world;
  const TrueTime end = world.measured_end() - std::max(world.run_end() - ended, Duration{});
  Measured measured{record.slot_due_from(kMeasuredStart + record.latency()),
                    record.slot_due_from(end + record.latency())};
  measured.end = std::max(measured.begin, measured.end);
  Report report{.scenario = world.scenario().name,
                .seed = world.scenario().seed,
                .seconds = std::max(second_of(end), 0.0),
                .latency_ms = to_ms(record.latency()),
                .frames = measured.end - measured.begin,
                .extras = std::move(figures)};

  Breaches breaches;
  for (NodeIndex index = 0; index < world.size(); ++index) {
    const NodeRecord& node = record.nodes[index];
    for (const Breach& breach : node.breaches.list) breaches.add(breach);
    for (const auto& [event, count] : node.warnings) report.warnings[event] += count;
    for (const std::string& words : node.troubles) {
      report.troubles[words].push_back(world.nodes()[index].name);
    }
    if (index < world.first_edge()) continue;
    report.edges.push_back({.name = world.nodes()[index].name,
                            .output = node.frames_output,
                            .parent_changes = std::max<size_t>(node.parents.size(), 1) - 1,
                            .gap_causes = node.gap_causes});
    add_parent_changes(node, report);
  }
  report.parent_changes_a_minute /= static_cast<double>(report.edges.size());
  audit_timing(record, measured, report, breaches);
  audit_gaps(record, breaches);
  audit_cut_overs(record, breaches);
  if (world.scenario().source.standby) audit_leaders(record, report, breaches);
  audit_delivery(record, measured, report, breaches);
  audit_controls(record, report, breaches);
  add_costs(record, measured, report);
  add_line_figures(record, measured, report);
  report.breaches = std::move(breaches.list);
  std::ranges::stable_sort(report.breaches, {}, &Breach::when);
  return report;
}

}  // namespace lockstep::lab
