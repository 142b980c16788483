#pragma once

// An edge without a process or outputs: the real protocol core, with a key and an address of its
// own.
//
// A wake-up with a cold cache costs an edge more than its work. So a stand-in lives through the
// last few milliseconds in one go, in virtual time. What it sends meanwhile leaves a fixed time
// later, which the relay sees as the path's round trip.

#include <queue>

#include "bench/cost/card.h"
#include "lab/real/rig.h"
#include "lab/virtual/virtual_host.h"

namespace lockstep::lab {

class StandIn final : VirtualMachine {
 public:
  static constexpr Duration kTurnEvery = 24ms;
  static constexpr Duration kRoundTrip = kTurnEvery + 6ms;

  struct Plan {
    /// It loses packets both ways by itself, and reaches nobody but these.
    std::vector<Placement> relays;
    double loss = 0;
  };
  struct Letter {
    LocalTime due;
    size_t child = 0;
    Address to;
    Bytes bytes;

    bool operator<(const Letter& other) const { return due > other.due; }
  };
  /// What one thread's stand-ins have yet to send, the earliest first.
  using Post = std::priority_queue<Letter>;
  struct Played {
    FrameNumber number = 0;
    LocalTime at;
  };

  /// `world`, `plan` and `post` must outlive it. It is `child` on its card, and `number` of all.
  StandIn(const World& world, const TrueClock& clock, const Plan& plan, Post& post, size_t child,
          size_t number);

  void receive(LocalTime arrived, const Card::Run& run);
  /// Lives up to the present.
  void take_turn();

  [[nodiscard]] const std::vector<Played>& played() const { return played_; }
  /// In measured time, with IP headers, and before its own losses.
  [[nodiscard]] std::uint64_t bytes_received() const { return bytes_received_; }

 private:
  struct Arrival {
    LocalTime at;
    Address from;
    size_t segment_bytes = 0;
    Bytes bytes;
  };

  [[nodiscard]] LocalTime now() const override { return now_; }
  [[nodiscard]] UtcTime date() const override { return clock_.date(clock_.at(now_)); }
  void play(const std::string& /*feed*/, const FramePtr& frame) override {
    played_.push_back({frame->number, now_});
  }
  void report(Event /*event*/) override {}
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override;
  void post_draft();
  void deliver(Arrival& arrival);

  const World& world_;
  TrueClock clock_;
  const Plan& plan_;
  Post& post_;
  size_t child_;
  std::deque<Arrival> inbox_;
  Random random_;
  LocalTime now_ = local_now();
  LocalTime wake_ = kLongAgo;
  /// The caller of add_datagram() is filling it. Lost ones have no address.
  Letter draft_;
  std::uint64_t bytes_received_ = 0;
  std::vector<Played> played_;
  VirtualHost::Disk disk_;
  std::optional<VirtualHost> host_;
};

}  // namespace lockstep::lab
