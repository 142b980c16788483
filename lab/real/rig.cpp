#include "lab/real/rig.h"

#include <fmt/format.h>
#include <fmt/ostream.h>

#include "app/keys/key_file.h"

namespace lockstep::lab {
namespace {

constexpr std::uint64_t kMostViewers = 10'000;

/// For opening sockets and writing the nodes' files, each key of which is synced to the disk.
Duration setting_up_time(const World& world) { return 100ms + (world.size() * 15ms); }

std::string udp_url(const Address& address) { return "udp://" + address.to_string(); }

}  // namespace

Rig::Rig(const World& world, RigOptions options)
    : world_(world),
      options_(std::move(options)),
      folder_(options_.keep),
      clock_(TrueClock::reading(kNodesStart - setting_up_time(world))),
      agenda_(clock_),
      emulator_(world, clock_, loopback_, options_.unbound, options_.on_packet),
      stall_meter_([this](LocalTime ended, Duration length) {
        note(clock_.at(ended), "lab", fmt::format("the machine stalled {:.1f} ms", to_ms(length)));
      }),
      checker_(world),
      last_lines_(world.size()) {
  if (!options_.keep.empty()) {
    log_.open(folder_.path() / "run.log");
    usage_log_.open(folder_.path() / "usage.csv");
    usage_log_ << "second,node,cpu_seconds,resident_bytes,open_files\n";
  }
  place_nodes();
  start_taps();
  agenda_.watch(stall_meter_.pipe());
  for (Machine& machine : machines_) agenda_.at(kNodesStart, [&machine] { machine.boot(); });
  agenda_.at(kFeedStart - 100ms, [this] { start_feeders(); });
  plan_audience();
  for (const Fault& fault : world.faults()) plan_fault(fault);
  agenda_.every(1s, kFeedStart, [this] {
    look_for_crashes();
    sample_usage();
  });
}

Report Rig::run() {
  const bool whole = agenda_.run_until(world_.run_end());
  return conclude(whole ? kEndOfTime : clock_.now());
}

EdgeProgress Rig::progress(NodeIndex edge) {
  const std::scoped_lock lock(checker_mutex_);
  return checker_.progress(edge);
}

void Rig::place_nodes() {
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    if (world_.nodes()[node].attachment != Attachment::kOneAddress) {
      throw std::runtime_error("`run` gives each node one public address; `sim` can give it two");
    }
    places_.push_back({.node = node,
                       .listen = emulator_.private_address(node),
                       .known_as = emulator_.public_address(node),
                       .feed = loopback_.next_host()});
  }
  for (const Placement& place : places_) {
    Machine& machine =
        machines_.emplace_back(world_, place.node, clock_, folder_.path(), prepare_node(place),
                               std::bind_front(&Rig::note_line, this, place.node));
    agenda_.watch(machine.log());
  }
}

Command Rig::prepare_node(const Placement& place) {
  if (options_.stand_in) return options_.stand_in(places_, place.node);
  NodeFile file = describe_node(world_, place.node, udp_url(place.feed), [this](NodeLine end) {
    return places_[end.node].known_as.to_string();
  });
  file.listen = place.listen.to_string();
  // The usual port would do for only one node of this machine.
  file.status.listen = place.feed;
  if (world_.nodes()[place.node].viewers > 0) file.viewers_listen = place.listen;
  if (options_.adjust_file) options_.adjust_file(places_, place.node, file);
  write_node(folder_.path(), file, world_.credentials(place.node, clock_.date_at_zero));
  Command command = node_command(folder_.path(), file.name);
  if (!options_.program.empty()) command.words[0] = options_.program;
  if (options_.adjust_command) options_.adjust_command(place.node, command);
  return command;
}

void Rig::start_taps() {
  const NodeIndex first = world_.first_edge();
  std::vector<Address> outputs;
  for (NodeIndex edge = first; edge < world_.size(); ++edge) outputs.push_back(places_[edge].feed);
  Taps::Listener listener{.on_frame = [this, first](size_t tap, const Sighting& frame) {
    const std::scoped_lock lock(checker_mutex_);
    checker_.frame_output(first + tap, frame);
  }};
  if (options_.on_output) {
    listener.on_bytes = [this, first](size_t tap, ByteView bytes) {
      options_.on_output(first + tap, bytes);
    };
  }
  taps_.emplace(outputs, clock_, listener);
}

