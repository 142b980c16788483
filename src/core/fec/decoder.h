#pragma once

// Repairs one sender's RTP datagrams from its FEC, and passes them on in order. The matrix is read
// from the FEC's headers, so any shape works, staggered columns included.
//
// What follows a loss is held back until the repair, and keeps its time of arrival. So FEC that is
// quick costs no latency. But a long hold would pass for a silent encoder, and take the time that
// the frames need to reach the edges. Where the FEC takes longer than kMostHeldBack, as a large
// matrix on a slow feed does, every datagram is therefore delayed by the rest, and bears the later
// time. That delay is learned from the FEC, and never shrinks, since that would hide as much of an
// outage.
//
// Nothing in an FEC datagram names its stream, and another stream's would rebuild wrong bytes. So
// each is checked against the datagrams that it protects whenever all of those are here. FEC from
// an origin that has just failed that check is not used. While two senders are heard, only an
// origin that has passed it is used.

#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "core/base/address.h"
#include "core/fec/packet.h"
#include "core/input/chunk.h"
#include "core/input/recent_packets.h"

namespace lockstep::fec {

class Decoder {
 public:
  /// A source waits as long for a second leg.
  static constexpr Duration kMostHeldBack = 150ms;
  static constexpr Duration kMostLearnedDelay = 1s;
  /// The slowest feed fills the largest matrix in less.
  static constexpr Duration kFecGoneAfter = 5s;

  /// With a `delay`, none is learned.
  Decoder(std::optional<Duration> delay, io::ChunkHandler deliver);

  /// The last program had learned this delay, and the feed's times have it in them.
  void recall_delay(Duration delay) {
    if (learns_) wanted_delay_ = delay_ = std::clamp(delay, delay_, kMostLearnedDelay);
  }

  /// For every datagram at the media's port, also those of senders that are ignored.
  void note_sender(LocalTime now, const Address& from);
  /// A datagram of the sender that is listened to. One that is not RTP passes through.
  void add(io::Chunk datagram);
  void add_fec(LocalTime arrived, const Address& from, ByteView datagram);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  /// Whether advance() would begin by giving up a lost datagram.
  [[nodiscard]] bool gives_up_by(LocalTime now) const { return is_waiting() && next_wake() <= now; }

  [[nodiscard]] Duration delay() const { return delay_; }
  /// Where the delay is heading.
  [[nodiscard]] Duration wanted_delay() const { return wanted_delay_; }
  [[nodiscard]] bool hears_fec(LocalTime now) const;
  [[nodiscard]] std::uint64_t repaired() const { return repaired_; }
  /// Trouble that the operator could mend, since the last call.
  std::optional<std::string> take_warning() { return std::exchange(warning_, std::nullopt); }

 private:
  /// A sequence number that does not wrap, and rises across a sender's restarts too.
  using Place = std::int64_t;

  struct Stream {
    std::uint32_t source = 0;
    std::uint8_t payload_type = 0;
    /// Of its newest datagram.
    std::uint16_t sequence = 0;
    /// Its first datagram may mark a new sender, so nothing is passed on before that.
    Place first = 0;
    LocalTime began{};
    LocalTime heard{};
    /// When it last paused for so long that the wait for FEC says nothing about the next.
    LocalTime resumed{};
    /// The last datagram was another stream's, and so may be the FEC that follows it.
    bool is_interrupted = false;
  };
  struct Known {
    LocalTime arrived{};
    Bytes datagram;
  };
  struct Pending {
    Place first = 0;
    Packet packet;
    Address from;

    [[nodiscard]] Place last() const { return first + (Place{packet.step} * (packet.count - 1)); }
    [[nodiscard]] bool protects(Place place) const {
      return place >= first && place <= last() && (place - first) % packet.step == 0;
    }
  };
  /// From a datagram to the FEC that could have repaired it, less kMostHeldBack.
  struct Wait {
    LocalTime ended{};
    Duration lateness{};
  };
  struct Origin {
    LocalTime heard{};
    bool has_passed = false;
    LocalTime failed = kLongAgo;
  };

  [[nodiscard]] bool is_waiting() const;
  [[nodiscard]] Place place_of(std::uint16_t sequence) const;
  /// Nothing for a stray datagram of another stream or count, while this one goes on.
  std::optional<Place> follow(const io::Chunk& datagram, const io::RtpPacket& packet);
  void begin_stream(LocalTime now, const io::RtpPacket& packet);
  void hold(Place place, io::Chunk datagram);
  void learn_delay(LocalTime arrived, const Pending& fec);
  /// Uses all the FEC that the datagram at `place` helps, and all that those repairs help.
  void repair_around(LocalTime now, Place place);
  /// Returns whether it is used up, and appends the place that it repaired, if any.
  bool use(LocalTime now, Pending& fec, std::vector<Place>& repaired);
  [[nodiscard]] bool trusts(LocalTime now, const Address& from) const;
  bool rebuild(LocalTime now, Place place, const Parity& parity);

  bool learns_;
  Duration delay_;
  Duration wanted_delay_;
  /// The longest lateness that has recurred, and recent ones that are longer, in rising order.
  Duration needed_{};
  std::vector<Wait> waits_;
  io::ChunkHandler deliver_;

  Address sender_;
  LocalTime contested_at_ = kLongAgo;
  std::map<Address, Origin> origins_;
  LocalTime fec_heard_ = kLongAgo;

  std::optional<Stream> stream_;
  Place newest_ = 0;
  io::RecentPackets recent_{10s};
  std::map<Place, Known> known_;
  std::list<Pending> pending_;

  /// Each bears the time at which it is due. A stray has the place of the datagram before it.
  std::multimap<Place, io::Chunk> held_;
  size_t held_bytes_ = 0;
  Place released_ = 0;
  LocalTime released_at_ = kLongAgo;

  /// FEC can overtake a datagram, so one counts as repaired only once it has not come for a while.
  std::map<Place, LocalTime> rebuilt_;
  std::uint64_t repaired_ = 0;
  std::optional<std::string> warning_;
};

}  // namespace lockstep::fec
