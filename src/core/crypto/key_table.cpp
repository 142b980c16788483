#include "core/crypto/key_table.h"

#include <decaf/ed255.h>
#include <sodium.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "core/base/prefetch.h"

namespace lockstep {
namespace {

using Point = decaf_255_point_s;
using Encoded = std::array<std::uint8_t, 32>;

/// A scalar below the group's order has 253 bits, and signed digits may carry into one more.
constexpr unsigned kScalarBits = 254;
constexpr Encoded kNeutralPoint{1};

/// An eighth of `encoded`, since libdecaf's decoding and encoding together multiply by eight. That
/// drops any part of small order, so there is none unless the point is of the group's prime order.
std::optional<Point> eighth_of(const Encoded& encoded) {
  static_assert(DECAF_255_EDDSA_DECODE_RATIO * DECAF_255_EDDSA_ENCODE_RATIO == 8);
  Point point{};
  if (decaf_255_point_decode_like_eddsa_and_mul_by_ratio(&point, encoded.data()) != DECAF_SUCCESS)
    return std::nullopt;
  decaf_255_scalar_s eighth = *decaf_255_scalar_one;
  for (int halved = 0; halved < 3; ++halved) decaf_255_scalar_halve(&eighth, &eighth);
  decaf_255_point_scalarmul(&point, &point, &eighth);
  Encoded again{};
  decaf_255_point_mul_by_ratio_and_encode_like_eddsa(again.data(), &point);
  if (again != encoded || again == kNeutralPoint) return std::nullopt;
  return point;
}

/// For each digit of a scalar, every multiple of one point that the digit can stand for.
template <unsigned kDigitBits>
class Multiples {
 public:
  explicit Multiples(const Point& point) : table_(kDigits * kRow) {
    Point power = point;
    for (size_t row = 0; row < table_.size(); row += kRow) {
      table_[row] = power;
      for (size_t at = row + 1; at < row + kRow; ++at)
        decaf_255_point_add(&table_[at], &table_[at - 1], &power);
      decaf_255_point_double(&power, &table_[row + kRow - 1]);
    }
  }

  static constexpr size_t kDigits = (kScalarBits + kDigitBits - 1) / kDigitBits;
  using Digits = std::array<int, kDigits>;

  /// `scalar` is below the group's order. The entries that it picks are fetched ahead.
  [[nodiscard]] Digits digits_of(const Encoded& scalar) const {
    const auto byte = [&](size_t at) { return at < scalar.size() ? unsigned{scalar[at]} : 0U; };
    Digits digits{};
    int carry = 0;
    for (size_t place = 0; place < kDigits; ++place) {
      const size_t bit = place * kDigitBits;
      const unsigned bits = (byte(bit / 8) | (byte((bit / 8) + 1) << 8U)) >> (bit % 8);
      const int digit = static_cast<int>(bits % (2 * kRow)) + carry;
      carry = digit > static_cast<int>(kRow) ? 1 : 0;
      digits[place] = digit - (carry * static_cast<int>(2 * kRow));
      if (digits[place] != 0) prefetch(&entry(place, digits[place]), sizeof(Point));
    }
    return digits;
  }

  void add_to(Point& sum, const Digits& digits) const {
    for (size_t place = 0; place < kDigits; ++place) {
      if (digits[place] > 0) decaf_255_point_add(&sum, &sum, &entry(place, digits[place]));
      if (digits[place] < 0) decaf_255_point_sub(&sum, &sum, &entry(place, digits[place]));
    }
  }

 private:
  static_assert(kDigitBits <= 9, "a digit must lie within two bytes");
  static constexpr size_t kRow = size_t{1} << (kDigitBits - 1);

  [[nodiscard]] const Point& entry(size_t place, int digit) const {
    return table_[(place * kRow) + std::abs(digit) - 1];
  }

  std::vector<Point> table_;
};

/// One for the process, so it can be larger than a key's.
const Multiples<8>& base_multiples() {
  static const Multiples<8> multiples([] {
    constexpr Encoded kOne{1};
    Encoded base{};
    std::ignore = crypto_scalarmult_ed25519_base_noclamp(base.data(), kOne.data());
    return eighth_of(base).value();
  }());
  return multiples;
}

/// The standard's k, which binds the signature's first half to the key and the text.
Encoded challenge_of(const Signature& signature, const PublicKey& key, ByteView text) {
  crypto_hash_sha512_state state;
  std::array<std::uint8_t, crypto_hash_sha512_BYTES> hash{};
  crypto_hash_sha512_init(&state);
  crypto_hash_sha512_update(&state, signature.data(), sizeof(Encoded));
  crypto_hash_sha512_update(&state, key.data(), key.size());
  crypto_hash_sha512_update(&state, text.data(), text.size());
  crypto_hash_sha512_final(&state, hash.data());
  Encoded challenge{};
  crypto_core_ed25519_scalar_reduce(challenge.data(), hash.data());
  return challenge;
}

class Table final : public KeyTable {
 public:
  Table(const PublicKey& key, const Point& eighth) : key_(key), multiples_(eighth) {}

  [[nodiscard]] bool verify(ByteView text, const Signature& signature) const override {
    Encoded response{};
    std::copy_n(signature.begin() + sizeof(Encoded), response.size(), response.begin());
    // Otherwise anyone could make a second signature, by adding the group's order.
    decaf_255_scalar_s scalar{};
    if (decaf_255_scalar_decode(&scalar, response.data()) != DECAF_SUCCESS) return false;

    const auto of_base = base_multiples().digits_of(response);
    const auto of_key = multiples_.digits_of(challenge_of(signature, key_, text));
    Point sum = *decaf_255_point_identity;
    multiples_.add_to(sum, of_key);
    decaf_255_point_negate(&sum, &sum);
    base_multiples().add_to(sum, of_base);
    Encoded commitment{};
    decaf_255_point_mul_by_ratio_and_encode_like_eddsa(commitment.data(), &sum);
    // libsodium refuses points of small order, and this is the only one that the sum can be.
    return commitment != kNeutralPoint &&
           std::equal(commitment.begin(), commitment.end(), signature.begin());
  }

 private:
  PublicKey key_;
  Multiples<5> multiples_;
};

}  // namespace

std::shared_ptr<const KeyTable> KeyTable::of(const PublicKey& key) {
  // libsodium's own test of a point passes one with a part of order two, unless it is patched.
  const std::optional<Point> eighth = eighth_of(key);
  return eighth ? std::make_shared<Table>(key, *eighth) : nullptr;
}

}  // namespace lockstep
