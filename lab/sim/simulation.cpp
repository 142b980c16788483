#include "lab/sim/simulation.h"

#include <algorithm>
#include <ctime>
#include <map>

#include "core/ts/capture_clock.h"
#include "lab/sim/crew.h"
#include "lab/sim/machine.h"
#include "lab/world/encoder.h"
#include "lab/world/remuxer.h"

namespace lockstep::lab {
namespace {

/// From a change of address until nodes that know the name have looked it up again.
constexpr Duration kNameLookupLag = 30s;
constexpr Duration kWanderEvery = 10s;

Duration time_of_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

/// Time passes in steps no longer than the shortest path, so that within a step no machine can
/// affect another. Faults and readings fall between steps.
class Simulation {
 public:
  Simulation(const World& world, const SimulationOptions& options)
      : world_(world), options_(options), checker_(world), network_(world), crew_(options.threads) {
    for (NodeIndex node = 0; node < world.size(); ++node) {
      machines_.emplace_back(world, node, network_, checker_, options_.run_jobs);
    }
    for (size_t feed = 0; feed < world.feeds(); ++feed) {
      const World part = world.of_feed(feed);
      numbers_.emplace_back(world, checker_, feed);
      for (std::uint32_t i = 0; i < world.encoders(); ++i) {
        feeds_[feed].encoders.emplace_back(part, i);
        feeds_[feed].cutters.emplace_back(
            [this, i, feed](const Sighting& frame) { note_sent(frame, i, feed); });
        feeds_[feed].cutters.back().cut_at(main_pid_of(world.feed_spec(feed)));
      }
    }
    if (world.scenario().source.input.has_slate()) {
      std::vector<Sighting> frames;
      for (const Bytes& frame : Encoder::slate(world))
        frames.push_back(sighting_of(frame, video_pid_of(0)));
      checker_.slate_loops(frames, Duration(1s) / Encoder::kSlateFps);
    }
    for (const Fault& fault : world.faults()) plan_fault(fault);
    plan_clock_readings();
    if (world.scenario().clocks.wander_ppm > 0) wander();
    if (options.on_status) at(now_ + options.status_every, [this] { show_status(); });
    if (options.on_views) at(now_ + kViewsEvery, [this] { show_views(); });
  }

  Report run() {
    const std::function<void(size_t)> run_machine = [this](size_t node) {
      if (options_.on_turn) options_.on_turn(node);
      const Duration before = options_.times_hosts ? time_of_thread() : 0ns;
      machines_[node].run_until(now_);
      if (options_.times_hosts)
        (now_ > kMeasuredStart ? measured_work_ : starting_work_)[node] +=
            time_of_thread() - before;
    };
    while (now_ < world_.run_end()) {
      while (!agenda_.empty() && agenda_.begin()->first <= now_) {
        agenda_.extract(agenda_.begin()).mapped()();
      }
      now_ = std::min({now_ + network_.least_delay(), world_.run_end(),
                       agenda_.empty() ? kEndOfTime : agenda_.begin()->first});
      run_encoders();
      crew_.for_each(machines_.size(), run_machine);
      pass_on_logs();
      audit_numbers();
    }
    return judge();
  }

 private:
  struct Feed {
    std::vector<Encoder> encoders;
    std::vector<FrameCutter> cutters;
    /// Of each encoder's last frame.
    std::array<Duration, 2> lateness{};
    /// By encoder and run.
    std::map<std::pair<std::uint32_t, std::uint32_t>, Remuxer> remuxers;
  };

  struct LaggingInput {
    NodeIndex source;
    TrueTime arrives;
    size_t feed;
    Bytes bytes;
  };

  void at(TrueTime when, std::function<void()> action) { agenda_.emplace(when, std::move(action)); }

