#pragma once

// Opening a datagram takes only its key, so a platform may do it on another thread. The links still
// decide whether the datagram is new, and whether its session stands.

#include <optional>

#include "core/crypto/cipher.h"
#include "core/link/links.h"

namespace lockstep {

/// A session's key for what arrives, with a context of its own.
struct LentKey {
  Cipher cipher;
  KeySerial serial{};
};

/// Which session a datagram is for. None unless it is a sealed one.
[[nodiscard]] std::optional<std::uint32_t> session_index_of(ByteView datagram);
/// Opens one that has such an index, in place. On failure its text is garbage.
[[nodiscard]] bool open_datagram(Cipher& key, MutableBytes datagram);

}  // namespace lockstep
