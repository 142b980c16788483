#pragma once

// Two sources share no numbering of their encoder's packets: raw UDP and SRT bring none. So they
// find their places in each other's input by content. A packet's trail is a hash of it and of all
// before it, back to the last anchor (ts::Anchors). Equal trails are the same place.
//
// Every packet of a feed with two sources passes through here twice, and hardly any is looked for.
// So adding one costs a hash and a copy, and packets are indexed only when a search needs them.

#include <array>
#include <deque>
#include <optional>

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
    /// Neither the transport nor a counter shows a loss.
    bool is_only_pause = false;
    std::optional<InputSender> new_sender;
  };

  struct Entry {
    std::array<std::uint8_t, ts::kPacketBytes> bytes{};
    bool is_anchor = false;
    /// It is part of what an anchor begins.
    bool is_anchored = false;
    bool ends_datagram = false;
    Fingerprint hash = 0;
    /// 0 until there has been an anchor.
    Fingerprint trail = 0;
    LocalTime arrived{};
    Duration doubt{};
    /// Null where there is none.
    const Break* break_before = nullptr;

    [[nodiscard]] ts::Packet packet() const { return ts::Packet(bytes); }
    [[nodiscard]] auto stamp() const {
      return ts::pes_start(packet()).value_or(ts::PesStart{}).dts;
    }
    /// It may show where a copy goes on after a hole, if it is the only one of its kind.
    [[nodiscard]] bool is_telling() const { return is_anchored && bytes.back() != 0xff; }
  };

  /// `packets` are whole.
  void add_datagram(ByteView packets, LocalTime arrived, Duration doubt,
                    std::optional<Break> before);
  /// Adds another log's packet, with a trail of this one's.
  void add(const Entry& entry, LocalTime arrived, std::optional<Break> before);
  /// The next packet follows one with that trail, which this log has not had.
  void go_on_from(Fingerprint trail) { trail_ = trail; }
  /// Forgets what arrived long before the newest, but nothing from `keep` on.
  void trim(Serial keep);
  void clear();

  [[nodiscard]] Serial begin() const { return begin_; }
  [[nodiscard]] Serial end() const { return end_; }
  [[nodiscard]] size_t size() const { return end_ - begin_; }
  [[nodiscard]] bool is_empty() const { return begin_ == end_; }
  const Entry& operator[](Serial serial) const;

  [[nodiscard]] Fingerprint trail_before(Serial serial) const {
    return serial > first_in_blocks_ ? stored(serial - 1).trail : trail_before_blocks_;
  }

  /// Where that trail ends, if it is here exactly once.
  [[nodiscard]] std::optional<Serial> find_trail(Fingerprint trail) const;
  /// Where a telling packet of another log is, if nothing else here is like it.
  [[nodiscard]] std::optional<Serial> find_packet(const Entry& entry) const;

  /// Trails that only a source with the same encoder has: those of whole pictures, or nearly. They
  /// are spread over the log, since an input that lags has only the older ones. The oldest comes
  /// first, and the log's newest is always the last.
  [[nodiscard]] std::vector<Fingerprint> some_proofs() const;
  [[nodiscard]] bool has_proof() const { return !proofs_.empty(); }
  [[nodiscard]] bool knows_proof(Fingerprint trail) const;
  struct Timing {
    LocalTime arrived{};
    /// Of its picture.
    ts::Ticks stamp = 0;
  };
  /// Nothing if it is not here, or was completed only after a break.
  [[nodiscard]] std::optional<Timing> time_proof(Fingerprint trail) const;

 private:
  /// Finds packets by a key. Each packet is chained to the last one in its bucket, and a chain ends
  /// where the log begins, so nothing has to be removed.
  class Index {
   public:
    /// A packet whose key is 0 is left out.
    explicit Index(Fingerprint (*key_of)(const Entry&)) : key_of_(key_of) {}

    /// The packet with that key, if there is exactly one.
    std::optional<Serial> find(const PacketLog& log, Fingerprint key);
    void clear() { *this = Index(key_of_); }

   private:
    struct Link {
      Fingerprint key = 0;
      /// Like a bucket, it holds one more than a serial, and 0 for none.
      Serial before = 0;
    };

    void catch_up(const PacketLog& log);

    Fingerprint (*key_of_)(const Entry&);
    /// Both have the same size, a power of two. Links are a ring, by serial.
    std::vector<Serial> buckets_;
    std::vector<Link> links_;
    Serial indexed_until_ = 0;
  };

  struct Proof {
    Serial serial = 0;
    Fingerprint trail = 0;
    ts::Ticks stamp = 0;
  };

  /// The first packet of a run that arrived together, and how long the log's span grew with it.
  struct Arrival {
    Serial serial = 0;
    Duration step{};
  };

  static Fingerprint trail_of(const Entry& entry) { return entry.trail; }
  static Fingerprint content_of(const Entry& entry);

  [[nodiscard]] const Entry& stored(Serial serial) const;
  Entry& append(LocalTime arrived, std::optional<Break> before);
  /// Gives the newest entry its trail.
  void follow(Entry& entry);

  const ts::Anchors& anchors_;
  /// Packets lie in blocks of a fixed size, the first of which holds `begin_`.
  std::deque<std::vector<Entry>> blocks_;
  /// The last block that was dropped, emptied.
  std::vector<Entry> spare_block_;
  Serial first_in_blocks_ = 0;
  Fingerprint trail_before_blocks_ = 0;
  Serial begin_ = 0;
  Serial end_ = 0;

  /// Entries point into it.
  std::deque<std::pair<Serial, Break>> breaks_;
  std::deque<Arrival> arrivals_;
  LocalTime last_arrival_{};
  /// From the first arrival to the last, less the pauses.
  Duration span_{};
  /// Of the packet before the next.
  Fingerprint trail_ = 0;
  std::deque<Proof> proofs_;
  /// Since the last anchor.
  size_t telling_packets_ = 0;
  /// Of the last anchor.
  ts::Ticks stamp_ = 0;
  mutable Index trails_{trail_of};
  mutable Index contents_{content_of};
};

}  // namespace lockstep
