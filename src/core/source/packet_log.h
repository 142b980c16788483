#pragma once

// Two sources share no numbering of their encoder's packets: raw UDP and SRT bring none. So they
// find their places in each other's input by content. Null packets, filler and tables repeat, and
// only a packet that is the sole one of its kind in a log can mark a place there.

#include <array>
#include <deque>
#include <optional>
#include <unordered_map>

#include "core/ts/input_sink.h"
#include "core/ts/packet.h"

namespace lockstep {

using Fingerprint = std::uint64_t;

/// The continuity counters that a run of packets has reached.
class PacketCounters {
 public:
  [[nodiscard]] bool is_followed_by(const ts::Packet& packet) const;
  void note(const ts::Packet& packet);

 private:
  std::array<std::optional<std::uint8_t>, ts::kNullPid> last_;
};

/// The last second or so of one transport stream, in order.
class PacketLog {
 public:
  /// Counts packets since the log was made.
  using Serial = std::uint64_t;

  /// A place where packets may be missing.
  struct Break {
    /// At most, by the transport's word. It is 0 if only a counter or a pause hints at a loss.
    size_t lost_bytes = 0;
    std::optional<InputSender> new_sender;
  };

  struct Entry {
    std::array<std::uint8_t, ts::kPacketBytes> bytes{};
    Fingerprint fingerprint = 0;
    LocalTime arrived{};
    Duration doubt{};
    std::optional<Break> break_before;
    bool ends_datagram = false;

    [[nodiscard]] ts::Packet packet() const { return ts::Packet(bytes); }
  };

  /// `packets` are whole.
  void add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                    std::optional<Break> before);
  void add(const Entry& entry);
  /// Forgets what arrived long before the newest, but nothing from `keep` on.
  void trim(Serial keep);
  void clear();

  [[nodiscard]] Serial begin() const { return begin_; }
  [[nodiscard]] Serial end() const { return begin_ + entries_.size(); }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  const Entry& operator[](Serial serial) const { return entries_.at(serial - begin_); }

  /// Where the packet is, if it is here exactly once.
  [[nodiscard]] std::optional<Serial> find(Fingerprint fingerprint) const;
  [[nodiscard]] bool marks_a_place(Serial serial) const {
    return find((*this)[serial].fingerprint).has_value();
  }

 private:
  struct Copies {
    Serial newest = 0;
    size_t count = 0;
  };

  std::deque<Entry> entries_;
  Serial begin_ = 0;
  /// From the first arrival to the last, less the pauses.
  Duration span_{};
  std::unordered_map<Fingerprint, Copies> copies_;
};

/// Whether `bytes` are nothing but whole transport packets.
bool is_whole_packets(ByteView bytes);

}  // namespace lockstep
