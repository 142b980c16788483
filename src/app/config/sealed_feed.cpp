#include "app/config/sealed_feed.h"

#include "app/keys/files.h"
#include "core/crypto/cipher.h"
#include "core/log/format.h"

namespace lockstep {
namespace {

Digest key_of(const std::string& pass) {
  return digest_of(bytes_of("lockstep sealed feed " + pass));
}

}  // namespace

std::string SealedFeed::seal(const std::string& pass) const {
  Bytes box = pack(*this);
  // The nonce follows from the content, so none is used for two.
  const Digest mark = keyed_digest(digest_of(key_of(pass)), box);
  const auto nonce = Reader(mark).take<std::uint64_t>();
  box.resize(box.size() + kTagBytes);
  Cipher(key_of(pass)).seal(nonce, box);
  std::string text = to_base64_lines(pack(nonce, box));
  std::erase(text, '\n');
  return text;
}

std::optional<SealedFeed> SealedFeed::open(const std::string& sealed, const std::string& pass) {
  const Bytes bytes = from_base64_lines(sealed);
  LogUnpacker reader(bytes);
  std::uint64_t nonce = 0;
  Bytes box;
  reader.get(nonce);
  reader.get(box);
  if (box.size() < kTagBytes || !Cipher(key_of(pass)).open(nonce, box)) return std::nullopt;
  return unpack<SealedFeed>(box);
}

}  // namespace lockstep
