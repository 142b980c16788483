#include "lab/real/rig.h"

#include <fmt/format.h>
#include <fmt/ostream.h>
#include <sys/resource.h>

#include "app/config/applied_plan.h"
#include "app/console/log_client.h"
#include "app/keys/key_file.h"
#include "lab/real/lab_lag.h"
#include "lab/world/new_plan.h"
#include "lab/world/switch_order.h"
#include "os/net/socket_address.h"

namespace lockstep::lab {
namespace {

constexpr std::uint64_t kMostViewers = 10'000;
/// A run longer than this reports as it goes.
constexpr Duration kShortRun = 5min;

/// For opening sockets and writing the nodes' files, each key of which is synced to the disk.
Duration setting_up_time(const World& world) { return 100ms + (world.size() * 15ms); }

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
      last_lines_(world.size()),
      checker_(world) {
  for (size_t feed = 0; feed < world.feeds(); ++feed) feed_worlds_.push_back(world.of_feed(feed));
  if (!options_.keep.empty()) {
    log_.open(folder_.path() / "run.log");
    usage_log_.open(folder_.path() / "usage.csv");
    usage_log_ << "second,node,cpu_seconds,resident_bytes,open_files\n";
  }
  place_nodes();
  start_taps();
  start_channel_taps();
  agenda_.watch(stall_meter_.pipe());
  for (Machine& machine : machines_) agenda_.at(kNodesStart, [&machine] { machine.boot(); });
  agenda_.at(kFeedStart - 100ms, [this] { start_feeders(); });
  plan_audience();
  for (const Fault& fault : world.faults()) plan_fault(fault);
  agenda_.every(1s, kFeedStart, [this] {
    look_for_crashes();
    sample_usage();
  });
  if (!options_.on_interim_report || world.scenario().length <= kShortRun) return;
  agenda_.every(1min, kMeasuredStart + 1min, [this] {
    tell_of_usage();
    checker_.tell([this, now = clock_.now()](const Checker& checker) {
      options_.on_interim_report(checker.report(now));
    });
  });
}

Report Rig::run() {
  const bool whole = agenda_.run_until(world_.run_end());
  return conclude(whole ? kEndOfTime : clock_.now());
}

EdgeProgress Rig::progress(NodeIndex edge) {
  return checker_.ask([edge](const Checker& checker) { return checker.progress(edge); });
}

void Rig::place_nodes() {
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    if (world_.nodes()[node].attachment != Attachment::kOneAddress) {
      throw std::runtime_error("`run` gives each line one public address; `sim` can give it two");
    }
    places_.push_back({.node = node,
                       .listen = emulator_.private_address(node),
                       .known_as = emulator_.public_address(node),
                       .feed = loopback_.next_host()});
    std::generate_n(back_inserter(places_.back().extra_feeds), world_.feeds() - 1,
                    [this] { return loopback_.next_host(); });
    if (world_.has_channel(node)) places_.back().channel = loopback_.next_host();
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
  const NodeSpec& spec = world_.nodes()[place.node];
  const auto url_of = [&](size_t feed) {
    return (spec.twin ? "rtp://" : "udp://") + place.address_for(feed).to_string();
  };
  const auto places_of = [this](NodeIndex node) {
    std::vector<std::string> texts;
    for (Line line = 0; line < world_.nodes()[node].lines; ++line) {
      texts.push_back(emulator_.public_address(node, line).to_string());
    }
    return texts;
  };
  NodeFile file = describe_node(world_, place.node, url_of, places_of);
  file.listen = spec.lines == 1 ? place.listen.to_string() : fmt::format(":{}", place.listen.port);
  for (Line line = 0; line < spec.lines && spec.lines > 1; ++line) {
    const std::string inside = emulator_.private_address(place.node, line).to_string();
    file.lines.emplace_back(HostPort::parse(inside)->host,
                            spec.behind_nat ? "" : places_of(place.node)[line]);
  }
  if (place.channel) file.channel = "udp://" + place.channel->to_string();
  // The usual port would do for only one node of this machine.
  file.status.listen = place.feed;
  if (world_.nodes()[place.node].viewers > 0) file.viewers_listen = place.listen;
  if (spec.role == Role::kSource) {
    file.rights = options_.rights ? options_.rights(clock_.date_at_zero)
                                  : world_.rights(world_.authority(), clock_.date_at_zero);
  }
  if (options_.adjust_file) options_.adjust_file(places_, place.node, file);
  files_[place.node] = file;
  write_node(folder_.path(), file_at(place.node, kNodesStart),
             world_.credentials(place.node, clock_.date_at_zero));
  for (const std::string& name : {file.name + ".key", file.name + ".rights"}) {
    if (!options_.keys.empty() && remove(folder_.path() / name))
      copy_file(options_.keys / name, folder_.path() / name);
  }
  Command command = node_command(folder_.path(), file.name);
  if (!options_.program.empty()) command.words[0] = options_.program;
  if (options_.adjust_command) options_.adjust_command(place.node, command);
  return command;
}

void Rig::start_taps() {
  std::vector<Address> outputs;
  std::vector<std::pair<NodeIndex, size_t>> owners;
  std::vector<Taps::Pair> pairs;
  for (const World& part : feed_worlds_) {
    const size_t first_tap = outputs.size();
    for (NodeIndex edge = part.first_edge(); edge < part.size(); ++edge) {
      const NodeSpec& spec = part.nodes()[edge];
      if (spec.twin && *spec.twin < edge) {
        pairs.emplace_back(first_tap + *spec.twin - part.first_edge(), outputs.size());
      }
      outputs.push_back(places_[spec.origin].address_for(part.feed()));
      owners.emplace_back(spec.origin, part.feed());
    }
  }
  const auto pass_on_to = [this, owners](auto method) {
    return [this, owners, method](size_t tap, const Sighting& frame) {
      checker_.tell([method, owner = owners[tap], frame](Checker& checker) {
        (checker.*method)(owner.first, frame, owner.second);
      });
    };
  };
  Taps::Listener listener{.on_frame = pass_on_to(&Checker::frame_output),
                          .on_merged_frame = pass_on_to(&Checker::frame_merged)};
  listener.on_difference = [this, owners](size_t tap, TrueTime when, std::uint16_t number) {
    const auto [edge, feed] = owners[tap];
    tell_of_breach(edge, "legs_differ", when,
                   fmt::format("its twin sent other bytes as datagram {} of {}", number,
                               world_.feed_name(feed)));
  };
  if (options_.on_output) {
    listener.on_bytes = [this, owners](size_t tap, ByteView bytes) {
      if (owners[tap].second == 0) options_.on_output(owners[tap].first, bytes);
    };
  }
  taps_.emplace(outputs, clock_, listener, pairs);
}

void Rig::start_channel_taps() {
  std::vector<Address> outputs;
  std::vector<NodeIndex> edges;
  for (const Placement& place : places_) {
    if (!place.channel) continue;
    outputs.push_back(*place.channel);
    edges.push_back(place.node);
  }
  const auto pass_on = [this, edges](size_t tap, const Sighting& frame) {
    checker_.tell(
        [edge = edges[tap], frame](Checker& checker) { checker.channel_output(edge, {frame}); });
  };
  if (!edges.empty()) channel_taps_.emplace(outputs, clock_, Taps::Listener{.on_frame = pass_on});
}

void Rig::tell_of_breach(NodeIndex node, std::string kind, TrueTime when, std::string detail) {
  const Breach breach{std::move(kind), world_.nodes()[node].name, 1, when, std::move(detail)};
  checker_.tell([node, breach](Checker& checker) { checker.breach(node, breach); });
}

void Rig::start_feeders() {
  for (size_t feed = 0; feed < world_.feeds(); ++feed) {
    for (std::uint32_t encoder = 0; encoder < world_.encoders(); ++encoder) {
      start_feeder(feed, encoder);
    }
  }
}

void Rig::start_feeder(size_t feed, std::uint32_t encoder) {
  const World& part = feed_worlds_[feed];
  Feeder::Plan plan{.encoder = encoder,
                    .command = options_.video ? test_picture_encoder(part.scenario().feed)
                                              : options_.encoder_command};
  if (options_.encoder_of) plan.command = options_.encoder_of(feed);
  for (NodeIndex source = 0; world_.nodes()[source].role == Role::kSource; ++source) {
    if (world_.nodes()[source].encoder == encoder) {
      plan.inputs[source] = places_[source].address_for(feed);
    }
  }
  plan.on_frame = [this, feed, encoder](const Sighting& frame, Duration slack) {
    checker_.tell([=, this](Checker& checker) {
      checker.frame_sent(frame, slack, encoder, feed);
      if (frame.first_byte >= kMeasuredStart) encoder_lag_ = std::max(encoder_lag_, slack);
      if (feed == 0 && !frames_sent_.empty()) frames_sent_[encoder].push_back(frame);
    });
  };
  feeders_.emplace_back(part, clock_, std::move(plan));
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
  // The feeders keep the time of their own faults, and a switch names its time.
  const bool of_input = fault.kind == FaultKind::kStopEncoder || fault.kind == FaultKind::kCutInput;
  if (!of_input && fault.kind != FaultKind::kSwitch) fault.begin = clock_.now();
  emulator_.begin_fault(fault);
  machines_[fault.target].begin_fault(fault);
  announce(fault, false);
  agenda_.at(fault.end, [this, fault, announce] {
    emulator_.end_fault(fault);
    machines_[fault.target].end_fault(fault);
    announce(fault, true);
  });
  checker_.tell([fault](Checker& checker) { checker.fault(fault); });
}

NodeFile Rig::file_at(NodeIndex node, TrueTime time) const {
  NodeFile file = files_.at(node);
  std::erase_if(file.feeds, [&](const auto& feed) {
    return !world_.is_planned(world_.feed_named(feed.first), time);
  });
  return file;
}

void Rig::apply(const Fault& plan) const {
  const auto part_of = [&](NodeIndex node, const Credentials& key) {
    return encode(
        HostPart{settings_in(toml_of(file_at(node, plan.begin))), key.certificate, key.feeds});
  };
  LocalDesk desk(read_config(folder_.path() / (plan.via + ".toml")).state_dir);
  LogClient client(desk, checker_for(world_.authority()));
  client.decide(world_.authority(), [&] {
    if (plan.kind == FaultKind::kSwitch) {
      return change_of_switch(client.log().facts(), switch_order(world_, plan, clock_.date_at_zero),
                              clock_.date(plan.begin));
    }
    return new_plan(world_, plan, client.log().facts(), clock_.date_at_zero, part_of);
  });
}

void Rig::give_order(const Fault& control, bool begins) {
  if (control.kind == FaultKind::kPlan || control.kind == FaultKind::kSwitch)
    return plans_.push_back(std::async(std::launch::async, &Rig::apply, this, control));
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
  if (options_.on_log) options_.on_log(node, line);
  if (const std::optional<LogLine> parsed = LogLine::parse(line)) {
    checker_.tell([=](Checker& checker) { checker.logged(node, now, *parsed); });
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
    tell_of_breach(node, "crashed", clock_.now(), detail);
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
  usage_log_.flush();
}

void Rig::tell_of_usage() {
  for (NodeIndex node = 0; node < world_.size(); ++node) {
    checker_.tell([node, usage = machines_[node].usage(),
                   counters = emulator_.counters(node)](Checker& checker) {
      checker.used(node, usage);
      checker.carried(node, counters);
    });
  }
  checker_.tell([downloads = emulator_.downloaded()](Checker& checker) {
    for (const auto& [fault_id, bytes] : downloads) checker.downloaded(fault_id, bytes);
  });
}

Report Rig::conclude(TrueTime ended) {
  look_for_crashes();
  if (audience_) audience_->stop();
  // A process can take seconds to end, and an edge that outlived its source would log gaps.
  for (const Machine& machine : machines_) machine.halt();
  feeders_.clear();
  for (Machine& machine : machines_) machine.power_off();
  for (Machine& machine : machines_) machine.log().drain();
  taps_->finish();
  if (channel_taps_) channel_taps_->finish();
  tell_of_usage();
  Report report = checker_.ask([ended](const Checker& checker) { return checker.report(ended); });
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
  const LabLag lag{lateness, emulator_.overflows() + taps_->overflows(), encoder_lag_,
                   agenda_.longest_turn()};
  report.lab_fell_behind = lag.failings();
  report.extras["lab_packets_overflowed"] = static_cast<double>(lag.overflowed);
  rusage own{};
  getrusage(RUSAGE_SELF, &own);
  report.extras["lab_peak_memory_mb"] = static_cast<double>(own.ru_maxrss) / 1000;
  timespec cpu{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu);
  report.extras["lab_cores"] =
      to_seconds(from_timespec(cpu)) / to_seconds(clock_.now() - kNodesStart);
}

}  // namespace lockstep::lab
