#include <fmt/format.h>

#include <algorithm>

#include "lab/check/outages.h"
#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

/// A revoked edge may play what was captured up to this long after the revocation.
constexpr Duration kDarkWithin = 2s;

void raise_figure(std::map<std::string, double>& figures, const std::string& name, Duration span) {
  figures[name] = std::max(figures[name], to_ms(span));
}

std::optional<Duration> delay_at_any_edge(const Record& record, size_t slot) {
  const auto edge =
      std::ranges::find_if(record.nodes, [&](const auto& node) { return node.has(slot); });
  return edge == record.nodes.end() ? std::nullopt : std::optional(edge->outputs[slot].delay());
}

/// The slot after the last that was played at `from`, when `to` was ordered at `when`. One edge
/// tells: another that changed elsewhere is early or late, as all are if none obeyed.
size_t slot_of_change(const Record& record, TrueTime when, Duration from, Duration to) {
  const size_t limit = record.slot_due_from(when + kObeyWithin + record.latency());
  // A source that takes over may change the latency of any frame that has yet to be played.
  size_t change = record.slot_due_from(when - from + record.latency());
  for (size_t slot = change; slot < limit; ++slot) {
    const std::optional<Duration> delay = delay_at_any_edge(record, slot);
    if (!delay) continue;
    if (abs(*delay - to) < abs(*delay - from)) break;
    change = slot + 1;
  }
  return change;
}

class ControlAudit {
 public:
  ControlAudit(const Record& record, Report& report, Breaches& breaches)
      : record_(record), world_(*record.world), report_(report), breaches_(breaches) {}

  void run() {
    for (const Fault& fault : record_.faults) {
      if (!is_control(fault.kind) || !is_in_time(fault.begin)) continue;
      audit_logs(fault, true);
      if (is_in_time(fault.end)) audit_logs(fault, false);
      if (fault.kind == FaultKind::kPin) audit_pin(fault);
      if (fault.kind == FaultKind::kBan) audit_ban(fault);
      if (fault.kind == FaultKind::kRevoke) audit_darkness(fault);
    }
  }

 private:
  [[nodiscard]] bool is_in_time(TrueTime when) const {
    return when < at_second(report_.seconds) - kObeyWithin;
  }

  /// Whether a fault of its own may have kept `node` from hearing of a control given at `when`.
  [[nodiscard]] bool was_out(NodeIndex node, TrueTime when) const {
    return std::ranges::any_of(record_.faults, [&](const Fault& fault) {
      return fault.nodes[node] && fault.begin <= when + kObeyWithin && fault.end >= when &&
             blocks_link(world_, fault, node, node);
    });
  }

  void note(const std::string& figure, NodeIndex node, TrueTime given, TrueTime done,
            std::string_view failure) {
    if (done <= given + kObeyWithin) {
      raise_figure(report_.extras, figure, done - given);
    } else {
      breaches_.add({"control_ignored", world_.nodes()[node].name, 1, given, std::string(failure)});
    }
  }

  void audit_logs(const Fault& control, bool begins) {
    const TrueTime given = begins ? control.begin : control.end;
    std::string words = control.kind == FaultKind::kPlan
                            ? "new rights are in force"
                            : describe(world_.order(control, begins, {}));
    words = words.substr(0, words.find(" up to "));
    for (NodeIndex node = 0; node < world_.size(); ++node) {
      // An edge is told of no other edge's pin.
      const bool is_told =
          control.kind != FaultKind::kPin || node < world_.first_edge() || node == control.target;
      if (!is_told || was_out(node, given)) continue;
      const auto& lines = record_.nodes[node].controls;
      const auto line = std::ranges::find_if(lines, [&](const auto& one) {
        return one.first >= given && one.second.starts_with(words);
      });
      note("control_logged_everywhere_ms", node, given,
           line == lines.end() ? kEndOfTime : line->first, "it did not log that " + words);
    }
  }

