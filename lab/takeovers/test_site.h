#pragma once

// Whole nodes on a network without loss, so that a race can be run at every instant.

#include <numeric>

#include "core/ts/test_stream.h"
#include "lab/check/log_line.h"
#include "lab/virtual/test_node.h"

namespace lockstep::test::races {

inline constexpr Duration kFrameTime = 20ms;
/// The frame at which a test's trouble begins, when all have long been playing.
inline constexpr int kTrouble = 400;
inline constexpr int kFrames = kTrouble + 150;

/// When the encoder's frame reaches a source, from the start; nothing if it is lost.
using Arrivals = std::function<std::optional<Duration>(int frame)>;

inline std::optional<Duration> on_time(int frame) { return frame * kFrameTime; }

/// Frames from `first` on are held up for `span`, and then come at once.
inline Arrivals stuttering(int first, Duration span) {
  return [=](int frame) {
    return std::max(frame * kFrameTime, frame < first ? 0ms : (first * kFrameTime) + span);
  };
}

inline Arrivals losing(const std::function<bool(int)>& is_lost) {
  return [=](int frame) { return is_lost(frame) ? std::nullopt : on_time(frame); };
}

inline std::vector<Bytes> encode_frames(std::uint64_t seed, std::chrono::seconds first_stamp = 10s,
                                        int frames = kFrames, int keyframe_every = 30) {
  return ts::TestStream({.first_dts = first_stamp.count() * ts::kTicksPerSecond,
                         .frame_ticks = ts::kTicksPerSecond / 50,
                         .picture_bytes = 1500,
                         .keyframe_bytes = 4000,
                         .keyframe_every = keyframe_every,
                         .seed = seed})
      .frames(frames);
}

inline bool is_large(const Datagram& datagram) { return datagram.bytes.size() > 900; }

class Machine final : public TestNode {
 public:
  Machine(TestNetwork& test_network, const std::string& name, Role role,
          std::optional<Address> own_address = {})
      : TestNode(test_network, own_address ? *own_address : test_network.new_address(),
                 {.settings = {.region = "here"},
                  .credentials = test_credentials(name, role),
                  .seed = seed_of(own_address ? name + " again" : name),
                  .feeds = {{.standby = name == "standby", .is_delay_stated = true}}}) {}

  void join(std::vector<Address> addresses) { node.set_join(std::move(addresses)); }
  [[nodiscard]] size_t count(std::string_view name) const {
    return std::ranges::count(events, name, &Event::name);
  }

  std::vector<Bytes> input;
  Arrivals arrivals = on_time;
  /// As RTP and SRT do.
  bool is_told_of_loss = false;
  /// The frame before which the transport reports a new sender, as RTP does after a silence.
  std::optional<int> new_sender_at;
  std::vector<FramePtr> played;

 private:
  LocalTime read_input(LocalTime now) override {
    for (; next_frame_ < std::ssize(input); ++next_frame_) {
      const std::optional<Duration> after = arrivals(next_frame_);
      if (!after && is_told_of_loss) node.feed()->input().handle_loss(now);
      if (!after) continue;
      if (started + *after > now) return started + *after;
      if (next_frame_ == new_sender_at) node.feed()->input().handle_restart(now, {});
      node.feed()->input().handle_bytes(now, started + *after, input[next_frame_]);
    }
    return kNever;
  }

  void play(const std::string& /*feed*/, const FramePtr& frame) override {
    played.push_back(frame);
  }

  int next_frame_ = 0;
};

struct Site {
  Site() {
    source.input = standby.input = encode_frames(1);
    for (Machine* machine : {&source, &standby, &relay, &edge}) {
      std::vector<Address> servers{source.address, standby.address, relay.address};
      std::erase(servers, machine->address);
      machine->join(std::move(servers));
    }
    network.one_way = 2ms;
    network.tamper = [this](Datagram& datagram) {
      const auto joins = [&](const Machine& one) {
        return datagram.from == one.address || datagram.to == one.address;
      };
      if (joins(source)) datagram.delay = source_distance;
      if (drops && drops(datagram)) return false;
      return std::ranges::none_of(
          cuts, [&](const auto& cut) { return joins(*cut.first) && joins(*cut.second); });
    };
  }

  void run_until(int frame, Duration after = {}) {
    network.run_for(started_at + frame * kFrameTime + after - network.now);
  }
  void isolate(const Machine& machine) { cuts.emplace_back(&machine, &machine); }

  /// Runs to the end, and returns the places in the source's input of what the edge played from
  /// just before the trouble on.
  std::vector<int> finish() {
    run_until(kFrames, 1500ms);
    std::vector<int> places;
    for (const FramePtr& frame : edge.played) {
      const auto place = std::ranges::find(source.input, frame->bytes) - source.input.begin();
      if (place >= kFirstJudged && place < kEndJudged) places.push_back(static_cast<int>(place));
    }
    return places;
  }
  static std::vector<int> every_frame() {
    std::vector<int> places(kEndJudged - kFirstJudged);
    std::iota(places.begin(), places.end(), kFirstJudged);
    return places;
  }

  static constexpr int kFirstJudged = kTrouble - 50;
  static constexpr int kEndJudged = kFrames - 10;

  TestNetwork network;
  LocalTime started_at = network.now;
  Machine source{network, "source", Role::kSource};
  Machine standby{network, "standby", Role::kSource};
  Machine relay{network, "relay", Role::kRelay};
  Machine edge{network, "edge", Role::kEdge};
  Duration source_distance = 2ms;
  std::function<bool(const Datagram&)> drops;
  std::vector<std::pair<const Machine*, const Machine*>> cuts;
};

/// Stands for `before` after a restart that kept its disk.
inline std::unique_ptr<Machine> restart(std::unique_ptr<Machine> before, const std::string& name) {
  TestNetwork& network = before->network;
  const Role role = before->status().role;
  const Address address = before->address;
  const Bytes memory = before->node.take_unsaved_memory().value();
  before.reset();
  auto after = std::make_unique<Machine>(network, name, role, address);
  after->node.restore_memory(memory);
  return after;
}

/// The frames in the gaps that it has logged since it first played.
inline int logged_gaps(const Machine& edge) {
  int frames = 0;
  for (const Event& event : edge.events) {
    const lab::LogLine line = lab::LogLine::from(event);
    if (line.event == "gap" && event.severity != Severity::kInfo)
      frames += static_cast<int>(line.last - line.first + 1);
  }
  return frames;
}

/// The most that a cold standby's takeover skips, besides the wait for a keyframe and any leap.
inline constexpr Duration kColdWait = 1500ms;

/// The last frame that it played of its first epoch, and the next.
inline std::pair<Frame, Frame> first_change(const Machine& edge) {
  const auto cut = std::ranges::adjacent_find(edge.played, std::not_equal_to{}, &Frame::epoch);
  if (cut == edge.played.end()) throw std::runtime_error("the edge kept to one epoch");
  return {*cut[0], *cut[1]};
}

inline size_t spares_played(const Machine& edge) {
  return std::ranges::count(edge.played, true, &Frame::is_spare);
}

}  // namespace lockstep::test::races
