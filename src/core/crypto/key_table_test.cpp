#include "core/crypto/key_table.h"

#include <gtest/gtest.h>
#include <sodium.h>

#include "core/base/codec.h"
#include "core/base/random.h"
#include "core/crypto/verifying_key.h"

namespace lockstep {
namespace {

using Encoded = std::array<std::uint8_t, 32>;

constexpr Encoded kNeutral{1};
/// Its y is 0.
constexpr Encoded kOfOrderFour{};

Encoded sum_of(const Encoded& one, const Encoded& other) {
  Encoded sum{};
  EXPECT_EQ(crypto_core_ed25519_add(sum.data(), one.data(), other.data()), 0);
  return sum;
}

Encoded times_base(const Encoded& scalar) {
  Encoded point{};
  EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()), 0);
  return point;
}

/// A signer who picks its own nonces and points, as a dishonest source could.
class KeyTableTest : public testing::Test {
 protected:
  Bytes random_bytes(size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.below(256));
    return bytes;
  }

  Encoded random_scalar() {
    Encoded scalar{};
    crypto_core_ed25519_scalar_reduce(scalar.data(), random_bytes(64).data());
    return scalar;
  }

  void change_key() {
    secret = random_scalar();
    key = times_base(secret);
    table = KeyTable::of(key);
  }

  [[nodiscard]] Signature sign(const Encoded& nonce, const Encoded& commitment) const {
    Bytes hashed(commitment.begin(), commitment.end());
    hashed.insert(hashed.end(), key.begin(), key.end());
    hashed.insert(hashed.end(), text.begin(), text.end());
    std::array<std::uint8_t, 64> hash{};
    crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
    Encoded response{};
    crypto_core_ed25519_scalar_reduce(response.data(), hash.data());
    crypto_core_ed25519_scalar_mul(response.data(), response.data(), secret.data());
    Signature signature{};
    std::ranges::copy(commitment, signature.begin());
    crypto_core_ed25519_scalar_add(&signature[32], response.data(), nonce.data());
    return signature;
  }

  Signature sign_honestly() {
    const Encoded nonce = random_scalar();
    return sign(nonce, times_base(nonce));
  }

  void expect_both_say(bool is_valid, const Signature& signature) const {
    EXPECT_EQ(crypto_sign_verify_detached(signature.data(), text.data(), text.size(), key.data()),
              is_valid ? 0 : -1);
    EXPECT_EQ(table->verify(text, signature), is_valid);
  }

  void SetUp() override { change_key(); }

  Random random{1};
  Encoded secret{};
  PublicKey key{};
  std::shared_ptr<const KeyTable> table;
  Bytes text = random_bytes(100);
};

TEST_F(KeyTableTest, AcceptsEveryHonestSignature) {
  for (int round = 0; round < 2000; ++round) {
    if (round % 100 == 0) change_key();
    text = random_bytes(1 + random.below(300));
    expect_both_say(true, sign_honestly());
  }
}

TEST_F(KeyTableTest, RefusesAChangeOfAnyBit) {
  Signature signature = sign_honestly();
  for (const MutableBytes bytes : {MutableBytes(signature), MutableBytes(text)}) {
    for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= 1U << (bit % 8);
      expect_both_say(false, signature);
      bytes[bit / 8] ^= 1U << (bit % 8);
    }
  }
  expect_both_say(true, signature);
  change_key();
  expect_both_say(false, signature);
}

TEST_F(KeyTableTest, RefusesAResponseToWhichTheOrderIsAdded) {
  Encoded order{};
  crypto_core_ed25519_scalar_negate(order.data(), Encoded{1}.data());
  sodium_increment(order.data(), order.size());
  Signature signature = sign_honestly();
  for (int times = 1; times < 16; ++times) {
    sodium_add(&signature[32], order.data(), order.size());
    expect_both_say(false, signature);
  }
}

// A check that clears the cofactor would accept these, and so play what another edge refuses.
TEST_F(KeyTableTest, RefusesACommitmentWithAPartOfSmallOrder) {
  const Encoded nonce = random_scalar();
  Encoded small = kNeutral;
  for (int times = 1; times <= 4; ++times) {
    small = sum_of(small, kOfOrderFour);
    expect_both_say(small == kNeutral, sign(nonce, sum_of(times_base(nonce), small)));
    expect_both_say(false, sign({}, small));
  }
  EXPECT_EQ(small, kNeutral);
}

TEST_F(KeyTableTest, IsNotMadeForAKeyOfAnotherOrder) {
  EXPECT_EQ(KeyTable::of(kNeutral), nullptr);
  EXPECT_EQ(KeyTable::of(kOfOrderFour), nullptr);
  EXPECT_EQ(KeyTable::of(sum_of(key, kOfOrderFour)), nullptr);
  EXPECT_EQ(KeyTable::of(sum_of(key, sum_of(kOfOrderFour, kOfOrderFour))), nullptr);
  EXPECT_EQ(KeyTable::of(Encoded{2}), nullptr);
}

TEST_F(KeyTableTest, AKeyAnswersAlikeBeforeAndAfterItHasOne) {
  VerifyingKey verifying(key);
  for (int round = 0; round < 200; ++round) {
    const Bytes message = random_bytes(20);
    text = encode(std::string("test"));
    text.insert(text.end(), message.begin(), message.end());
    const Signature signature = sign_honestly();
    EXPECT_FALSE(verifying.verify("other", message, signature));
    EXPECT_TRUE(verifying.verify("test", message, signature));
  }
}

}  // namespace
}  // namespace lockstep
