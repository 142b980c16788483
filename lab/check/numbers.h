#pragma once

// Judges the numbers that receivers see: RTP sequence numbers and time stamps, and HLS names.

#include <deque>
#include <map>
#include <unordered_map>

#include "core/egress/rtp_numbering.h"
#include "core/hls/packager.h"
#include "lab/check/checker.h"

namespace lockstep::lab {

/// What an edge's RTP and HLS outputs made of one frame.
struct NumberedFrame {
  TrueTime when{};
  Epoch epoch = 0;
  /// A hash of its bytes.
  std::uint64_t picture = 0;
  std::uint16_t first_sequence = 0;
  std::uint16_t datagrams = 0;
  std::uint32_t stamp = 0;
  /// The number of the segment that it opened, if it opened one.
  std::optional<std::uint64_t> opens_segment;
  /// The parts that it ended, each with a hash of its bytes.
  std::vector<std::pair<MediaName, std::uint64_t>> parts;
  FramePtr frame;
};

/// The product's own RTP and HLS outputs, for one feed and one run of an edge's program.
class NumberedOutputs {
 public:
  NumberedFrame add(TrueTime now, const Frame& frame);

 private:
  RtpNumbering rtp_{kRtpPayloadBytes};
  Packager packager_;
  std::optional<MediaName> segment_;
};

/// Compares each edge with its own past, and with every other edge as if the two were twins.
class NumberAudit {
 public:
  NumberAudit(const World& world, Checker& checker, size_t feed = 0);

  /// The frames of one feed, in order of time to within a few milliseconds.
  void add(NodeIndex edge, const NumberedFrame& frame);

 private:
  struct Edge {
    NumberedFrame last;
    TrueTime epoch_since{};
    std::optional<std::uint64_t> segment;
  };
  struct Sent {
    NodeIndex edge = 0;
    std::uint16_t first_sequence = 0;
    std::uint32_t stamp = 0;
  };
  struct Datagram {
    TrueTime when = kNodesStart - 1h;
    std::uint64_t picture = 0;
    std::uint16_t index = 0;
    NodeIndex edge = 0;
  };

  void check_order(NodeIndex edge, const Edge& past, const NumberedFrame& frame);
  void check_agreement(NodeIndex edge, const NumberedFrame& frame);
  void check_sequences(NodeIndex edge, const NumberedFrame& frame);
  void check_names(NodeIndex edge, const NumberedFrame& frame);
  void breach(NodeIndex edge, const NumberedFrame& frame, std::string kind, std::string detail);

  const World& world_;
  Checker& checker_;
  std::map<NodeIndex, Edge> edges_;
  /// By epoch and picture, for the last few seconds.
  std::map<std::pair<Epoch, std::uint64_t>, Sent> recent_;
  std::deque<std::pair<TrueTime, std::pair<Epoch, std::uint64_t>>> recent_order_;
  /// By sequence number.
  std::vector<Datagram> datagrams_{size_t{1} << 16U};
  std::map<MediaName, std::uint64_t> contents_;
  /// By the picture that opens it, with the time when it first did.
  std::unordered_map<std::uint64_t, std::pair<std::uint64_t, TrueTime>> segment_numbers_;
  /// A picture that comes again so much later is of a loop's next round.
  Duration half_a_round_ = kForever;
};

}  // namespace lockstep::lab