void Rig::start_feeders() {
  for (std::uint32_t encoder = 0; encoder < world_.encoders(); ++encoder) {
    Feeder::Plan plan{.encoder = encoder, .command = options_.encoder_command};
    for (const Placement& place : places_) {
      const NodeSpec& node = world_.nodes()[place.node];
      if (node.role == Role::kSource && node.encoder == encoder)
        plan.inputs[place.node] = place.feed;
    }
    plan.on_frame = [this, encoder](const Sighting& frame, Duration slack) {
      const std::scoped_lock lock(checker_mutex_);
      checker_.frame_sent(frame, slack, encoder);
      if (!frames_sent_.empty()) frames_sent_[encoder].push_back(frame);
    };
    feeders_.emplace_back(world_, clock_, std::move(plan));
  }
}

void Rig::plan_audience() {
  AudiencePlan plan{.fps = world_.scenario().feed.fps, .seed = world_.scenario().seed};
  std::uint64_t total = 0;
  for (const Placement& place : places_) {
    const std::uint64_t viewers = world_.nodes()[place.node].viewers;
    if (viewers > 0) plan.edges.push_back({place.listen, viewers});
    total += viewers;
  }
  if (total == 0) return;
  if (total > kMostViewers) {
    throw std::runtime_error(fmt::format("`run` carries {} viewers at most", kMostViewers));
  }
  frames_sent_.resize(world_.encoders());
  agenda_.at(kMeasuredStart, [this, plan] { audience_.emplace(plan); });
  agenda_.at(world_.measured_end(), [this] { audience_->stop(); });
}

void Rig::judge_audience(Report& report) {
  if (!audience_) return;
  std::vector<Sighting> sent;
  for (const auto& frames : frames_sent_) sent.insert(sent.end(), frames.begin(), frames.end());
  const AudienceReport seen = audience_->finish(sent);
  report.extras.merge(seen.figures());
  if (seen.wrong > 0)
    report.breaches.push_back({"corrupt", "viewers", seen.wrong, {}, seen.first_wrong});
}

void Rig::plan_fault(const Fault& planned) {
  if (planned.node != kBusiestRelay) {
    agenda_.at(planned.begin, [this, &planned] { begin_fault(planned); });
    return;
  }
  auto earlier = std::make_shared<std::vector<std::uint64_t>>();
  agenda_.at(planned.begin - 1s, [this, earlier] {
    for (NodeIndex node = 0; node < world_.first_edge(); ++node) {
      earlier->push_back(emulator_.counters(node).bytes_sent);
    }
  });
  agenda_.at(planned.begin, [this, earlier, &planned] {
    begin_fault(world_.aim(planned, [&](NodeIndex relay) {
      return emulator_.counters(relay).bytes_sent - earlier->at(relay);
    }));
  });
}

void Rig::begin_fault(Fault fault) {
  const auto announce = [this](const Fault& subject, bool ended) {
    note(clock_.now(), "lab",
         fmt::format("{} {} {}", to_string(subject.kind), subject.node, ended ? "ends" : "begins"));
    if (is_control(subject.kind)) give_order(subject, !ended);
    if (options_.on_fault) options_.on_fault(subject, ended);
  };
  // The feeders keep the time of their own faults.
  const bool of_input = fault.kind == FaultKind::kStopEncoder || fault.kind == FaultKind::kCutInput;
  if (!of_input) fault.begin = clock_.now();
  emulator_.begin_fault(fault);
  machines_[fault.target].begin_fault(fault);
  announce(fault, false);
  agenda_.at(fault.end, [this, fault, announce] {
    emulator_.end_fault(fault);
    machines_[fault.target].end_fault(fault);
    announce(fault, true);
  });
  const std::scoped_lock lock(checker_mutex_);
  checker_.fault(fault);
}

