#pragma once

// How two sources lend each other their encoder's packets.
//
// Nothing is lent while both inputs are whole: each source only asks now and then whether the other
// has the same stream. When its own input breaks, it names the last packets that it has, and the
// other sends its input from there on for as long as the asking goes on. A source lends only what
// came from its own encoder.
//
// A pause is most often the encoder's, and then both inputs have it and lack nothing. So for a mere
// pause a source asks only for a sample: the next packet of a picture, which shows whether it has
// lost any. It asks for all once that has not settled it, and the lender has more.

#include <map>

#include "core/link/links.h"
#include "core/link/message_type.h"
#include "core/source/splicer.h"

namespace lockstep {

enum class SourceMessage : std::uint8_t {
  kAskForInput = static_cast<std::uint8_t>(Channel::kSources),
  kInput,
  /// Marker::news(), which is no part of a loan.
  kNumbers,
  /// From a follower whose input brings pictures, to a leader that has a slate to fall back on.
  kHasPictures,
  /// From a source that is about to be upgraded: whether it means to keep the lead.
  kUpgrades,
};

class InputLoans {
 public:
  InputLoans(FeedLinks& links, Splicer& splicer) : links_(links), splicer_(splicer) {}

  /// From another source, type byte included.
  void handle_message(LocalTime now, NodeId from, ByteView message);
  /// A source that does not lead borrows only across a short outage.
  void advance(LocalTime now, Duration latency, bool leads);
  /// A loan is a whole feed more. A leader makes none that its uplink has no room for, since its
  /// relays matter more than a standby's input.
  void set_uplink(std::optional<double> uplink_bps, double feed_bps) {
    uplink_bps_ = uplink_bps;
    feed_bps_ = feed_bps;
  }

  /// Nothing is lent to a cold standby, or by one (standing.h).
  void set_cold(bool is_cold) { is_cold_ = is_cold; }

  [[nodiscard]] bool shares_stream_with(NodeId source) const {
    return lender_ && lender_->id == source;
  }
  /// Whether this source has lived on the other's input for so long that its own counts as dead.
  [[nodiscard]] bool has_lost_input() const;
  /// Whether another source waits for our packets, or has just done so.
  [[nodiscard]] bool is_lending() const { return !lending_.empty(); }
  /// Whether `source` has lived on this one's input for so long.
  [[nodiscard]] bool has_lost_its_input(NodeId source) const;

  // The messages.
  using Serial = PacketLog::Serial;
  enum class LoanId : std::uint32_t {};

  struct Range {
    Serial first = 0;
    Serial end = 0;

    static auto fields(auto& self) { return std::tie(self.first, self.end); }
  };

  struct Request {
    /// Without one, this only asks whether any of the landmarks is known.
    std::optional<LoanId> loan;
    std::vector<Fingerprint> landmarks;
    std::vector<Range> missing;
    bool has_lost_input = false;
    /// By the borrower's clock. The answer repeats it as `arrived`.
    LocalTime sent{};
    /// Trails of its own input, for the lender to say when it had them.
    std::vector<Fingerprint> to_time;
    bool wants_only_sample = false;

    static auto fields(auto& self) {
      return std::tie(self.loan, self.landmarks, self.missing, self.has_lost_input, self.sent,
                      self.to_time, self.wants_only_sample);
    }
  };

  struct Arrival {
    Fingerprint trail = 0;
    LocalTime time{};

    static auto fields(auto& self) { return std::tie(self.trail, self.time); }
  };

  /// Every request whose landmarks are known is answered with one that has no packets.
  struct Packets {
    std::optional<LoanId> loan;
    /// In the lender's log: where the loan begins, and where these packets do.
    Serial start = 0;
    Serial first = 0;
    /// Of the packet before these.
    Fingerprint trail = 0;
    /// By the lender's clock.
    LocalTime arrived{};
    std::optional<std::uint32_t> lost_bytes_before;
    bool is_loss_exact = false;
    bool ends_datagram = true;
    Bytes bytes;
    /// For Request::to_time.
    std::vector<Arrival> arrivals;
    /// The lender's transport does not show every loss.
    bool may_hide_loss = false;
    /// In an answer: when the first packet beyond the sample came, by the lender's clock.
    std::optional<LocalTime> has_more_since;

    static auto fields(auto& self) {
      return std::tie(self.loan, self.start, self.first, self.trail, self.arrived,
                      self.lost_bytes_before, self.is_loss_exact, self.ends_datagram, self.bytes,
                      self.arrivals, self.may_hide_loss, self.has_more_since);
    }
  };

 private:
  struct Lending {
    LoanId id{};
    Serial start = 0;
    Serial next = 0;
    LocalTime asked_at{};
    bool has_lost_input = false;
    /// Where the borrower stands, while it wants only a sample.
    std::optional<Serial> sampled_from;
  };

  struct Borrowing {
    LoanId id{};
    LocalTime began{};
    /// Where the output stood then.
    Serial place = 0;
    /// When it last needed more than a sample.
    LocalTime needed_at = kLongAgo;
    std::optional<LocalTime> lender_has_more_since;
    Serial next = 0;
    bool is_timed = false;
    /// Those that came out of order, or before the rest of their datagram.
    std::map<Serial, Packets> early;
    /// When the hole before each of those was last asked for.
    std::map<Serial, LocalTime> asked_at;
  };

  /// A source that has shown that it has the same stream.
  struct Lender {
    NodeId id{};
    LocalTime answered_at{};
    LocalTime heard_at{};
    Duration round_trip{};
    std::optional<Borrowing> borrowing;
  };

  void handle_request(LocalTime now, NodeId from, const Request& request);
  void handle_packets(LocalTime now, NodeId from, Packets packets);
  /// Tells the splicer how the lender's times compare with ours, unless these cannot show that.
  bool measure_lag(const std::vector<Arrival>& theirs);
  /// All that is new, or as much of it as a sample takes.
  void lend_on(LocalTime now, NodeId to, Lending& loan);
  void lend(LocalTime now, NodeId to, const Lending& loan, Range range);
  /// Moves the next of the encoder's datagrams to the splicer, if all of it is here.
  bool take_datagram(Borrowing& loan);
  [[nodiscard]] bool needs_all(LocalTime now, const Borrowing& loan) const;
  void borrow(LocalTime now, bool leads);
  void look_for_lenders(LocalTime now);
  void measure_room(LocalTime now, bool leads);

  FeedLinks& links_;
  Splicer& splicer_;
  std::map<NodeId, Lending> lending_;
  std::optional<Lender> lender_;
  bool has_other_source_ = false;
  bool is_cold_ = false;
  bool has_proof_ = false;
  LocalTime next_request_ = kLongAgo;
  LocalTime next_look_ = kLongAgo;

  std::optional<double> uplink_bps_;
  double feed_bps_ = 0;
  bool has_room_ = true;
  /// The links' count of bytes sent when room was last measured, and all that was lent since.
  LocalTime measured_at_ = kLongAgo;
  std::uint64_t bytes_not_to_count_ = 0;
};

}  // namespace lockstep
