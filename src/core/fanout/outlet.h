#pragma once

#include <functional>

#include "core/fanout/peak_rate.h"
#include "core/feed/messages.h"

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
  /// How old a new symbol is when it gets to this node.
  Duration age{};
  Peak peak;
  /// For how long the host was kept from sending, by other than its own work.
  Duration stalled{};
};

/// Numbers and sends one child's packets, within an allowance of bytes.
class Outlet {
 public:
  Outlet(const SendTurn& turn, Path path, LinkNumber& last_number, double allowance)
      : turn_(turn), path_(path), last_number_(last_number), allowance_(allowance) {}

  [[nodiscard]] const SendTurn& turn() const { return turn_; }
  [[nodiscard]] FeedTime now() const { return turn_.feed_now; }
  [[nodiscard]] bool has_room() const { return spent_ < allowance_; }
  [[nodiscard]] double spent() const { return spent_; }
  [[nodiscard]] LinkNumber last_number() const { return last_number_; }
  /// Charges for a symbol that send_symbol() will send.
  void reserve(size_t symbol_bytes) {
    spent_ += static_cast<double>(wire_bytes(kDataHeadBytes + symbol_bytes));
  }

  /// It leaves with the next flush().
  LinkNumber send_symbol(const Stream& stream, Seq seq);
  void flush();
  /// Sends short symbols end to end, and tells `sent` which packet each ends in.
  void send_packed(const Stream& stream, std::span<const Seq> symbols,
                   const std::function<void(Seq, LinkNumber)>& sent);
  /// Every member is in the stream.
  void send_parity(const Stream& stream, std::span<const Seq> members);

 private:
  DataHead next_head(const Stream& stream, Seq seq);

  const SendTurn& turn_;
  Path path_;
  LinkNumber& last_number_;
  double allowance_;
  double spent_ = 0;
};

}  // namespace lockstep
