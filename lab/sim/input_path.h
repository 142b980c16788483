#pragma once

#include <deque>

#include "core/ts/input_sink.h"
#include "lab/sim/packet.h"

namespace lockstep::lab {

/// The way from the encoders to one source's program: raw UDP, RTP or SRT.
class InputPath {
 public:
  /// About what a socket buffer of 8 MB holds.
  static constexpr size_t kSocketPackets = 3500;

  struct Datagram {
    PacketPtr packet;
    /// As the program is told it.
    TrueTime arrived{};
    std::optional<InputSender> new_sender;
    /// Before it, if the transport tells.
    size_t lost_bytes = 0;
  };

  InputPath(const World& world, NodeIndex source);

  void add(TrueTime sent, size_t feed, ByteView bytes);
  void lose(size_t feed, size_t bytes);
  /// The program starts.
  void open();
  void freeze(TrueTime now) { frozen_at_ = now; }
  void thaw(TrueTime now);

  /// When the program can read the next datagram.
  [[nodiscard]] TrueTime next_time() const {
    return waiting_.empty() ? kEndOfTime : std::max(waiting_.front().arrived, readable_from_);
  }
  Datagram take();

 private:
  /// What the next datagram of a feed brings with it.
  struct Connection {
    bool is_new = true;
    size_t lost_bytes = 0;
  };

  InputSpec spec_;
  bool is_srt_;
  bool tells_of_loss_;
  Random random_;
  std::vector<Connection> connections_;
  std::deque<Datagram> waiting_;
  TrueTime last_sent_ = kNodesStart;
  TrueTime last_arrived_ = kNodesStart;
  TrueTime frozen_at_{};
  TrueTime readable_from_ = kNodesStart;
};

}  // namespace lockstep::lab
