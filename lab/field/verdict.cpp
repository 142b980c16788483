#include "lab/field/verdict.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include <algorithm>
#include <set>
#include <unordered_set>

#include "lab/check/checker.h"
#include "lab/field/agent.h"
#include "lab/field/frame_series.h"
#include "lab/field/match_tables.h"
#include "lab/field/site_timing.h"

namespace lockstep::lab {
namespace {

/// Records of a run that is still going are copied within this of each other.
constexpr Duration kCopiedWithin = 1min;

/// Moves every time in the record onto the reference's. Returns how wrong they may still be.
Duration correct_times(FieldRecord& record) {
  const TimeMap map(record.samples);
  const TrueClock& clock = record.head.clock;
  const auto correct = [&](TrueTime& time) {
    time = TrueTime{map.date_at(clock.local(time)) - clock.date_at_zero};
  };
  for (SeenFrame& seen : record.frames) {
    correct(seen.frame.first_byte);
    correct(seen.frame.last_byte);
  }
  for (Stall& stall : record.stalls) correct(stall.ended);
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
      : world_(world), checker_(world), series_(world), lives_(world.size()) {
    if (!log.empty()) log_.open(log);
  }

  void add(FieldRecord record) {
    const std::optional<NodeIndex> node = world_.find(record.head.node);
    if (!node) throw std::runtime_error("the scenario has no node named " + record.head.node);
    if (!zero_) zero_ = record.head.clock.date_at_zero;
    if (zero_ != record.head.clock.date_at_zero) {
      throw std::runtime_error(record.head.node + "'s record has another --start than the rest");
    }
    series_.expand(record, world_.nodes()[*node].role);
    error_bounds_.push_back(correct_times(record));
    lives_[*node].push_back(std::move(record));
  }

  Report report(std::ostream* tables) {
    put_lives_in_order();
    ended_ = end_of_records();
    tell_of_sending();
    for (const Fault& fault : world_.faults()) {
      if (fault.begin >= ended_) break;
      if (is_agents_fault(fault) || is_scheduled_cut(fault)) checker_.fault(fault);
    }
    for (NodeIndex node = 0; node < world_.size(); ++node) tell_of_node(node);
    Report report = checker_.report(ended_);
    if (ended_ != kEndOfTime) {
      const double left = to_seconds(world_.scenario().length) - report.seconds;
      report.extras["seconds_not_yet_recorded"] = left;
      // A run that is still going cannot be told from one whose machines all stopped.
      report.breaches.push_back({"unfinished", "every machine", 1, ended_,
                                 fmt::format("the records lack the last {:.1f} s", left)});
    }
    std::ranges::copy(crashes_, std::back_inserter(report.breaches));
    for (const Stalls& stalls : stalls_) add_stalls(stalls, report);
    if (report.hosts) sites_.add_figures(report);
    std::ranges::sort(error_bounds_);
    report.extras["true_time_median_error_bound_ms"] =
        to_ms(error_bounds_[error_bounds_.size() / 2]);
    report.extras["true_time_worst_error_bound_ms"] = to_ms(error_bounds_.back());
    if (tables != nullptr) *tables << match_tables(world_, report, lives_);
    return report;
  }

 private:
  void put_lives_in_order() {
    for (NodeIndex node = 0; node < world_.size(); ++node) {
      std::vector<FieldRecord>& lives = lives_[node];
      if (lives.empty()) throw std::runtime_error("no record of " + world_.nodes()[node].name);
      std::ranges::sort(lives, {}, [](const FieldRecord& life) { return life.head.booted; });
    }
  }

  /// Where the first of the living machines' records stops, unless the run was over by then.
  [[nodiscard]] TrueTime end_of_records() const {
    std::set<TrueTime> ends;
    for (const auto& lives : lives_) ends.insert(lives.back().last_pulse().when);
    const TrueTime latest = *ends.rbegin();
    if (latest >= world_.run_end()) return kEndOfTime;
    // A frame is recorded only when the next begins, and pulses bear uncorrected times.
    return *ends.lower_bound(latest - kCopiedWithin) - 1s;
  }

  /// Two sources that share an encoder each play a copy of it; the earlier sending counts.
  void tell_of_sending() {
    std::vector<std::pair<SeenFrame, std::uint32_t>> frames;
    for (NodeIndex node = 0; node < world_.first_edge(); ++node) {
      for (const FieldRecord& life : lives_[node]) {
        for (const SeenFrame& sent : life.frames)
          frames.emplace_back(sent, world_.nodes()[node].encoder);
      }
    }
    std::ranges::stable_sort(frames, {},
                             [](const auto& item) { return item.first.frame.first_byte; });
    std::vector<std::unordered_set<std::uint64_t>> told(world_.feeds());
    for (const auto& [sent, encoder] : frames) {
      if (sent.frame.first_byte >= ended_) break;
      if (!told[sent.feed].insert(sent.frame.hash).second) continue;
      checker_.frame_sent(sent.frame, sent.slack, encoder, sent.feed);
      sites_.frame_sent(sent.frame);
    }
  }

  void tell_of_node(NodeIndex node) {
    const std::vector<FieldRecord>& lives = lives_[node];
    Usage usage;
    PortCounters port;
    for (size_t i = 0; i < lives.size(); ++i) {
      tell_of_life(node, lives[i]);
      const Pulse last = lives[i].last_pulse();
      port.measured_bytes_sent += last.usage.bytes_sent;
      port.measured_bytes_received[0] += last.bytes_received;
      for (const auto figure : {&Usage::cpu, &Usage::peak_memory_mb, &Usage::busiest_thread,
                                &Usage::busiest_thread_at_peak}) {
        usage.*figure = std::max(usage.*figure, last.usage.*figure);
      }
      stalls_.push_back(last.stalls);
      if (last.when >= std::min(world_.run_end(), ended_)) continue;
      tell_of_death(node, last.when, i + 1 < lives.size() ? lives[i + 1].head.booted : kEndOfTime);
    }
    checker_.used(node, usage);
    checker_.carried(node, port);
  }

  void tell_of_life(NodeIndex node, const FieldRecord& life) {
    const NodeIndex site = std::min(node, world_.nodes()[node].twin.value_or(node));
    for (const SeenFrame& seen : life.frames) {
      if (node < world_.first_edge() || seen.frame.first_byte >= ended_) break;
      checker_.frame_output(node, seen.frame, seen.feed);
      sites_.frame_output(site, seen.frame);
    }
    for (const auto& [ended, length] : life.stalls)
      note(ended, life, fmt::format("the machine stalled {:.1f} ms", to_ms(length)));
    for (const LoggedLine& line : life.lines) {
      if (line.when >= ended_) break;
      if (const auto parsed = LogLine::parse(line.text)) checker_.logged(node, line.when, *parsed);
      note(line.when, life, line.text);
    }
    for (const Crash& crash : life.crashes) {
      crashes_.push_back(
          {"crashed", life.head.node, 1, crash.when, fmt::format("exit code {}", crash.exit_code)});
    }
  }

  void note(TrueTime when, const FieldRecord& life, std::string_view text) {
    if (log_.is_open()) fmt::print(log_, "{:.4f} {} {}\n", second_of(when), life.head.node, text);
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
  SeriesReader series_;
  SiteTiming sites_;
  std::ofstream log_;
  std::optional<UtcTime> zero_;
  /// What happened later is left out.
  TrueTime ended_ = kEndOfTime;
  std::vector<std::vector<FieldRecord>> lives_;
  std::vector<Duration> error_bounds_;
  std::vector<Stalls> stalls_;
  std::vector<Breach> crashes_;
};

}  // namespace

Report judge_records(const World& world, const std::vector<std::filesystem::path>& files,
                     const std::filesystem::path& log, std::ostream* tables) {
  Judge judge(world, log);
  for (const std::filesystem::path& file : files) judge.add(read_record(file));
  return judge.report(tables);
}

}  // namespace lockstep::lab
