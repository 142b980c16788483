#include "core/control/part.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr size_t kMostPages = 32;

/// As in HPKE's base mode, the key is bound to both public keys and to its purpose.
std::optional<Cipher> cipher_for(const std::optional<SecretSeed>& agreed, const PublicKey& sender,
                                 const PublicKey& host) {
  if (!agreed) return std::nullopt;
  return Cipher(keyed_digest(*agreed, encode(std::string("lockstep part"), sender, host)));
}

}  // namespace

std::vector<ControlRecord> seal_part(ByteView content, const Certificate& host,
                                     const SecretSeed& seed, const Signer& signer,
                                     UtcTime version) {
  const ExchangeKey sender(seed);
  Bytes box = encode(sender.public_key());
  Writer(box).raw(content);
  box.resize(box.size() + kTagBytes);
  cipher_for(sender.agree(host.link_key), sender.public_key(), host.link_key)
      .value()
      .seal(0, MutableBytes(box).subspan(sizeof(PublicKey)));

  // Each page begins with how many there are.
  const size_t room = page_room(signer) - 1;
  const size_t count = (box.size() + room - 1) / room;
  if (count > kMostPages) {
    throw std::runtime_error(
        fmt::format("the settings of {} take over {} KB, the most that is sent", host.name,
                    kMostPages * room / 1000));
  }
  std::vector<ControlRecord> pages;
  for (size_t number = 0; number < count; ++number) {
    ControlRecord& page =
        pages.emplace_back(ControlRecord{.kind = RecordKind::kPart,
                                         .subject = fmt::format("{}/{:02}", host.name, number),
                                         .version = version,
                                         .argument = std::string(1, static_cast<char>(count))});
    page.argument += text_of(box).substr(number * room, room);
    page.sign_as(signer);
  }
  return pages;
}

std::optional<SealedPart> SealedPart::from_pages(RecordSet::Range pages,
                                                 const RecordSet::Applied& applied) {
  const ControlRecord* latest = nullptr;
  for (const auto& [key, entry] : pages) {
    if (applied.covers(entry.record) &&
        (latest == nullptr || entry.record.version > latest->version))
      latest = &entry.record;
  }
  if (latest == nullptr || latest->argument.empty()) return std::nullopt;
  const ControlRecord& first = *latest;
  SealedPart part{first.version, first.signed_by()};
  if (first.issuer) part.signer_issued = first.issuer->issued;
  part.is_outdated = part.version < applied.by_anyone;
  int count = 0;
  // A longer part that came before leaves pages behind.
  for (const auto& [key, entry] : pages) {
    if (entry.record.version != part.version || entry.record.argument.empty()) continue;
    Writer(part.box).raw(bytes_of(entry.record.argument).subspan(1));
    ++count;
  }
  return count == first.argument[0] ? std::optional(std::move(part)) : std::nullopt;
}

std::optional<Bytes> SealedPart::open(const Credentials& host) const {
  Reader reader(box);
  const auto sender = reader.take<PublicKey>();
  Bytes content(reader.rest().begin(), reader.rest().end());
  auto cipher = cipher_for(host.link_key().agree(sender), sender, host.certificate.link_key);
  if (!cipher || content.size() < kTagBytes || !cipher->open(0, content)) return std::nullopt;
  content.resize(content.size() - kTagBytes);
  return content;
}

}  // namespace lockstep
