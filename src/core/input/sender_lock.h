#pragma once

// Passes on one sender's bytes at a time. A restarted encoder looks like a second sender until the
// first has been silent for a while, so a newcomer's bytes are held that long and none is lost.

#include <optional>
#include <vector>

#include "core/base/address.h"
#include "core/input/chunk.h"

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
  void ignore(const Address& sender);
  void hand_over();

  ChunkHandler deliver_;
  std::optional<Address> sender_;
  /// When the sender last sent something that could be a transport stream.
  LocalTime heard_ = kLongAgo;
  bool lost_ = false;
  Address newcomer_;
  std::vector<Chunk> held_;
  size_t held_bytes_ = 0;
  std::optional<Address> ignored_;
  bool warning_due_ = false;
};

}  // namespace lockstep::io
