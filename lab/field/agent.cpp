#include "lab/field/agent.h"

#include <algorithm>

#include "lab/deploy/deploy.h"
#include "lab/field/frame_series.h"
#include "lab/real/agenda.h"
#include "lab/real/feeder.h"
#include "lab/real/machine.h"

namespace lockstep::lab {
namespace {

constexpr Duration kSampleSpan = 2s;
constexpr int kFirstSampleTries = 10;
constexpr Duration kPulseGap = 500ms;
/// Each sample moves the estimate of the clock's drift by one part in so many of what it shows.
constexpr int kDriftSmoothing = 8;

TimeSample first_sample(TimeProbe& probe) {
  for (int tries = 0; tries < kFirstSampleTries; ++tries) {
    if (const auto sample = probe.sample(kSampleSpan)) return *sample;
  }
  throw std::runtime_error("the time reference does not answer; is `field clock` running there?");
}

struct Traffic {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;
};

/// Zeros if no interface is named.
Traffic traffic_of(const std::string& interface) {
  Traffic bytes;
  const std::string counters = "/sys/class/net/" + interface + "/statistics/";
  const bool is_read = std::ifstream(counters + "tx_bytes") >> bytes.sent &&
                       std::ifstream(counters + "rx_bytes") >> bytes.received;
  if (!is_read && !interface.empty()) throw std::runtime_error("no interface named " + interface);
  return bytes;
}

class Agent {
 public:
  Agent(const World& world, NodeIndex node, const AgentOptions& options)
      : world_(world),
        node_(node),
        options_(options),
        probe_(options.reference),
        first_sample_(first_sample(probe_)),
        clock_(clock_from(first_sample_)),
        booted_(std::max(kNodesStart, clock_.now())),
        record_(options.record, {options.node, clock_, booted_}),
        agenda_(clock_),
        machine_(world, node, clock_, options.folder, node_command(options.folder, options.node),
                 [this](std::string_view line) {
                   record_.add(LoggedLine{clock_.now(), std::string(line.substr(0, 4096))});
                 }) {}

  void run() {
    record_.add(first_sample_);
    const std::jthread sampler([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (const auto sample = probe_.sample(kSampleSpan)) follow(*sample);
      }
    });
    attach_feeds();
    plan();
    agenda_.run_until(world_.run_end());
    machine_.power_off();
    machine_.log().drain();
    feeders_.clear();
    taps_.reset();
    pulse();
  }

 private:
  [[nodiscard]] TrueClock clock_from(const TimeSample& sample) const {
    const UtcTime date_at_zero = options_.start + (kMeasuredStart - kNodesStart);
    return {sample.local + (date_at_zero - sample.date), date_at_zero};
  }

  void follow(const TimeSample& sample) {
    record_.add(sample);
    const Duration ahead = clock_.date(clock_.at(sample.local)) - sample.date;
    clock_ahead_ = clock_ahead_.load() + ((ahead - clock_ahead_.load()) / kDriftSmoothing);
  }

  void attach_feeds() {
    const NodeSpec& spec = world_.nodes()[node_];
    std::vector<Address> outputs;
    for (size_t feed = 0; feed < world_.feeds() && spec.role != Role::kRelay; ++feed) {
      if (!world_.may_have(node_, feed)) continue;
      const World& part = feed_worlds_.emplace_back(world_.of_feed(feed));
      FrameRecorder& recorder = recorders_.emplace_back(part, spec.role, record_, booted_);
      if (spec.role == Role::kEdge) {
        outputs.push_back(deployed_address(kDeployedOutput, feed));
        continue;
      }
      feeders_.emplace_back(
          part, clock_,
          Feeder::Plan{.encoder = spec.encoder,
                       .inputs = {{node_, deployed_address(kDeployedInput, feed)}},
                       .on_frame = std::bind_front(&FrameRecorder::add, &recorder),
                       .clock_ahead = &clock_ahead_});
    }
    if (outputs.empty()) return;
    taps_.emplace(outputs, clock_, Taps::Listener{[this](size_t tap, const Sighting& frame) {
                    recorders_[tap].add(frame);
                  }});
  }

