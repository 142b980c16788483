#include "app/keys/key_file.h"

#include <fmt/format.h>
#include <sodium/randombytes.h>

#include <algorithm>

#include "app/keys/own_secret.h"
#include "core/base/codec.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

template <class T>
T load(const std::filesystem::path& file, FileKind kind) {
  std::optional<T> value = decode<T>(read_wrapped(file, kind));
  if (!value) throw std::runtime_error(file.string() + " is damaged");
  return *value;
}

Bytes read_node_key(const std::filesystem::path& file) {
  const bool is_half = kind_of(file) == FileKind::kCertificate;
  return read_wrapped(file, is_half ? FileKind::kCertificate : FileKind::kNodeKey);
}

void require_genuine(bool is_genuine, const std::filesystem::path& file, const Credentials& node) {
  if (is_genuine) return;
  throw std::runtime_error(fmt::format("{} was not signed with the admitting key of {}",
                                       file.string(), node.certificate.feed));
}

}  // namespace

SecretSeed random_seed() {
  SecretSeed seed{};
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

Credentials load_credentials(const std::filesystem::path& file) {
  Credentials credentials = load_as_admitted(file);
  if (!lacks_secret(credentials)) return credentials;
  const std::filesystem::path secret = secret_file_beside(file);
  if (exists(secret)) credentials.secret = load_secret(secret);
  if (PublicHalf::of(credentials.secret) != PublicHalf::of(credentials.certificate)) {
    throw std::runtime_error(fmt::format(
        "{} is for a secret that `lockstep keys make` wrote, and {} is {}; put that one there, or "
        "have another admitted",
        file.string(), secret.string(), exists(secret) ? "another" : "missing"));
  }
  return credentials;
}

Credentials load_as_admitted(const std::filesystem::path& file) {
  const Bytes content = read_node_key(file);
  Reader reader(content);
  auto credentials = reader.take<Credentials>();
  if (!reader.rest().empty()) reader.get(credentials.feeds);
  if (!reader.ok()) throw std::runtime_error(file.string() + " is damaged");
  // The files of earlier releases end before one of these.
  reader.take<KeyNotes>();
  const auto sources_secret = reader.take<std::optional<SecretSeed>>();
  if (reader.ok()) credentials.sources_secret = sources_secret;
  if (lacks_secret(credentials) && credentials.certificate.is_signed_by(credentials.authority))
    return credentials;
  const auto is_whole = [&](const std::string& feed) {
    const Credentials own = credentials.for_feed(feed).value_or(Credentials{});
    return own.certificate.is_signed_by(credentials.authority) &&
           own.certificate.key == own.signing_key().public_key();
  };
  if (!credentials.certificate.is_signed_by(credentials.authority) ||
      credentials.certificate.link_key != credentials.link_key().public_key() ||
      !std::ranges::all_of(credentials.published_feeds(), is_whole)) {
    throw std::runtime_error(file.string() + " has been altered; admit the node again");
  }
  return credentials;
}

void save_credentials(const std::filesystem::path& file, const Credentials& credentials,
                      IfExists if_exists, const KeyNotes& notes) {
  if (lacks_secret(credentials)) {
    // The notes may hold a secret.
    return write_wrapped(file, FileKind::kCertificate, describe(credentials.certificate),
                         encode(credentials, credentials.feeds, KeyNotes{}), if_exists);
  }
  write_wrapped(file, FileKind::kNodeKey, "Secret: " + describe(credentials.certificate),
                encode(credentials, credentials.feeds, notes, credentials.sources_secret),
                if_exists);
}

KeyNotes load_key_notes(const std::filesystem::path& file) {
  const Bytes content = read_node_key(file);
  Reader reader(content);
  reader.take<Credentials>();
  reader.take<std::vector<Certificate>>();
  return decode<KeyNotes>(reader.rest()).value_or(KeyNotes{});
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

Signer load_signer(const std::filesystem::path& file) {
  if (kind_of(file) != FileKind::kNodeKey) return load_authority(file);
  Credentials key = load_credentials(file);
  if (!is_operator(key.certificate.name)) {
    throw std::runtime_error(fmt::format(
        "{} is a node's key, but an admitting key or an operator's is needed here", file.string()));
  }
  if (key.certificate.expires < utc_now()) {
    throw std::runtime_error(fmt::format("{} expired at {}; `lockstep plan` makes a new one",
                                         file.string(), date_text(key.certificate.expires)));
  }
  return key;
}

Credentials checker_for(const Signer& signer) {
  const Authority* authority = std::get_if<Authority>(&signer);
  return authority != nullptr ? authority->admit("", Role::kEdge, {}, {}, {})
                              : std::get<Credentials>(signer);
}

ControlRecord load_revocation(const std::filesystem::path& file) {
  return load<ControlRecord>(file, FileKind::kRevocation);
}

void save_revocation(const std::filesystem::path& file, const ControlRecord& revocation) {
  if (std::filesystem::exists(file)) load_revocation(file);  // Replaces nothing of another kind.
  write_wrapped(file, FileKind::kRevocation, describe(revocation), encode(revocation),
                IfExists::kReplace);
}

std::vector<ControlRecord> load_revocations(const std::filesystem::path& file) {
  return load<std::vector<ControlRecord>>(file, FileKind::kRevocations);
}

std::vector<ControlRecord> load_revocations(const std::filesystem::path& file,
                                            const Credentials& node) {
  std::vector<ControlRecord> records = load_revocations(file);
  for (const ControlRecord& record : records)
    require_genuine(record.kind == RecordKind::kRevocation && record.is_genuine(node), file, node);
  return records;
}

void save_revocations(const std::filesystem::path& file,
                      const std::vector<ControlRecord>& revocations) {
  if (std::filesystem::exists(file)) load_revocations(file);  // Replaces nothing of another kind.
  write_wrapped(file, FileKind::kRevocations, "`lockstep keys show` lists them.",
                encode(revocations), IfExists::kReplace);
}

RightsFile load_rights(const std::filesystem::path& file) {
  RightsFile rights;
  if (kind_of(file) == FileKind::kOldRights) {
    rights.old_pages = load<std::vector<ControlRecord>>(file, FileKind::kOldRights);
  } else {
    rights = unpack<RightsFile>(read_wrapped(file, FileKind::kRights)).value_or(RightsFile{});
  }
  if (!rights.read()) throw std::runtime_error(file.string() + " is damaged");
  return rights;
}

RightsFile load_rights(const std::filesystem::path& file, const Credentials& node) {
  RightsFile rights = load_rights(file);
  require_genuine(rights.is_genuine(node), file, node);
  return rights;
}

void save_rights(const std::filesystem::path& file, const RightsFile& rights) {
  if (std::filesystem::exists(file)) load_rights(file);  // Replaces nothing of another kind.
  write_wrapped(file, FileKind::kRights, "`lockstep keys show` lists them.", pack(rights),
                IfExists::kReplace);
}

std::string describe(const Certificate& certificate) {
  return fmt::format("{} {} of the set {}, issued {}, expires {}",
                     is_operator(certificate.name) ? "operator" : to_string(certificate.role),
                     certificate.name, certificate.feed, date_text(certificate.issued),
                     date_text(certificate.expires));
}

std::string describe(const Credentials& credentials) {
  if (credentials.feeds.empty()) return describe(credentials.certificate);
  return fmt::format("{}, publishes {}", describe(credentials.certificate),
                     fmt::join(credentials.published_feeds(), ", "));
}

}  // namespace lockstep
