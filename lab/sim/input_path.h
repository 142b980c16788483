#pragma once

#include <deque>

#include "core/host/host.h"
#include "core/input/legs.h"
#include "lab/sim/oscillator.h"

namespace lockstep::lab {

/// The way from the encoders to a source that has one leg for each feed: raw UDP, RTP or SRT. It
/// stands in for the transport's reader, and tells the program what that would have found.
class InputPath {
 public:
  /// About what a socket buffer of 8 MB holds.
  static constexpr size_t kSocketPackets = 3500;

  InputPath(const World& world, NodeIndex source, EventSink& events);

  void add(TrueTime sent, size_t feed, ByteView bytes);
  /// A datagram is lost on the way.
  void lose(size_t feed);
  /// The program starts.
  void open();
  /// From now on it keeps what the program reads.
  void begin_history() { history_.emplace(); }
  /// A new program takes the sockets over, and reads that history first. An SRT sender calls anew.
  void hand_over();
  [[nodiscard]] io::InputHandover handover_of(size_t feed, LocalTime now) const;
  void freeze(TrueTime now) { frozen_at_ = now; }
  void thaw(TrueTime now);

  /// When the program can read the next datagram.
  [[nodiscard]] TrueTime next_time() const {
    return waiting_.empty() ? kEndOfTime : std::max(waiting_.front().arrived, readable_from_);
  }
  void read(TrueTime now, const Oscillator& oscillator, Host& host);

 private:
  struct Datagram {
    size_t feed = 0;
    /// As the program is told it.
    TrueTime arrived{};
    io::Chunk chunk;
  };

  /// Each feed has its own.
  struct Socket {
    size_t waiting = 0;
    /// How the next datagram joins the last.
    io::Join join = io::Join::kFollows;
    size_t lost = 0;
    std::unique_ptr<io::Legs> merge;
    /// Between an upgrade and the first reading.
    std::optional<std::vector<std::pair<io::Legs::Id, io::Chunk>>> past;
  };

  const World& world_;
  EventSink& events_;
  InputSpec spec_;
  bool is_srt_;
  bool tells_of_loss_;
  Random random_;
  std::vector<Socket> sockets_;
  std::deque<Datagram> waiting_;
  std::optional<std::vector<Datagram>> history_;
  /// So many of those that wait are history, and take no room in a socket.
  size_t replayed_ = 0;
  TrueTime last_sent_ = kNodesStart;
  TrueTime last_arrived_ = kNodesStart;
  TrueTime frozen_at_{};
  TrueTime readable_from_ = kNodesStart;
};

}  // namespace lockstep::lab
