#pragma once

#include <functional>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace lockstep::io {

/// A piece of the input, on its way to the framer.
struct Chunk {
  LocalTime arrived{};
  /// It may have come up to this much earlier, unnoticed.
  Duration doubt{};
  Bytes bytes;
  /// Bytes are missing before it.
  bool after_loss = false;
  /// It is the first from a new sender.
  bool restart = false;
  /// It came so soon after we began to listen that its sender may have started earlier.
  bool under_way = false;
  /// Its transport does not number what it carries, and may lose some.
  bool may_hide_loss = false;
};

using ChunkHandler = std::function<void(Chunk)>;

}  // namespace lockstep::io
