#include "app/keys/own_secret.h"

#include "app/keys/files.h"
#include "core/base/codec.h"

namespace lockstep {
namespace {

/// With these, the text needs no padding.
constexpr size_t kSumBytes = 5;

Bytes with_sum(const PublicHalf& half) {
  Bytes bytes = encode(half);
  const Digest sum = digest_of(bytes);
  Writer(bytes).raw(ByteView(sum).first(kSumBytes));
  return bytes;
}

}  // namespace

std::filesystem::path secret_file_beside(std::filesystem::path key_file) {
  return key_file.replace_extension(".secret");
}

SecretSeed load_secret(const std::filesystem::path& file) {
  const auto secret = decode<SecretSeed>(read_wrapped(file, FileKind::kNodeSecret));
  if (!secret) throw std::runtime_error(file.string() + " is damaged");
  return *secret;
}

void save_secret(const std::filesystem::path& file, const SecretSeed& secret) {
  write_wrapped(file, FileKind::kNodeSecret, "Secret: it stays on this host. Send it to nobody.",
                encode(secret), IfExists::kRefuse);
}

std::optional<SecretSeed> secret_beside(const std::filesystem::path& key_file) {
  try {
    return load_secret(secret_file_beside(key_file));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

std::string public_text(const PublicHalf& half) {
  std::string text = to_base64_lines(with_sum(half));
  std::erase(text, '\n');
  return text;
}

std::optional<PublicHalf> parse_public_text(std::string_view text) {
  const Bytes bytes = from_base64_lines(text);
  const std::optional<PublicHalf> half = decode<PublicHalf>(bytes);
  if (!half || with_sum(*half) != bytes || !ExchangeKey(SecretSeed{}).agree(half->link_key))
    return std::nullopt;
  return half;
}

}  // namespace lockstep
