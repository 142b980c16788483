#pragma once

// Counts the messages that a simulated host sends, by kind. It reads each datagram just before it
// is sealed, so the product keeps no counters for it. Handshakes are not sealed, and not counted.

#include <map>
#include <string>

#include "core/base/bytes.h"
#include "lab/check/report.h"

namespace lockstep::lab {

class Census {
 public:
  /// The message of one datagram. Each in a bundle counts as one.
  void count(ByteView datagram);
  void add(const Census& other);

  /// For the mean of `hosts` that were counted for so long.
  [[nodiscard]] MessageReport report(std::string senders, size_t hosts, Duration time) const;

 private:
  struct Tally {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
  };

  void count_message(ByteView message);

  /// By type, or for a routed message by that of what it carries.
  std::map<std::uint8_t, Tally> kinds_;
  std::uint64_t datagrams_ = 0;
};

}  // namespace lockstep::lab
