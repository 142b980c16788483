#include "core/control/part.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr size_t kMostPages = 4096;
/// Stored parts of up to so many pages have a heading of one byte.
constexpr size_t kMostPagesOfShortPart = 64;
constexpr size_t kLongestHeading = 3;

/// Each page begins with how many there are.
std::string heading_for(size_t count) {
  return std::string(text_of(count <= kMostPagesOfShortPart
                                 ? encode(static_cast<std::uint8_t>(count))
                                 : encode(std::uint8_t{0}, static_cast<std::uint16_t>(count))));
}

/// As in HPKE's base mode, the key is bound to both public keys and to its purpose.
std::optional<Cipher> cipher_for(const std::optional<SecretSeed>& agreed, const PublicKey& sender,
                                 const PublicKey& host) {
  if (!agreed) return std::nullopt;
  return Cipher(keyed_digest(*agreed, encode(std::string("lockstep part"), sender, host)));
}

}  // namespace

std::optional<Bytes> seal_box(ByteView content, const PublicKey& link_key, const SecretSeed& seed) {
  const ExchangeKey sender(seed);
  std::optional<Cipher> cipher = cipher_for(sender.agree(link_key), sender.public_key(), link_key);
  if (!cipher) return std::nullopt;
  Bytes box = encode(sender.public_key());
  Writer(box).raw(content);
  box.resize(box.size() + kTagBytes);
  cipher->seal(0, MutableBytes(box).subspan(sizeof(PublicKey)));
  return box;
}

std::vector<ControlRecord> seal_part(ByteView content, const Certificate& host,
                                     const SecretSeed& seed, const Signer& signer,
                                     UtcTime version) {
  const Bytes box = seal_box(content, host.link_key, seed).value();
  const size_t room = page_room(signer) - kLongestHeading;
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
                                         .argument = heading_for(count)});
    page.argument += text_of(box).substr(number * room, room);
    page.sign_as(signer);
  }
  return pages;
}

std::optional<SealedPart> SealedPart::from_pages(std::span<const ControlRecord> pages) {
  if (pages.empty()) return std::nullopt;
  const ControlRecord& first = pages.front();
  SealedPart part{first.version, first.signed_by()};
  if (first.issuer) part.signer_issued = first.issuer->issued;
  const std::string heading = heading_for(pages.size());
  for (const ControlRecord& page : pages) {
    if (page.kind != RecordKind::kPart || page.version != part.version ||
        page.issuer != first.issuer || !page.argument.starts_with(heading)) {
      return std::nullopt;
    }
    Writer(part.box).raw(bytes_of(page.argument).subspan(heading.size()));
  }
  return part;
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
