#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/real/true_clock.h"
#include "lab/world/port.h"
#include "os/net/udp_sender.h"

namespace lockstep::lab {

/// A packet on its way across the emulated network.
struct Parcel {
  TrueTime due{};
  /// Keeps the order of packets that are due together.
  std::uint64_t serial = 0;
  NodeIndex from = 0;
  NodeIndex to = 0;
  Faces faces;
  /// The sender's public face.
  const UdpSocket* via = nullptr;
  Address source;
  Address destination;
  bool admitted = false;
  MutableBytes bytes;
  /// Holds those, and the bytes of the packets read with it.
  std::shared_ptr<const void> slab;
};

/// How late the emulator delivered packets in measured time.
struct Lateness {
  std::uint64_t packets = 0;
  std::uint64_t over_1ms = 0;
  Duration total{};
  Duration worst{};

  void add(const Lateness& other);
};

/// A thread that sends each parcel when it is due.
class Courier {
 public:
  /// Asked as a parcel reaches its node's link: when it gets through, or nothing if it is lost.
  using Admit = std::function<std::optional<TrueTime>(const Parcel&)>;

  /// It wakes once in a `tick` at most, as waking for every packet would cost more than sending it.
  Courier(const TrueClock& clock, Duration tick, Admit admit);

  /// Empties `parcels`.
  void take(std::vector<Parcel>& parcels);
  [[nodiscard]] Lateness lateness();

 private:
  [[nodiscard]] TrueTime end_of_tick(TrueTime time) const;
  void work(const std::stop_token& stop);
  void await_parcels(const std::stop_token& stop);
  void hold(Parcel&& parcel);
  void pick_due(TrueTime now);
  void send_due();

  TrueClock clock_;
  Duration tick_;
  Admit admit_;

  std::mutex mutex_;
  std::condition_variable_any woken_;
  std::vector<Parcel> inbox_;
  TrueTime waking_at_ = kEndOfTime;
  Lateness lateness_;

  // The thread's own.
  /// By the end of the tick in which they are due.
  std::map<TrueTime, std::vector<Parcel>> held_;
  std::vector<Parcel> due_;
  /// By port: one socket can send from any loopback host.
  std::map<std::uint16_t, UdpSender> senders_;
  std::jthread thread_;
};

}  // namespace lockstep::lab
