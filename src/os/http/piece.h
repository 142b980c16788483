#pragma once

// Copying is most of what a viewer costs. So bytes are stored once and never changed, and every
// socket refers to the same memory.

#include <memory>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "os/http/message.h"

namespace lockstep {

/// Bytes that never change, shared by every connection that sends them.
struct Piece {
  /// Keeps the bytes alive.
  std::shared_ptr<const void> owner;
  ByteView bytes;
  /// Their memory is never written again, even once freed, so a socket may keep referring to it.
  bool lendable = false;

  static Piece of(std::string text);

  [[nodiscard]] Piece first(size_t count) const { return {owner, bytes.first(count), lendable}; }
  [[nodiscard]] Piece after(size_t count) const { return {owner, bytes.subspan(count), lendable}; }
};

/// A response as it goes on the wire, made once for any number of clients.
struct ReadyResponse {
  /// The first holds the whole head.
  std::vector<Piece> pieces;
  size_t head_size = 0;

  static ReadyResponse of(const HttpResponse& response);
};

/// Makes lendable pieces. It fills each block of memory once, and unmaps it with its last piece;
/// the kernel then keeps the pages for as long as any socket needs them.
class PieceStore {
 public:
  /// Stores `head` and `body` as one piece. Throws std::bad_alloc if memory runs out.
  Piece add(ByteView head, ByteView body);

 private:
  void start_block(size_t least_size);

  std::shared_ptr<void> block_;
  MutableBytes room_;
};

}  // namespace lockstep
