#pragma once

// A `download` fault: one TCP flow whose segments and answers cross the same queues and path as
// Lockstep's packets. It belongs to other computers at the two sites, so it outlives a killed node.
//
// Each half acts on one node's port, and they meet only in two pipes. So each may run on the
// thread of its own node. A server outside the scenario has no port, and runs with the node.

#include <deque>
#include <mutex>

#include "lab/world/cubic.h"
#include "lab/world/port.h"

namespace lockstep::lab {

class Download {
 public:
  enum class Half : std::uint8_t { kSender, kReceiver };

  explicit Download(const Fault& fault);

  [[nodiscard]] NodeIndex node_of(Half half) const;
  /// When `half` next has work to do.
  [[nodiscard]] TrueTime next_time(Half half);
  /// Does one piece of that work. `now` is next_time(), or later.
  void step(Half half, TrueTime now, Port& port);

  [[nodiscard]] std::uint32_t fault_id() const { return fault_id_; }
  [[nodiscard]] TrueTime end() const { return end_; }
  /// Of payload, that reached the receiver in measured time.
  [[nodiscard]] std::uint64_t measured_bytes() const { return measured_bytes_; }

 private:
  /// Segments or their answers, in order of arrival.
  class Pipe {
   public:
    void push(TrueTime arrival, const Cubic::Ack& segment);
    TrueTime next_arrival();
    Cubic::Ack pop();

   private:
    std::mutex mutex_;
    std::deque<std::pair<TrueTime, Cubic::Ack>> segments_;
  };

  // When a packet that `half` sends reaches the other's line; and when one has passed its own.
  std::optional<TrueTime> send(Half half, TrueTime now, Port& port, size_t ip_bytes) const;
  std::optional<TrueTime> receive(Half half, TrueTime now, Port& port, size_t ip_bytes) const;
  [[nodiscard]] const std::optional<NodeLine>& place_of(Half half) const {
    return half == Half::kSender ? from_ : to_;
  }
  void step_sender(TrueTime now, Port& port);
  void step_receiver(TrueTime now, Port& port);

  std::uint32_t fault_id_;
  NodeIndex node_;
  /// Nothing for a server, which is `one_way_` away over a clean path.
  std::optional<NodeLine> from_;
  std::optional<NodeLine> to_;
  Duration one_way_;
  TrueTime end_;

  // In the order that a segment and its answer pass through them.
  Pipe to_receiver_;
  Pipe in_receivers_queue_;
  Pipe to_sender_;
  Pipe in_senders_queue_;

  Cubic cubic_;
  TrueTime next_send_;
  std::uint64_t arrived_ = 0;
  std::uint64_t measured_bytes_ = 0;
};

}  // namespace lockstep::lab