  /// The first time from `from` on at which `node` has a parent whose name `suits`.
  [[nodiscard]] TrueTime when_parent(NodeIndex node, TrueTime from, auto suits) const {
    const auto& parents = record_.nodes[node].parents;
    auto move =
        std::ranges::upper_bound(parents, from, {}, &std::pair<TrueTime, std::string>::first);
    if (suits(move == parents.begin() ? "" : move[-1].second)) return from;
    move = std::find_if(move, parents.end(), [&](const auto& one) { return suits(one.second); });
    return move == parents.end() ? kEndOfTime : move->first;
  }

  void audit_pin(const Fault& pin) {
    if (was_out(pin.target, pin.begin) || was_out(*world_.find(pin.peer), pin.begin)) return;
    const auto is_pinned = [&](const std::string& parent) { return parent == pin.peer; };
    note("pin_obeyed_ms", pin.target, pin.begin, when_parent(pin.target, pin.begin, is_pinned),
         "it did not move to " + pin.peer);
  }

  void audit_ban(const Fault& ban) {
    const auto is_other = [&](const std::string& parent) { return parent != ban.node; };
    for (NodeIndex node = world_.first_edge(); node < world_.size(); ++node) {
      if (was_out(node, ban.begin)) continue;
      note("ban_obeyed_ms", node, ban.begin, when_parent(node, ban.begin, is_other),
           "it did not leave " + ban.node);
    }
  }

  void audit_darkness(const Fault& revocation) {
    const NodeRecord& edge = record_.nodes[revocation.target];
    if (edge.outputs.empty()) return;
    const size_t last = edge.outputs.size() - 1;
    const Duration lag = record_.slots[last].any().time - revocation.begin;
    if (lag <= kDarkWithin) {
      raise_figure(report_.extras, "revoked_edge_fed_for_ms", lag);
    } else {
      breaches_.add({"revoked_played", revocation.node, 1, record_.deadline(last),
                     fmt::format("it played a frame captured {:.1f} s after its revocation",
                                 to_seconds(lag))});
    }
  }

  const Record& record_;
  const World& world_;
  Report& report_;
  Breaches& breaches_;
};

}  // namespace

Record with_one_latency(Record record, std::map<std::string, double>& figures) {
  std::map<TrueTime, Duration> orders;
  for (const Fault& fault : record.faults) {
    if (fault.kind != FaultKind::kLatency) continue;
    orders[fault.begin] = fault.latency;
    if (fault.end < record.world->run_end()) orders.try_emplace(fault.end, record.latency());
  }
  std::map<size_t, Duration> shifts{{0, Duration{}}};
  Duration latency = record.latency();
  for (const auto& [when, ordered] : orders) {
    if (ordered == latency) continue;
    const size_t slot = slot_of_change(record, when, std::exchange(latency, ordered), ordered);
    if (slot == record.slots.size()) break;
    shifts[std::max(slot, shifts.rbegin()->first)] = ordered - record.latency();
    raise_figure(figures, "latency_obeyed_ms", record.slots[slot].any().time - when);
  }

  const Duration half_a_frame = from_seconds(0.5 / record.world->scenario().feed.fps);
  TrueTime latest = kNodesStart;
  TrueTime last_before_change = kNodesStart;
  for (size_t slot = 0; slot < record.slots.size(); ++slot) {
    Slot& frame = record.slots[slot];
    if (shifts.contains(slot)) last_before_change = latest;
    const TrueTime sent = frame.any().time;
    const TrueTime shifted = sent + std::prev(shifts.upper_bound(slot))->second;
    frame.forgone = shifted < last_before_change + half_a_frame;
    latest = std::max(shifted, last_before_change);
    for (Slot::Sent& copy : frame.by_encoder) copy.time += latest - sent;
    for (NodeRecord& node : record.nodes) {
      if (node.has(slot))
        node.outputs[slot].delay_us -= static_cast<std::int32_t>((latest - sent) / 1us);
    }
  }
  return record;
}

void audit_controls(const Record& record, Report& report, Breaches& breaches) {
  ControlAudit(record, report, breaches).run();
}

}  // namespace lockstep::lab
