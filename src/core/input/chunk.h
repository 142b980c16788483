#pragma once

// Every transport hands on the same thing, so that legs of different kinds can be merged and
// nothing after this knows of sockets.

#include <functional>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "core/ts/input_sink.h"

namespace lockstep::io {

/// What a transport knows about the place between a chunk and the one before it.
enum class Join : std::uint8_t {
  /// The chunk follows, after any that are counted as lost.
  kFollows,
  /// An unknown amount is missing.
  kAfterLoss,
  /// The sender numbers its datagrams afresh, so only the stream can show whether any are missing.
  kRenumbered,
  kNewSender,
};

/// A datagram of the input, or a piece of a file, on its way to the framer.
struct Chunk {
  LocalTime arrived{};
  /// It may have come up to this much earlier, unnoticed.
  Duration doubt{};
  Bytes bytes;
  Join join = Join::kFollows;
  /// How many datagrams are missing before it.
  size_t lost = 0;
  /// It came so soon after we began to listen that its sender may have started earlier.
  bool under_way = false;
  /// Its transport does not number what it carries, and may lose some.
  bool may_hide_loss = false;
  /// Of a new sender.
  size_t skipped_frames = 0;
  /// That sender was ignored while the last one still sent, so it may be ahead of it or behind.
  bool was_ignored = false;
  /// It came by a connection, so its sender can tell when nobody listens, and hold its stream back.
  bool is_connected = false;
};

using ChunkHandler = std::function<void(Chunk)>;

}  // namespace lockstep::io
