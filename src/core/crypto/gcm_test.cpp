#include "core/crypto/gcm.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

Bytes random_bytes(Random& random, size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = random.next();
  return bytes;
}

TEST(Gcm, EitherLibraryOpensWhatTheOtherSealedAndNothingElse) {
  const SecretSeed key = Digest{7, 8, 9};
  std::shared_ptr<Gcm> sealer = make_openssl_gcm(key);
  std::shared_ptr<Gcm> opener = make_ipsec_mb_gcm(key);
  if (!opener) GTEST_SKIP() << "this processor has only OpenSSL's";
  Random random(1);
  for (size_t round = 0; round < 3000; ++round, std::swap(sealer, opener)) {
    const Gcm::Iv iv{static_cast<std::uint8_t>(round), static_cast<std::uint8_t>(round >> 8U)};
    const Bytes associated = random_bytes(random, random.below(3) * 16);
    const Bytes plain = random_bytes(random, round / 2);
    if (round % 7 == 0) opener = opener->clone();
    Bytes text = plain;
    std::array<std::uint8_t, kTagBytes> tag{};
    sealer->seal(iv, associated, text, tag);

    Bytes copy = text;
    auto wrong_tag = tag;
    wrong_tag[random.below(kTagBytes)] ^= 1U;
    ASSERT_FALSE(opener->open(iv, associated, copy, wrong_tag));
    ASSERT_TRUE(opener->open(iv, associated, text, tag));
    ASSERT_EQ(text, plain);
  }
}

}  // namespace
}  // namespace lockstep
