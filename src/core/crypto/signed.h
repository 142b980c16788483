#pragma once

#include "core/base/message.h"
#include "core/crypto/primitives.h"

namespace lockstep {

/// A structure with a signature. It travels as the bytes that were signed, so a node can check it
/// and pass it on whole even if a later release has added fields. T names its purpose as kPurpose.
template <class T>
struct Signed {
  /// What this release can read of `text`. Changing it changes nothing that is sent or checked.
  T body;
  Bytes text;
  Signature signature{};

  static Signed by(const SigningKey& key, T body) {
    Bytes text = encode_body(body);
    const Signature signature = key.sign(T::kPurpose, text);
    return {std::move(body), std::move(text), signature};
  }
  [[nodiscard]] bool is_by(const PublicKey& key) const {
    return verify(key, T::kPurpose, text, signature);
  }

  static auto fields(auto& self) { return std::tie(self.text, self.signature); }
  bool finish_reading() {
    std::optional<T> read = decode_body<T>(text);
    if (!read) return false;
    body = *std::move(read);
    return true;
  }
};

}  // namespace lockstep
