#include "lab/sim/processor.h"

#include <utility>

namespace lockstep::lab {
namespace {

// What real processors take, in packets of the feed: to hear a message, and to begin a run of
// packets to one peer.
constexpr int kWorkOfHearing = 4;
constexpr int kWorkOfARun = 8;

// In seconds of a Zen 5 core. journal/many-feeds-in-the-lab.md derives them from real runs.
constexpr double kPacket = 0.45e-6;
constexpr double kFrameAtSource = 235e-6;
constexpr double kByteAtSource = 4.2e-9;
constexpr double kFrameAtEdge = 220e-6;
/// To a UDP output with offload.
constexpr double kByteWritten = 0.5e-9;

}  // namespace

SimulatedProcessor::SimulatedProcessor(const World& world, NodeIndex node) {
  const NodeSpec& spec = world.nodes()[node];
  const RegionSpec& region = world.scenario().regions[spec.region];
  if (spec.role == Role::kRelay) {
    if (const auto mbps = region.relay_core_mbps)
      packet_time_ = from_seconds(8 * kDefaultPacketBytes / (*mbps * 1e6));
  } else if (const auto speed = spec.role == Role::kEdge ? region.edge_core_speed
                                                         : world.scenario().source.core_speed) {
    slowness_ = 1 / *speed;
    packet_time_ = from_seconds(slowness_ * kPacket);
  }
}

void SimulatedProcessor::hear() {
  working_ += kWorkOfHearing * packet_time_;
  if (frames_unpaid_ == 0) return;
  --frames_unpaid_;
  working_ += from_seconds(slowness_ * kFrameAtEdge);
}

void SimulatedProcessor::send(const Address& to) {
  working_ += (std::exchange(last_to_, to) == to ? 1 : kWorkOfARun) * packet_time_;
}

void SimulatedProcessor::take_in_frame(size_t bytes) {
  working_ +=
      from_seconds(slowness_ * (kFrameAtSource + (kByteAtSource * static_cast<double>(bytes))));
}

void SimulatedProcessor::write_frame(size_t bytes) {
  ++frames_unpaid_;
  writing_ += from_seconds(slowness_ * kByteWritten * static_cast<double>(bytes));
}

Duration SimulatedProcessor::end_turn() {
  return std::exchange(working_, {}) + std::exchange(writing_, {});
}

}  // namespace lockstep::lab
