#pragma once

// Two sources share no numbering of their encoder's packets: raw UDP and SRT bring none. So they
// find their places in each other's input by content. A packet's trail is a hash of it and of all
// before it, back to the last anchor (ts::Anchors). Equal trails are the same place.

#include <array>
#include <deque>
#include <optional>
#include <unordered_map>

#include "core/ts/anchors.h"
#include "core/ts/input_sink.h"

namespace lockstep {

using Fingerprint = std::uint64_t;

/// The last second or so of one transport stream, in order.
class PacketLog {
 public:
  explicit PacketLog(const ts::Anchors& anchors) : anchors_(anchors) {}

  /// Counts packets since the log was made.
  using Serial = std::uint64_t;

  /// A place where packets may be missing.
  struct Break {
    /// At most, by the transport's word. It is 0 if only a counter or a pause hints at a loss.
    size_t lost_bytes = 0;
    /// No less is missing either.
    bool is_exact = false;
    std::optional<InputSender> new_sender;
  };

  struct Entry {
    std::array<std::uint8_t, ts::kPacketBytes> bytes{};
    /// Of its payload, since a still picture recurs under other counters.
    Fingerprint content = 0;
    /// 0 until there has been an anchor.
    Fingerprint trail = 0;
    bool is_anchor = false;
    /// It may show where a copy goes on after a hole, if it is the only one of its kind.
    bool is_telling = false;
    LocalTime arrived{};
    Duration doubt{};
    std::optional<Break> break_before;
    bool ends_datagram = false;

    [[nodiscard]] ts::Packet packet() const { return ts::Packet(bytes); }
  };

  /// `packets` are whole.
  void add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                    std::optional<Break> before);
  /// Works out its trail afresh.
  void add(Entry entry);
  /// The next packet follows one with that trail, which this log has not had.
  void go_on_from(Fingerprint trail) { trail_ = trail; }
  /// Forgets what arrived long before the newest, but nothing from `keep` on.
  void trim(Serial keep);
  void clear();

  [[nodiscard]] Serial begin() const { return begin_; }
  [[nodiscard]] Serial end() const { return begin_ + entries_.size(); }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  const Entry& operator[](Serial serial) const { return entries_.at(serial - begin_); }

  [[nodiscard]] Fingerprint trail_before(Serial serial) const {
    return serial > begin_ ? (*this)[serial - 1].trail : trail_before_;
  }

  /// Where that trail ends, if it is here exactly once.
  [[nodiscard]] std::optional<Serial> find_trail(Fingerprint trail) const {
    return trails_.find(trail);
  }
  /// Where a telling packet of another log is, if nothing else here is like it.
  [[nodiscard]] std::optional<Serial> find_packet(const Entry& entry) const;

 private:
  class Index {
   public:
    void add(Fingerprint key, Serial serial);
    void remove_oldest(Fingerprint key);
    [[nodiscard]] std::optional<Serial> find(Fingerprint key) const;

   private:
    struct Copies {
      Serial newest = 0;
      size_t count = 0;
    };

    std::unordered_map<Fingerprint, Copies> copies_;
  };

  const ts::Anchors& anchors_;
  std::deque<Entry> entries_;
  Serial begin_ = 0;
  /// From the first arrival to the last, less the pauses.
  Duration span_{};
  /// Of the packets just before the first and the next.
  Fingerprint trail_before_ = 0;
  Fingerprint trail_ = 0;
  Index trails_;
  Index contents_;
};

}  // namespace lockstep
