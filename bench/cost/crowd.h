#pragma once

// Stand-ins for more edges than one machine can run as processes. Each is the real protocol core
// with a key and a socket of its own, but they share threads and have no outputs.
//
// They reach the relay over bare loopback, since the emulator cannot carry so many packets, and
// lose packets both ways by themselves. They reach nobody else. They come all at once, after the
// real edges, which are therefore among those that a full relay must keep.

#include <deque>
#include <thread>

#include "lab/real/rig.h"

namespace lockstep::lab {

class StandIn;

class Crowd {
 public:
  struct Plan {
    size_t size = 0;
    double loss = 0;
    Placement relay;
  };

  Crowd(const World& world, const TrueClock& clock, const Plan& plan);
  ~Crowd();

  /// Stops them, and returns how many frames each lacked when they were due. A frame that it had,
  /// and woke too late for, says nothing of the relay and does not count.
  std::vector<std::uint64_t> finish();

 private:
  const World& world_;
  std::vector<std::unique_ptr<StandIn>> stand_ins_;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::lab
