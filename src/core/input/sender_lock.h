#pragma once

// Passes on one sender's bytes at a time. A restarted encoder looks like a second sender until the
// first has been silent for a while, so a newcomer's bytes are held that long and none is lost.
// One whose stream goes on from the first's is that sender, behind a NAT that has changed its port.

#include <deque>
#include <optional>
#include <vector>

#include "core/base/address.h"
#include "core/input/chunk.h"
#include "core/ts/aligner.h"
#include "core/ts/counter.h"

namespace lockstep::io {

class SenderLock {
 public:
  static constexpr Duration kSilence = 300ms;

  explicit SenderLock(ChunkHandler deliver) : deliver_(std::move(deliver)) {}

  void add(const Address& from, Chunk chunk);
  /// Something was dropped here, and it may have been the sender's.
  void note_loss() { lost_ = true; }
  /// That sender has hung up.
  void release(const Address& sender);
  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;

  /// Names a sender whose bytes were thrown away since the last call.
  std::optional<std::string> take_warning();

 private:
  /// How far a sender's stream has come.
  struct Trace {
    std::optional<std::uint32_t> rtp_source;
    std::uint16_t rtp_sequence = 0;
    ts::PacketCounters counters;
  };

  /// Takes each of the sender's chunks. Returns whether it was part of a transport stream.
  bool follow(const Chunk& chunk);
  /// Whether what is held goes on from the sender's last chunk.
  [[nodiscard]] bool is_sender_moved() const;
  void ignore(const Address& sender);
  void hand_over();

  ChunkHandler deliver_;
  std::optional<Address> sender_;
  Trace trace_;
  /// Finds the packets in the sender's datagrams, where those are too small to show any.
  ts::Aligner aligner_{[this](ByteView /*packets*/) { has_found_packets_ = true; },
                       [](ByteView /*junk*/) {}};
  bool has_found_packets_ = false;
  /// When the sender last sent part of a transport stream.
  LocalTime heard_ = kLongAgo;
  bool lost_ = false;
  Address newcomer_;
  std::vector<Chunk> held_;
  size_t held_bytes_ = 0;
  /// What is held has been found not to go on from the sender's stream.
  bool is_stranger_ = false;
  std::optional<Address> ignored_;
  bool warning_due_ = false;
};

}  // namespace lockstep::io
