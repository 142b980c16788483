#pragma once

// A statement carries its own signature, so that one file can be passed on and checked. The same
// key also signs the whole file as minisign does, for whoever would rather not trust this program.

#include <array>
#include <string>

#include "core/crypto/credentials.h"

namespace lockstep {

/// What stands around the signature, which ends a file.
struct SignaturePlace {
  std::string_view before;
  std::string_view after;
};
/// In place of the object's closing line.
inline constexpr SignaturePlace kInJson{",\n  \"signature\": \"", "\"\n}\n"};
inline constexpr SignaturePlace kInHtml{"<!-- signature: ", " -->\n"};

class StatementKey {
 public:
  /// All sources of a set have the same, and keep it when their own keys are renewed. Any other
  /// node has one of its own. It signs nothing else.
  explicit StatementKey(const Credentials& node);
  ~StatementKey();
  StatementKey(const StatementKey&) = delete;
  StatementKey& operator=(const StatementKey&) = delete;

  /// As `minisign -P` takes it.
  [[nodiscard]] std::string public_key() const;
  [[nodiscard]] std::string signed_text(std::string text, const SignaturePlace& place) const;
  /// The text of FILE.minisig. `comment` is one line.
  [[nodiscard]] std::string minisig(std::string_view file, std::string_view comment) const;

 private:
  [[nodiscard]] Signature sign(ByteView message) const;

  std::array<std::uint8_t, 64> secret_{};
  PublicKey public_{};
};

/// `text` is the key, or minisign's file of it. Throws std::runtime_error if it is neither.
PublicKey read_statement_key(std::string_view text);

/// Whether every byte of `file` is as the key's holder signed it.
bool is_signed_by(std::string_view file, const PublicKey& key);

}  // namespace lockstep
