#include "core/enrol/code.h"

#include <fmt/format.h>
#include <sodium/utils.h>

#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep folder";

struct Contents {
  SecretSeed salt;
  PublicKey authority{};
  HostFolder folder;
  Signature signature{};

  [[nodiscard]] Bytes signed_part() const { return pack(folder, salt); }
  static auto fields(auto& self) {
    return std::tie(self.salt, self.authority, self.folder, self.signature);
  }
};

}  // namespace

EnrolmentCode::EnrolmentCode(const SecretSeed& salt, const PublicKey& authority)
    : bits_(Reader(keyed_digest(salt, authority)).take<Bits>()) {}

// As HKDF: extract with a fixed salt, and expand by one block.
SecretSeed EnrolmentCode::key_for(std::string_view use) const {
  return keyed_digest(keyed_digest(digest_of(bytes_of("lockstep code")), bits_), bytes_of(use));
}

std::pair<EnrolmentCode, Ticket> EnrolmentCode::issue(const Authority& authority,
                                                      const Certificate& host,
                                                      const HostFolder& folder, UtcTime expires,
                                                      const SecretSeed& seed) {
  const SigningKey admitting_key(authority.secret);
  Contents contents{seed, admitting_key.public_key(), folder};
  contents.signature = admitting_key.sign(kPurpose, contents.signed_part());
  const EnrolmentCode code(seed, contents.authority);
  Ticket ticket{host.name, SigningKey(code.key_for("claim")).public_key(), host.issued, expires,
                pack(contents)};
  ticket.box.resize(ticket.box.size() + kTagBytes);
  if (ticket.box.size() > kLongestBox)
    throw std::runtime_error(fmt::format("the files of {} take over 1 MB", host.name));
  Cipher(code.key_for("box")).seal(0, ticket.box);
  ticket.sign_as(authority);
  return {code, std::move(ticket)};
}

std::optional<EnrolmentCode> EnrolmentCode::parse(std::string_view text) {
  Bits bits{};
  size_t length = 0;
  const bool is_hex = sodium_hex2bin(bits.data(), bits.size(), text.data(), text.size(), "- ",
                                     &length, nullptr) == 0;
  return is_hex && length == bits.size() ? std::optional(EnrolmentCode(bits)) : std::nullopt;
}

std::string EnrolmentCode::text() const {
  std::string text;
  for (size_t at = 0; at < bits_.size(); at += 2)
    text += fmt::format("{}{:02x}{:02x}", at == 0 ? "" : "-", bits_.at(at), bits_.at(at + 1));
  return text;
}

Claim EnrolmentCode::claim(const PublicHalf& own) const {
  return Claim::by(SigningKey(key_for("claim")), own);
}

std::optional<HostFolder> EnrolmentCode::open(Bytes box) const {
  if (box.size() < kTagBytes || !Cipher(key_for("box")).open(0, box)) return std::nullopt;
  box.resize(box.size() - kTagBytes);
  const std::optional<Contents> contents = unpack<Contents>(box);
  if (!contents || EnrolmentCode(contents->salt, contents->authority).bits_ != bits_ ||
      !verify(contents->authority, kPurpose, contents->signed_part(), contents->signature))
    return std::nullopt;
  return contents->folder;
}

}  // namespace lockstep