void Rig::give_order(const Fault& control, bool begins) {
  std::vector<std::string> words;
  if (control.kind == FaultKind::kPin) {
    words = {begins ? "pin" : "unpin", control.node};
    if (begins) words.push_back(control.peer);
  } else if (control.kind == FaultKind::kBan) {
    words = {begins ? "ban" : "unban", control.node};
  } else if (control.kind == FaultKind::kLatency) {
    words = {"latency", begins ? fmt::format("{}ms", to_ms(control.latency)) : "default"};
  } else if (control.kind == FaultKind::kOffAir) {
    words = {begins ? "off-air" : "on-air"};
  } else {
    words = {"revoke", folder_.path() / (control.node + ".revocation")};
    save_revocation(words.back(), world_.order(control, begins, clock_.date_at_zero));
  }
  Command command = node_command(folder_.path(), control.via);
  command.words[1] = words.front();
  command.words.insert(command.words.end(), words.begin() + 1, words.end());
  commands_.emplace_back(command);
}

void Rig::note_line(NodeIndex node, std::string_view line) {
  const TrueTime now = clock_.now();
  note(now, world_.nodes()[node].name, line);
  last_lines_[node] = line;
  if (const std::optional<LogLine> parsed = LogLine::parse(line)) {
    const std::scoped_lock lock(checker_mutex_);
    checker_.logged(node, now, *parsed);
  }
}

void Rig::note(TrueTime when, std::string_view who, std::string_view what) {
  if (log_.is_open()) fmt::print(log_, "{:.4f} {} {}\n", second_of(when), who, what);
}

void Rig::look_for_crashes() {
  for (Feeder& feeder : feeders_) feeder.check_encoder();
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    const std::optional<int> code = machines_[node].take_crash();
    if (!code) continue;
    machines_[node].log().drain();
    const std::string& name = world_.nodes()[node].name;
    const std::string detail = fmt::format("exit code {}, after: {}", *code, last_lines_[node]);
    if (clock_.now() < kFeedStart + 1s)
      throw std::runtime_error(fmt::format("{} did not start: {}", name, detail));
    crashes_.push_back(
        {.kind = "crashed", .node = name, .count = 1, .when = clock_.now(), .detail = detail});
  }
}

void Rig::sample_usage() {
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    const ProcessUsage usage = machines_[node].sample();
    if (!usage_log_.is_open()) continue;
    fmt::print(usage_log_, "{:.0f},{},{:.3f},{},{}\n", second_of(clock_.now()),
               world_.nodes()[node].name, to_seconds(usage.cpu), usage.resident_bytes,
               usage.open_files);
  }
  log_.flush();
}

Report Rig::conclude(TrueTime ended) {
  look_for_crashes();
  if (audience_) audience_->stop();
  feeders_.clear();
  for (Machine& machine : machines_) machine.power_off();
  for (Machine& machine : machines_) machine.log().drain();
  taps_->finish();
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    checker_.used(node, machines_[node].usage());
    checker_.carried(node, emulator_.counters(node));
  }
  for (const auto& [fault_id, bytes] : emulator_.downloaded()) checker_.downloaded(fault_id, bytes);
  Report report = checker_.report(ended);
  std::ranges::copy(crashes_, std::back_inserter(report.breaches));
  judge_audience(report);
  add_lab_figures(report);
  return report;
}

void Rig::add_lab_figures(Report& report) {
  add_stalls(stall_meter_.stalls(), report);
  const Lateness lateness = emulator_.lateness();
  const auto packets = static_cast<double>(std::max<std::uint64_t>(lateness.packets, 1));
  report.extras["emulator_mean_late_ms"] = to_ms(lateness.total) / packets;
  report.extras["emulator_worst_late_ms"] = to_ms(lateness.worst);
  report.extras["emulator_percent_1ms_late"] =
      100 * static_cast<double>(lateness.over_1ms) / packets;
  report.extras["lab_packets_overflowed"] =
      static_cast<double>(emulator_.overflows() + taps_->overflows());
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  report.extras["lab_cores"] =
      to_seconds(from_timespec(cpu)) / to_seconds(clock_.now() - kNodesStart);
}

}  // namespace lockstep::lab