  void at_true_time(TrueTime time, const Agenda::Task& task) {
    agenda_.at(time - 2s, [=, this] { agenda_.at(time + clock_ahead_.load(), task); });
  }

  /// Several processors often stall together, and one entry does for them all.
  void note_stall(LocalTime ended, Duration length) {
    const Stall stall{clock_.at(ended), length};
    const bool is_known = stall.ended < last_stall_.ended + Stall::kShortest &&
                          length < last_stall_.length + kIdleTimerPeriod;
    if (length <= Stall::kShortest || is_known) return;
    last_stall_ = stall;
    record_.add(stall);
  }

  void plan() {
    agenda_.watch(machine_.log());
    agenda_.at(booted_, [this] {
      machine_.boot();
      agenda_.watch(stall_meter_.emplace(std::bind_front(&Agent::note_stall, this)).pipe());
    });
    for (const Fault& fault : world_.faults()) {
      if (!is_agents_fault(fault) || fault.target != node_ || fault.begin < booted_) continue;
      at_true_time(fault.begin, [this, &fault] { machine_.begin_fault(fault); });
      at_true_time(fault.end, [this, &fault] { machine_.end_fault(fault); });
    }
    agenda_.at(std::max(booted_, kMeasuredStart),
               [this] { bytes_before_ = traffic_of(options_.interface); });
    agenda_.at(world_.measured_end(), [this] {
      count_traffic();
      bytes_before_.reset();
    });
    agenda_.every(kPulseGap, booted_, [this] { pulse(); });
  }

  void pulse() {
    if (const auto code = machine_.take_crash()) record_.add(Crash{clock_.now(), *code});
    const ProcessUsage process = machine_.sample();
    count_traffic();
    Pulse pulse{clock_.now(), machine_.usage(), stall_meter_ ? stall_meter_->stalls() : Stalls{}};
    pulse.usage.bytes_sent = measured_.sent;
    pulse.bytes_received = measured_.received;
    pulse.resident_kb = process.resident_bytes / 1000;
    for (FrameRecorder& recorder : recorders_) recorder.flush();
    record_.add(pulse);
    record_.flush();
  }

  void count_traffic() {
    if (!bytes_before_) return;
    const Traffic now = traffic_of(options_.interface);
    measured_ = {now.sent - bytes_before_->sent, now.received - bytes_before_->received};
  }

  const World& world_;
  NodeIndex node_;
  AgentOptions options_;
  TimeProbe probe_;
  TimeSample first_sample_;
  TrueClock clock_;
  /// Of the reference. Over a match, two machines' oscillators part by tenths of a second.
  std::atomic<Duration> clock_ahead_{};
  TrueTime booted_;
  RecordWriter record_;
  Agenda agenda_;
  Machine machine_;
  std::optional<StallMeter> stall_meter_;
  Stall last_stall_{kNodesStart};
  /// For each feed that the node publishes or plays.
  std::deque<World> feed_worlds_;
  std::deque<FrameRecorder> recorders_;
  std::deque<Feeder> feeders_;
  std::optional<Taps> taps_;
  /// The interface's count as measured time began, while it lasts.
  std::optional<Traffic> bytes_before_;
  Traffic measured_;
};

}  // namespace

bool is_agents_fault(const Fault& fault) {
  using enum FaultKind;
  constexpr std::array kKinds{kKill,       kPause,       kStall,    kDrain,  kClockStep,
                              kClockDrift, kStopEncoder, kCutInput, kUpgrade};
  return fault.node != kBusiestRelay && std::ranges::count(kKinds, fault.kind) > 0;
}

void run_agent(const World& world, const AgentOptions& options) {
  const std::optional<NodeIndex> node = world.find(options.node);
  if (!node) throw std::runtime_error("the scenario has no node named " + options.node);
  Agent(world, *node, options).run();
}

}  // namespace lockstep::lab
