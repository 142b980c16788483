#include "core/crypto/cipher.h"

#include <cstring>

namespace lockstep {
namespace {

Gcm::Iv iv_for(std::uint64_t nonce) {
  Gcm::Iv iv{};
  const std::uint64_t big_endian = __builtin_bswap64(nonce);
  std::memcpy(&iv[4], &big_endian, sizeof big_endian);
  return iv;
}

MutableBytes without_tag(MutableBytes text_and_tag) {
  return text_and_tag.first(text_and_tag.size() - kTagBytes);
}

}  // namespace

Cipher::Cipher(const SecretSeed& key) : gcm_(make_ipsec_mb_gcm(key)) {
  if (!gcm_) gcm_ = make_openssl_gcm(key);
}

void Cipher::seal(std::uint64_t nonce, MutableBytes text_and_tag, ByteView associated) {
  gcm_->seal(iv_for(nonce), associated, without_tag(text_and_tag), text_and_tag.last<kTagBytes>());
}

bool Cipher::open(std::uint64_t nonce, MutableBytes text_and_tag, ByteView associated) {
  return text_and_tag.size() >= kTagBytes &&
         gcm_->open(iv_for(nonce), associated, without_tag(text_and_tag),
                    text_and_tag.last<kTagBytes>());
}

}  // namespace lockstep
