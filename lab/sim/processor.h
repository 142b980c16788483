#pragma once

#include "lab/world/world.h"

namespace lockstep::lab {

/// The time that a simulated host takes over a turn. Unless the scenario gives the host a
/// processor, that is none. Its own thread hears, sends and writes. The work on each frame is a
/// job, which its threads share evenly and at no cost.
class SimulatedProcessor {
 public:
  SimulatedProcessor(const World& world, NodeIndex node);

  [[nodiscard]] bool takes_time() const { return packet_time_ > 0ns; }

  void hear();
  void send(const Address& to);
  /// At a source.
  void take_in_frame(size_t bytes);
  /// At an edge.
  void write_frame(size_t bytes);

  /// How long this turn's writes have taken so far. Each makes the next later.
  [[nodiscard]] Duration writing() const { return writing_; }
  /// Returns how long all its work took.
  Duration end_turn();

 private:
  void add_job(double seconds);

  /// Over the times of the core that was measured.
  double slowness_ = 0;
  /// To send a full packet.
  Duration packet_time_{};
  Address last_to_;
  Duration working_{};
  Duration writing_{};
  std::uint32_t threads_ = 1;
  Duration jobs_{};
  Duration longest_job_{};
  /// An edge checks frames as their packets come, and not as they fall due together. But only a
  /// write shows the simulator a frame, so a later packet pays for each.
  size_t frames_unpaid_ = 0;
};

}  // namespace lockstep::lab
