#pragma once

#include <memory>

#include "core/crypto/primitives.h"

namespace lockstep {

class KeyTable;

/// The key of one who signs all the time, such as a feed's source. It answers as verify() does, and
/// faster once it has been used enough to be worth a table.
class VerifyingKey {
 public:
  explicit VerifyingKey(const PublicKey& key) : key_(key) {}

  bool verify(std::string_view purpose, ByteView message, const Signature& signature);

 private:
  PublicKey key_;
  std::uint64_t checks_ = 0;
  std::shared_ptr<const KeyTable> table_;
};

}  // namespace lockstep
