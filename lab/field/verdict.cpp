#include "lab/field/verdict.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <algorithm>
#include <set>

#include "lab/check/checker.h"
#include "lab/field/agent.h"
#include "lab/field/field_record.h"
#include "lab/field/site_timing.h"

namespace lockstep::lab {
namespace {

/// Moves every time in the record onto the reference's. Returns how wrong they may still be.
Duration correct_times(FieldRecord& record) {
  const TimeMap map(record.samples);
  const TrueClock& clock = record.head.clock;
  const auto correct = [&](TrueTime& time) {
    time = TrueTime{map.date_at(clock.local(time)) - clock.date_at_zero};
  };
  const auto correct_frame = [&](Sighting& frame) {
    correct(frame.first_byte);
    correct(frame.last_byte);
  };
  for (SentFrame& sent : record.sent) correct_frame(sent.frame);
  for (Sighting& frame : record.output) correct_frame(frame);
  for (LoggedLine& line : record.lines) correct(line.when);
  return map.error_bound();
}

/// No record shows these, so whoever runs the network is trusted to make them on time.
bool is_scheduled_cut(const Fault& fault) {
  return fault.node != kBusiestRelay &&
         (fault.kind == FaultKind::kCut || fault.kind == FaultKind::kIsolate);
}

class Judge {
 public:
  Judge(const World& world, const std::filesystem::path& log)
      : world_(world), checker_(world), lives_(world.size()) {
    if (!log.empty()) log_.open(log);
  }

  void add(FieldRecord record) {
    const std::optional<NodeIndex> node = world_.find(record.head.node);
    if (!node) throw std::runtime_error("the scenario has no node named " + record.head.node);
    if (!zero_) zero_ = record.head.clock.date_at_zero;
    if (zero_ != record.head.clock.date_at_zero) {
      throw std::runtime_error(record.head.node + "'s record has another --start than the rest");
    }
    error_bounds_.push_back(correct_times(record));
    lives_[*node].push_back(std::move(record));
  }

  Report report() {
    tell_of_sending();
    for (const Fault& fault : world_.faults()) {
      if (is_agents_fault(fault) || is_scheduled_cut(fault)) checker_.fault(fault);
    }
    for (NodeIndex node = 0; node < world_.size(); ++node) tell_of_node(node);
    Report report = checker_.report();
    std::ranges::copy(crashes_, std::back_inserter(report.breaches));
    for (const Stalls& stalls : stalls_) add_stalls(stalls, report);
    if (report.hosts) sites_.add_figures(report);
    std::ranges::sort(error_bounds_);
    report.extras["true_time_median_error_bound_ms"] =
        to_ms(error_bounds_[error_bounds_.size() / 2]);
    report.extras["true_time_worst_error_bound_ms"] = to_ms(error_bounds_.back());
    return report;
  }

 private:
  /// Two sources that share an encoder each play a copy of it; the earlier sending counts.
  void tell_of_sending() {
    std::vector<std::pair<SentFrame, std::uint32_t>> frames;
    for (NodeIndex node = 0; node < world_.first_edge(); ++node) {
      for (const FieldRecord& life : lives_[node]) {
        for (const SentFrame& sent : life.sent)
          frames.emplace_back(sent, world_.nodes()[node].encoder);
      }
    }
    std::ranges::stable_sort(frames, {},
                             [](const auto& item) { return item.first.frame.first_byte; });
    std::set<std::uint64_t> told;
    for (const auto& [sent, encoder] : frames) {
      if (!told.insert(sent.frame.hash).second) continue;
      checker_.frame_sent(sent.frame, sent.slack, encoder);
      sites_.frame_sent(sent.frame);
    }
  }

  void tell_of_node(NodeIndex node) {
    std::vector<FieldRecord>& lives = lives_[node];
    if (lives.empty()) throw std::runtime_error("no record of " + world_.nodes()[node].name);
    std::ranges::sort(lives, {}, [](const FieldRecord& life) { return life.head.booted; });
    Usage usage;
    PortCounters port;
    for (size_t i = 0; i < lives.size(); ++i) {
      tell_of_life(node, lives[i]);
      const Pulse last =
          lives[i].pulses.empty() ? Pulse{lives[i].head.booted} : lives[i].pulses.back();
      port.measured_bytes_sent += last.usage.bytes_sent;
      port.measured_bytes_received[0] += last.bytes_received;
      usage.cpu = std::max(usage.cpu, last.usage.cpu);
      usage.peak_memory_mb = std::max(usage.peak_memory_mb, last.usage.peak_memory_mb);
      stalls_.push_back(last.stalls);
      if (last.when >= world_.run_end()) continue;
      tell_of_death(node, last.when, i + 1 < lives.size() ? lives[i + 1].head.booted : kEndOfTime);
    }
    checker_.used(node, usage);
    checker_.carried(node, port);
  }

  void tell_of_life(NodeIndex node, const FieldRecord& life) {
    const NodeIndex site = std::min(node, world_.nodes()[node].twin.value_or(node));
    for (const Sighting& frame : life.output) {
      checker_.frame_output(node, frame);
      sites_.frame_output(site, frame);
    }
    for (const LoggedLine& line : life.lines) {
      if (const auto parsed = LogLine::parse(line.text)) checker_.logged(node, line.when, *parsed);
      if (log_.is_open())
        fmt::print(log_, "{:.4f} {} {}\n", second_of(line.when), life.head.node, line.text);
    }
    for (const Crash& crash : life.crashes) {
      crashes_.push_back(
          {"crashed", life.head.node, 1, crash.when, fmt::format("exit code {}", crash.exit_code)});
    }
  }

  void tell_of_death(NodeIndex node, TrueTime begin, TrueTime end) {
    Fault death;
    death.kind = FaultKind::kKill;
    death.begin = begin;
    death.end = end;
    death.node = world_.nodes()[node].name;
    death.nodes = death.peers = std::vector<bool>(world_.size());
    death.nodes[node] = true;
    death.target = node;
    checker_.fault(death);
  }

  const World& world_;
  Checker checker_;
  SiteTiming sites_;
  std::ofstream log_;
  std::optional<UtcTime> zero_;
  std::vector<std::vector<FieldRecord>> lives_;
  std::vector<Duration> error_bounds_;
  std::vector<Stalls> stalls_;
  std::vector<Breach> crashes_;
};

}  // namespace

Report judge_records(const World& world, const std::vector<std::filesystem::path>& files,
                     const std::filesystem::path& log) {
  Judge judge(world, log);
  for (const std::filesystem::path& file : files) judge.add(read_record(file));
  return judge.report();
}

}  // namespace lockstep::lab
