#pragma once

#include "core/feed/messages.h"
#include "core/feed/stream.h"

namespace lockstep {

struct SendCounters {
  std::uint64_t symbols = 0;
  /// Further copies, and parity.
  std::uint64_t repairs = 0;
};

/// What all of a node's children share in one turn of sending.
struct SendTurn {
  FeedLinks& links;
  SendCounters& counters;
  LocalTime now;
  FeedTime feed_now;
  /// The uplink divided among the children.
  double even_share_bps = 1e12;
};

/// The part of a parity message after its link number. Every member is in the stream.
void append_parity(Bytes& message, const Stream& stream, std::span<const Seq> members,
                   std::uint8_t row);

/// Numbers and sends one child's packets, within an allowance of bytes.
class Outlet {
 public:
  Outlet(const SendTurn& turn, NodeId child, LinkNumber& last_number, double allowance)
      : turn_(turn), child_(child), last_number_(last_number), allowance_(allowance) {}

  [[nodiscard]] const SendTurn& turn() const { return turn_; }
  [[nodiscard]] bool has_room() const { return spent_ < allowance_; }
  [[nodiscard]] double spent() const { return spent_; }
  [[nodiscard]] LinkNumber last_number() const { return last_number_; }
  /// Charges for a symbol that send_symbol() will send.
  void reserve(size_t symbol_bytes) {
    spent_ += static_cast<double>(wire_bytes(kDataHeadBytes + symbol_bytes));
  }

  LinkNumber send_symbol(const Stream& stream, Seq seq);
  /// Every member is in the stream.
  void send_parity(const Stream& stream, std::span<const Seq> members);
  void send_pulse();

 private:
  Bytes& start_message(FeedMessage type);

  const SendTurn& turn_;
  NodeId child_;
  LinkNumber& last_number_;
  double allowance_;
  double spent_ = 0;
};

}  // namespace lockstep
