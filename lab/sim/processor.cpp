#include "lab/sim/processor.h"

#include <algorithm>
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
    threads_ = spec.role == Role::kEdge ? region.edge_threads : world.scenario().source.threads;
    packet_time_ = from_seconds(slowness_ * kPacket);
  }
}

void SimulatedProcessor::add_job(double seconds) {
  const Duration job = from_seconds(slowness_ * seconds);
  jobs_ += job;
  longest_job_ = std::max(longest_job_, job);
}

void SimulatedProcessor::hear() {
  working_ += kWorkOfHearing * packet_time_;
  if (frames_unpaid_ == 0) return;
  --frames_unpaid_;
  add_job(kFrameAtEdge);
}

void SimulatedProcessor::send(const Address& to) {
  working_ += (std::exchange(last_to_, to) == to ? 1 : kWorkOfARun) * packet_time_;
}

void SimulatedProcessor::take_in_frame(size_t bytes) {
  add_job(kFrameAtSource + (kByteAtSource * static_cast<double>(bytes)));
}

void SimulatedProcessor::write_frame(size_t bytes) {
  ++frames_unpaid_;
  writing_ += from_seconds(slowness_ * kByteWritten * static_cast<double>(bytes));
}

Duration SimulatedProcessor::end_turn() {
  const Duration jobs =
      std::max(std::exchange(jobs_, {}) / threads_, std::exchange(longest_job_, {}));
  return jobs + std::exchange(working_, {}) + std::exchange(writing_, {});
}

}  // namespace lockstep::lab