  /// It may be captured as it reaches either source, less the encoder's lateness.
  void note_sent(Sighting frame, std::uint32_t encoder, size_t feed) {
    const Duration delay = world_.scenario().source.input.longest_delay();
    // Without a DTS a source smooths along the PCR, which this encoder's bursts do not keep to.
    const FeedSpec& spec = world_.feed_spec(feed);
    const bool lacks_stamps = spec.sound_alone || spec.scrambled || spec.stamps_every > 1;
    const Duration smoothed =
        feeds_[feed].lateness.at(encoder) + (lacks_stamps ? ts::CaptureClock::kMostSmoothing : 0s);
    frame.first_byte += delay;
    checker_.frame_sent(frame, delay + smoothed, encoder, feed);
  }

  /// In order of time, as the sources' sockets need it.
  void run_encoders() {
    for (Feed& feed : feeds_) {
      for (FrameCutter& cutter : feed.cutters) cutter.add(now_ - network_.least_delay(), {});
    }
    while (true) {
      std::tuple next{now_, size_t{}, std::uint32_t{}};
      for (size_t feed = 0; feed < feeds_.size(); ++feed) {
        for (std::uint32_t i = 0; i < world_.encoders(); ++i) {
          next = std::min(next, {feeds_[feed].encoders[i].next_time(), feed, i});
        }
      }
      const auto [when, feed, index] = next;
      if (when == now_) break;
      Encoder& encoder = feeds_[feed].encoders[index];
      FrameCutter& cutter = feeds_[feed].cutters[index];
      if (encoder.between_frames()) begin_frame(feed, index);
      const Duration lateness = encoder.lateness();
      const ByteView datagram = encoder.take();
      cutter.add(when, datagram);
      feeds_[feed].lateness.at(index) = lateness;
      // Otherwise a frame is noted when the next begins, which keeps two encoders' in step.
      if (encoder.between_frames() && world_.encoders() == 1) cutter.flush();
      for (NodeIndex node = 0; world_.nodes()[node].role == Role::kSource; ++node) {
        if (world_.nodes()[node].encoder == index && !machines_[node].has_legs())
          send_input(node, when, feed, datagram);
      }
    }
    for (; !lagging_.empty() && lagging_.front().arrives < now_; lagging_.pop_front()) {
      const auto& [source, arrives, feed, bytes] = lagging_.front();
      machines_[source].add_input(arrives, feed, bytes);
    }
  }

  void begin_frame(size_t feed, std::uint32_t index) {
    for (NodeIndex node = 0; world_.nodes()[node].role == Role::kSource; ++node) {
      const VirtualHost* program = machines_[node].program();
      const bool is_shed = program != nullptr && program->host().is_shed(world_.feed_name(feed));
      if (world_.nodes()[node].encoder == index && !is_shed)
        machines_[node].pay_for_frame(feeds_[feed].encoders[index].frame().size());
    }
    send_to_legs(feed, index);
  }

  /// Takes the frame that the encoder is about to send.
  void send_to_legs(size_t feed, std::uint32_t index) {
    const Encoder& encoder = feeds_[feed].encoders[index];
    MuxedFrame frame{.bytes = encoder.frame(),
                     .begins = encoder.next_time(),
                     .takes = encoder.datagram_gap() * (datagrams_in(encoder.frame().size()) - 1),
                     .run = encoder.run()};
    const auto send = [&] {
      for (NodeIndex node = 0; world_.nodes()[node].role == Role::kSource; ++node) {
        if (world_.nodes()[node].encoder == index && machines_[node].has_legs())
          machines_[node].add_input(feed, frame);
      }
    };
    send();
    if (!has_second_muxer_) return;
    const FeedSpec& spec = world_.feed_spec(feed);
    const Bytes remuxed = feeds_[feed]
                              .remuxers.try_emplace({index, frame.run}, spec)
                              .first->second.remux(frame.bytes);
    checker_.frame_remuxed(sighting_of(frame.bytes, main_pid_of(spec)),
                           sighting_of(remuxed, main_pid_of(spec)), feed);
    frame.bytes = remuxed;
    frame.second_muxer = true;
    send();
  }

  /// What is on its way along a slow path is not lost to a fault at the source that ends meanwhile.
  void send_input(NodeIndex source, TrueTime when, size_t feed, ByteView datagram) {
    const Duration lag = world_.scenario().source.input.lag_at(source);
    if (lag == 0ms) return machines_[source].add_input(when, feed, datagram);
    lagging_.push_back({source, when + lag, feed, Bytes(datagram.begin(), datagram.end())});
  }

