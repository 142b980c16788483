#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/crypto/noise.h"
#include "core/crypto/record.h"

namespace lockstep {
namespace {

SecretSeed filled_with(std::uint8_t byte) {
  SecretSeed seed{};
  seed.fill(byte);
  return seed;
}

std::string hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

class NoiseTest : public testing::Test {
 protected:
  const ExchangeKey initiator_key{filled_with(1)};
  const ExchangeKey responder_key{filled_with(3)};
  NoiseHandshake initiator =
      NoiseHandshake::initiate(bytes_of("prologue"), ExchangeKey(filled_with(2)));
  NoiseHandshake responder = NoiseHandshake::respond(
      bytes_of("prologue"), ExchangeKey(filled_with(4)), initiator.ephemeral());
};

// The expected bytes come from dissononce 0.34.3, given the same keys.
TEST_F(NoiseTest, MatchesAnIndependentImplementation) {
  const Bytes response = responder.write_response(responder_key, bytes_of("second")).value();
  EXPECT_EQ(hex(response),
            "ac01b2209e86354fb853237b5de0f4fab13c7fcbf433a61c019369617fecf10bd4c9856676fde558f69b93"
            "47b4f34194bf4af4b72afef9b550038a764652bcd495b41fca20be2eaa9d910a2a58859fcb6eb290e3017d"
            "827e1a1bdf10eaa000bb79291c57b45a");
  EXPECT_EQ(text_of(initiator.read_response(response).value()), "second");
  const Bytes finish = initiator.write_finish(initiator_key, bytes_of("third")).value();
  EXPECT_EQ(hex(finish),
            "599b61d8987775d21570135cae3d36e5cdf4629e9dd0f9506de827d8ee9e17ed8c12c7f17746a41258fb26"
            "0e902daf84e3725faf1c1c5969dbed3844dcf0892b0f3cb2d1d6");
  EXPECT_EQ(text_of(responder.read_finish(finish).value()), "third");
  EXPECT_EQ(responder.their_identity(), initiator_key.public_key());
  EXPECT_EQ(initiator.their_identity(), responder_key.public_key());

  Bytes data{'d', 'a', 't', 'a'};
  data.resize(4 + kTagBytes);
  Cipher(initiator.split().sending).seal(1, data);
  EXPECT_EQ(hex(data), "47c065daa4435d677622f3d0b93be3823b25c798");
  EXPECT_TRUE(Cipher(responder.split().receiving).open(1, data));
}

TEST_F(NoiseTest, ADamagedMessageIsRefusedAndSpoilsNothing) {
  const Bytes response = responder.write_response(responder_key, bytes_of("second")).value();
  for (size_t at = 0; at < response.size(); ++at) {
    Bytes damaged = response;
    damaged[at] ^= 1U;
    EXPECT_FALSE(initiator.read_response(damaged));
    EXPECT_FALSE(initiator.read_response(ByteView(response).first(at)));
  }
  EXPECT_TRUE(initiator.read_response(response));
}

TEST_F(NoiseTest, RefusesAWeakKey) {
  EXPECT_FALSE(NoiseHandshake::respond({}, ExchangeKey(filled_with(4)), PublicKey{})
                   .write_response(responder_key, {}));
}

TEST(Signatures, BindKeyPurposeAndMessageEvenWhenRemembered) {
  const SigningKey key(filled_with(1));
  const Signature signature = key.sign("frame", bytes_of("text"));
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(verify(key.public_key(), "frame", bytes_of("text"), signature));
    EXPECT_FALSE(verify(key.public_key(), "framet", bytes_of("ext"), signature));
    EXPECT_FALSE(verify(key.public_key(), "frame", bytes_of("next"), signature));
    EXPECT_FALSE(
        verify(SigningKey(filled_with(2)).public_key(), "frame", bytes_of("text"), signature));
  }
}

TEST(ControlRecords, OnlyASourceSignsControlsAndOnlyTheAuthorityRevokes) {
  const Authority authority{"cup", filled_with(1)};
  const Authority stranger{"cup", filled_with(2)};
  const auto admit = [](const Authority& by, Role role) {
    return by.admit("node", role, filled_with(3), {}, {});
  };
  const Credentials ours = admit(authority, Role::kEdge);
  const auto passes = [&](RecordKind kind, const Credentials& signer) {
    ControlRecord record{.kind = kind};
    record.sign_as(signer);
    return record.is_genuine(ours);
  };
  EXPECT_TRUE(passes(RecordKind::kBan, admit(authority, Role::kSource)));
  EXPECT_FALSE(passes(RecordKind::kBan, admit(authority, Role::kRelay)));
  EXPECT_FALSE(passes(RecordKind::kBan, admit(stranger, Role::kSource)));
  EXPECT_FALSE(passes(RecordKind::kRevocation, admit(authority, Role::kSource)));
  Credentials promoted = ours;
  promoted.certificate.role = Role::kSource;
  EXPECT_FALSE(passes(RecordKind::kBan, promoted));
  EXPECT_TRUE(ControlRecord::revocation(authority, "edge", {}).is_genuine(ours));
  EXPECT_FALSE(ControlRecord::revocation(stranger, "edge", {}).is_genuine(ours));
}

}  // namespace
}  // namespace lockstep
