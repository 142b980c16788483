#include "app/keys/key_file.h"

#include <fmt/format.h>
#include <sodium/randombytes.h>

#include "core/base/codec.h"

namespace lockstep {
namespace {

template <class T>
T load(const std::filesystem::path& file, FileKind kind) {
  std::optional<T> value = decode<T>(read_wrapped(file, kind));
  if (!value) throw std::runtime_error(file.string() + " is damaged");
  return *value;
}

}  // namespace

SecretSeed random_seed() {
  SecretSeed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

Credentials load_credentials(const std::filesystem::path& file) {
  auto credentials = load<Credentials>(file, FileKind::kNodeKey);
  const Certificate& certificate = credentials.certificate;
  if (!certificate.is_signed_by(credentials.authority) ||
      certificate.key != credentials.signing_key().public_key()) {
    throw std::runtime_error(file.string() + " has been altered; admit the node again");
  }
  return credentials;
}

void save_credentials(const std::filesystem::path& file, const Credentials& credentials,
                      IfExists if_exists) {
  write_wrapped(file, FileKind::kNodeKey, "Secret: " + describe(credentials.certificate),
                encode(credentials), if_exists);
}

Authority load_authority(const std::filesystem::path& file) {
  return load<Authority>(file, FileKind::kAdmittingKey);
}

void save_authority(const std::filesystem::path& file, const Authority& authority,
                    IfExists if_exists) {
  write_wrapped(
      file, FileKind::kAdmittingKey,
      fmt::format("Secret: admits nodes to the feed {}. No node needs it.", authority.feed),
      encode(authority), if_exists);
}

ControlRecord load_revocation(const std::filesystem::path& file) {
  return load<ControlRecord>(file, FileKind::kRevocation);
}

void save_revocation(const std::filesystem::path& file, const ControlRecord& revocation) {
  if (std::filesystem::exists(file)) load_revocation(file);  // Replaces nothing of another kind.
  write_wrapped(file, FileKind::kRevocation, describe(revocation), encode(revocation),
                IfExists::kReplace);
}

std::string describe(const Certificate& certificate) {
  return fmt::format("{} {} of the feed {}, issued {}, expires {}", to_string(certificate.role),
                     certificate.name, certificate.feed, date_text(certificate.issued),
                     date_text(certificate.expires));
}

}  // namespace lockstep