  void pass_on_logs() {
    std::vector<SimulatedMachine::Logged> lines;
    for (SimulatedMachine& machine : machines_) {
      std::ranges::move(machine.take_log(), std::back_inserter(lines));
    }
    if (!options_.on_event) return;
    std::ranges::stable_sort(lines, {}, &SimulatedMachine::Logged::when);
    for (const auto& [when, node, event] : lines) options_.on_event(when, node, event);
  }

  void audit_numbers() {
    for (NodeIndex edge = world_.first_edge(); edge < world_.size(); ++edge) {
      for (const auto& [feed, frame] : machines_[edge].take_played()) {
        numbers_[feed].add(edge, frame);
        if (options_.on_frame) options_.on_frame(frame.when, edge, feed, *frame.frame);
      }
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> bytes_sent() {
    std::vector<std::uint64_t> bytes;
    for (SimulatedMachine& machine : machines_)
      bytes.push_back(machine.port().counters().bytes_sent);
    return bytes;
  }

  void plan_fault(const Fault& fault) {
    if (fault.node != kBusiestRelay) {
      at(fault.begin, [this, &fault] { begin_fault(fault); });
      return;
    }
    at(std::max(fault.begin - 1s, kNodesStart), [this, &fault] {
      at(fault.begin, [this, &fault, before = bytes_sent()] {
        const std::vector<std::uint64_t> after = bytes_sent();
        begin_fault(world_.aim(fault, [&](NodeIndex node) { return after[node] - before[node]; }));
      });
    });
  }

  void begin_fault(const Fault& fault) {
    checker_.fault(fault);
    for (SimulatedMachine& machine : machines_) machine.port().add_fault(fault);
    machines_[fault.target].begin_fault(now_, fault);
    if (fault.kind == FaultKind::kDownload) {
      Download& download = downloads_.emplace_back(fault);
      for (const auto half : {Download::Half::kSender, Download::Half::kReceiver}) {
        machines_[download.node_of(half)].add_download(now_, download, half);
      }
    }
    note_change(fault, true);
    at(fault.end, [this, fault] {
      machines_[fault.target].end_fault(now_, fault);
      note_change(fault, false);
    });
  }

  void note_change(const Fault& fault, bool begins) {
    if (options_.on_fault) options_.on_fault(now_, fault, begins);
    if (is_control(fault.kind)) {
      machines_[*world_.find(fault.via)].issue(now_, fault, begins);
    }
    if (fault.kind != FaultKind::kNewAddress || fault.target >= world_.first_edge()) return;
    at(now_ + kNameLookupLag, [this] {
      for (SimulatedMachine& machine : machines_) machine.look_up_contacts();
    });
  }

  /// Each rate takes a random walk, in even steps whose variance adds up to wander_ppm in an hour.
  void wander() {
    const double step =
        world_.scenario().clocks.wander_ppm * std::sqrt(3 * to_seconds(kWanderEvery) / 3600);
    Random random = world_.random("wander", (now_ - kNodesStart) / kWanderEvery);
    for (SimulatedMachine& machine : machines_)
      machine.add_drift(now_, random.between(-step, step));
    at(now_ + kWanderEvery, [this] { wander(); });
  }

  void show_status() {
    for (NodeIndex node = 0; node < world_.size(); ++node) {
      if (const auto status = machines_[node].status(now_)) {
        options_.on_status(now_, node, *status, checker_.progress(node).delay);
      }
    }
    at(now_ + options_.status_every, [this] { show_status(); });
  }

  void show_views() {
    std::map<std::string, FeedView> best;
    for (NodeIndex node = 0; world_.nodes()[node].role == Role::kSource; ++node) {
      const VirtualHost* program = machines_[node].program();
      if (program == nullptr) continue;
      for (const Node* feed : program->host().feeds()) {
        const Telemetry& telemetry = program->telemetry(*feed);
        const auto [held, is_first] = best.try_emplace(feed->feed());
        if (is_first || telemetry.status().state == NodeState::kLive) {
          held->second = {telemetry.status(), program->cluster(*feed)};
        }
      }
    }
    std::vector<FeedView> views;
    for (auto& [name, view] : best) views.push_back(std::move(view));
    options_.on_views(now_, std::move(views));
    at(now_ + kViewsEvery, [this] { show_views(); });
  }

  void plan_clock_readings() {
    at(kMeasuredStart, [this] {
      for (const SimulatedMachine& machine : machines_)
        clock_bytes_.push_back(machine.clock_bytes());
    });
    at(world_.measured_end(), [this] {
      for (NodeIndex node = 0; node < world_.size(); ++node) {
        clock_bytes_[node] = machines_[node].clock_bytes() - clock_bytes_[node];
      }
    });
  }

  /// Each source by itself, then the relays, then the edges.
  [[nodiscard]] std::vector<std::pair<std::string, std::vector<NodeIndex>>> groups() const {
    std::vector<std::pair<std::string, std::vector<NodeIndex>>> all;
    for (NodeIndex node = 0; node < world_.size(); ++node) {
      const NodeSpec& spec = world_.nodes()[node];
      const std::string name(spec.role == Role::kSource ? spec.name : to_string(spec.role));
      if (all.empty() || all.back().first != name) all.push_back({name, {}});
      all.back().second.push_back(node);
    }
    return all;
  }

  void add_costs(Report& report) const {
    const Duration measured = world_.measured_end() - kMeasuredStart;
    Census to_source;
    for (const auto& [name, nodes] : groups()) {
      Census sent;
      const auto count = static_cast<double>(nodes.size());
      for (const NodeIndex node : nodes) {
        sent.add(machines_[node].sent());
        to_source.add(machines_[node].sent_to_source());
        if (!options_.times_hosts) continue;
        report.extras[name + "_core_seconds_to_start"] += to_seconds(starting_work_[node]) / count;
        report.extras[name + "_cores"] +=
            to_seconds(measured_work_[node]) / to_seconds(now_ - kMeasuredStart) / count;
      }
      report.messages.push_back(sent.report(name, nodes.size(), measured));
    }
    report.messages.push_back(to_source.report("all, to " + world_.nodes()[0].name, 1, measured));
  }

  Report judge() {
    double dropped = 0;
    for (NodeIndex node = 0; node < world_.size(); ++node) {
      machines_[node].stop_program();
      const PortCounters& counters = machines_[node].port().counters();
      checker_.used(node, {.clock_bytes = clock_bytes_[node]});
      checker_.carried(node, counters);
      dropped += static_cast<double>(counters.dropped_by_uplink);
    }
    for (const Download& download : downloads_) {
      checker_.downloaded(download.fault_id(), download.measured_bytes());
    }
    Report report = checker_.report();
    if (dropped > 0) report.extras["packets_over_uplink"] = dropped;
    add_costs(report);
    return report;
  }

  const World& world_;
  const SimulationOptions& options_;
  Checker checker_;
  Network network_;
  std::deque<SimulatedMachine> machines_;
  std::deque<Download> downloads_;
  std::vector<Feed> feeds_{world_.feeds()};
  std::deque<LaggingInput> lagging_;
  bool has_second_muxer_ =
      std::ranges::any_of(world_.scenario().source.input.legs, &LegSpec::second_muxer) ||
      std::ranges::any_of(world_.faults(), &Fault::changes_muxer);
  /// By feed.
  std::deque<NumberAudit> numbers_;
  std::multimap<TrueTime, std::function<void()>> agenda_;
  std::vector<std::uint64_t> clock_bytes_;
  // The CPU time of each machine, before measured time and from then on.
  std::vector<Duration> starting_work_ = std::vector<Duration>(world_.size());
  std::vector<Duration> measured_work_ = starting_work_;
  TrueTime now_ = kNodesStart;
  Crew crew_;
};

}  // namespace

Report simulate(const World& world, const SimulationOptions& options) {
  return Simulation(world, options).run();
}

}  // namespace lockstep::lab
