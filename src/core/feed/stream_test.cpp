#include "core/feed/stream.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Delivery kHonest{LocalTime{}, node_id("honest")};
constexpr Delivery kRogue{LocalTime{}, node_id("rogue")};

class StreamTest : public testing::Test {
 protected:
  void deliver(size_t at, const Delivery& delivery = kHonest) {
    stream.add_symbol(delivery, kFirstCount + at, feed.symbols[at]);
  }
  [[nodiscard]] std::vector<Seq> missing() const { return stream.missing(); }
  void expect_every_frame() {
    ASSERT_EQ(log.verified.size(), feed.frames.size());
    for (const FramePtr& frame : log.verified) {
      EXPECT_EQ(frame->bytes, feed.frames[frame->number].bytes);
    }
  }

  test::TestFeed feed;
  test::FrameLog log;
  Stream stream{feed.signed_epoch, log};
};

TEST_F(StreamTest, FramesComeOutOnceWhateverTheOrderOfTheirSymbols) {
  for (const size_t size : {188, 1153, 1154, 20'000, 300'000}) feed.add_frame(size);
  for (size_t at = feed.symbols.size(); at-- > 0;) {
    deliver(at);
    deliver(at);
  }
  expect_every_frame();
  EXPECT_THAT(missing(), IsEmpty());
}

class StreamFromSignerTest : public StreamTest {
 protected:
  /// Of one symbol each, so that a frame's number is its symbol's place.
  void add_frames(size_t count) {
    while (feed.frames.size() < count) feed.add_frame(188);
  }
  void spoil(size_t at) { feed.symbols[at][SymbolHeader::kBytes] ^= 1U; }
  [[nodiscard]] bool is_verified(size_t at) const {
    const Stream::Slot* slot = stream.find(kFirstCount + at);
    return slot != nullptr && slot->verified;
  }

  Delivery signer{LocalTime{}, feed.source.certificate.id()};
};

TEST_F(StreamFromSignerTest, AnEdgeChecksEverySignature) {
  add_frames(3);
  spoil(2);
  for (size_t at = 0; at < 3; ++at) deliver(at, signer);
  EXPECT_EQ(log.verified.size(), 2);
  EXPECT_THAT(log.blamed, ElementsAre(signer.from));
}

TEST_F(StreamFromSignerTest, AStandbyIsGivenEveryFrame) {
  log.own_role = Role::kSource;
  add_frames(3);
  for (size_t at = 0; at < 3; ++at) deliver(at, signer);
  expect_every_frame();
  EXPECT_EQ(log.verified.back()->digest, feed.frames.back().digest);
}

TEST_F(StreamFromSignerTest, ARelayOpensFewFramesUntilItFindsThatTheSourceSignsWrongly) {
  log.own_role = Role::kRelay;
  add_frames(70);
  for (size_t at = 60; at < 70; ++at) spoil(at);
  for (size_t at = 0; at < 70; ++at) deliver(at, signer);
  EXPECT_EQ(log.verified.size(), 1);
  for (size_t at = 0; at < 70; ++at) EXPECT_EQ(is_verified(at), at < 64) << at;
  EXPECT_THAT(log.blamed, testing::AllOf(testing::SizeIs(6), testing::Each(signer.from)));
}

TEST_F(StreamFromSignerTest, ARelayChecksWhatAnotherSuppliersSymbolHasHelpedToRebuild) {
  log.own_role = Role::kRelay;
  feed.add_frame(188);
  feed.add_frame(2000);
  deliver(0, signer);
  // Each group rebuilds one symbol from the last, until far beyond any one group's reach.
  const size_t step = kMaxGroupSpan / 2;
  while (feed.symbols.size() < 2 + (4 * step)) feed.add_frame(188);
  std::vector<std::vector<Seq>> groups;
  std::vector<Bytes> parities;
  for (size_t at = 1; at < 1 + (4 * step); at += step) {
    groups.push_back({kFirstCount + at, kFirstCount + at + step});
    parities.push_back(feed.parity(groups.back(), 0));
  }
  spoil(1);
  deliver(1, kRogue);
  deliver(3, signer);
  for (size_t group = 0; group < groups.size(); ++group) {
    stream.add_parity(signer, groups[group], 0, parities[group]);
    EXPECT_FALSE(is_verified(groups[group].back() - kFirstCount));
  }
}

TEST_F(StreamTest, AnyRowsOfAGroupReplaceAsManyLostMembers) {
  while (feed.symbols.size() < 100) feed.add_frame(9000);
  std::vector<Seq> members(feed.symbols.size());
  std::iota(members.begin(), members.end(), kFirstCount);
  size_t lost = 0;
  for (size_t at = 0; at < members.size(); ++at) {
    if (feed.random.chance(0.4)) {
      ++lost;
    } else {
      deliver(at);
    }
  }
  for (size_t row = 0; row < lost; ++row) {
    const auto scattered = static_cast<std::uint8_t>(200 + (row * 3));
    stream.add_parity(kHonest, members, scattered, feed.parity(members, scattered));
    EXPECT_EQ(missing().size(), lost - row - 1);
  }
  expect_every_frame();
}

TEST_F(StreamTest, WhatIsAskedForAfterTooLittleParityIsEnough) {
  for (int frame = 0; frame < 4; ++frame) feed.add_frame(5000);
  const std::vector<Seq> first_group{kFirstCount + 1, kFirstCount + 4, kFirstCount + 9};
  const std::vector<Seq> second_group{kFirstCount + 4, kFirstCount + 9, kFirstCount + 12};
  for (size_t at = 0; at < feed.symbols.size(); ++at) {
    if (at != 1 && at != 4 && at != 9 && at != 12) deliver(at);
  }
  stream.add_parity(kHonest, first_group, 0, feed.parity(first_group, 0));
  stream.add_parity(kHonest, second_group, 1, feed.parity(second_group, 1));

  ASSERT_THAT(missing(), ElementsAre(kFirstCount + 1, kFirstCount + 4));
  deliver(4);
  deliver(1);
  expect_every_frame();
}

TEST_F(StreamTest, AnAlteredFrameIsBlamedOnItsSupplierAndAskedForAgain) {
  feed.add_frame(3000);
  Bytes altered = feed.symbols[1];
  altered[500] ^= 1U;
  deliver(0, kRogue);
  stream.add_symbol(kRogue, kFirstCount + 1, altered);
  deliver(2, kRogue);
  EXPECT_THAT(log.verified, IsEmpty());
  EXPECT_THAT(log.blamed, ElementsAre(kRogue.from));
  EXPECT_EQ(missing().size(), 3);

  for (size_t at = 0; at < 3; ++at) deliver(at);
  expect_every_frame();
}

TEST_F(StreamTest, OfSeveralSuppliersOnlyTheOneThatLiedIsBlamed) {
  feed.add_frame(3000);
  Bytes altered = feed.symbols[1];
  altered[500] ^= 1U;
  deliver(0);
  stream.add_symbol(kRogue, kFirstCount + 1, altered);
  deliver(2);
  EXPECT_THAT(log.blamed, IsEmpty());

  for (size_t at = 0; at < 3; ++at) deliver(at);
  expect_every_frame();
  EXPECT_THAT(log.blamed, ElementsAre(kRogue.from));
}

TEST_F(StreamTest, SymbolsThatDoNotFitTogetherBecomeHolesAgain) {
  feed.add_frame(3000);
  deliver(0, kRogue);
  stream.add_symbol(kRogue, kFirstCount + 1, feed.symbols[2]);
  EXPECT_THAT(log.blamed, ElementsAre(kRogue.from));
  for (size_t at = 0; at < 3; ++at) deliver(at);
  expect_every_frame();
}

TEST_F(StreamTest, AFrameSignedForAnotherEpochIsRejected) {
  test::TestFeed other(8);
  other.add_frame(500);
  stream.add_symbol(kRogue, kFirstCount, other.symbols[0]);
  EXPECT_THAT(log.verified, IsEmpty());
  EXPECT_THAT(log.blamed, ElementsAre(kRogue.from));
}

TEST_F(StreamTest, HolesPastTheirDeadlineAreGivenUp) {
  for (int frame = 0; frame < 4; ++frame) feed.add_frame(2000);
  for (const size_t at : {1, 2, 3, 5, 6, 7}) deliver(at);
  stream.expire(feed.frames[1].deadline());
  EXPECT_THAT(missing(), ElementsAre(kFirstCount + 4));
}

TEST_F(StreamTest, AnUnsignedHeaderMakesItGiveUpNothing) {
  for (int frame = 0; frame < 4; ++frame) feed.add_frame(2000);
  deliver(0);
  stream.add_symbol(kRogue, kFirstCount + 6, feed.symbols[0]);
  stream.expire(feed.frames[1].deadline());
  EXPECT_EQ(missing().size(), 5);
}

TEST_F(StreamTest, HeadersThatDisagreeWithTheSignatureAreBlamed) {
  feed.add_frame(500);
  Bytes altered = feed.symbols[0];
  altered[8] = altered[9] = 0;
  stream.add_symbol(kRogue, kFirstCount, altered);
  EXPECT_THAT(log.blamed, ElementsAre(kRogue.from));
  deliver(0);
  expect_every_frame();
}

TEST_F(StreamTest, SoIsAFalseKeyframeBitInOneSymbolOrInAll) {
  for (const bool keyframe : {false, true}) {
    for (const size_t first_altered : {0, 1}) {
      const size_t first = feed.symbols.size();
      feed.add_frame(2000, keyframe);
      for (size_t at = first; at < feed.symbols.size(); ++at) {
        Bytes altered = feed.symbols[at];
        Reader reader(altered);
        SymbolHeader header = SymbolHeader::read(reader, feed.frames.back().capture);
        header.keyframe = at >= first + first_altered ? !keyframe : keyframe;
        Bytes head;
        Writer writer(head);
        header.write(writer);
        std::ranges::copy(head, altered.begin());
        stream.add_symbol(kRogue, kFirstCount + at, altered);
      }
      EXPECT_THAT(std::exchange(log.blamed, {}), ElementsAre(kRogue.from));
      for (size_t at = first; at < feed.symbols.size(); ++at) deliver(at);
    }
  }
  expect_every_frame();
}

TEST_F(StreamTest, ANumberFarAheadOfTheBeaconTakesNoRoom) {
  feed.add_frame(500);
  stream.add_symbol(kRogue, kFirstCount + 1'000'000, feed.symbols[0]);
  EXPECT_EQ(stream.end_seq(), kFirstCount);
}

TEST(ParityRows, MatchTheBinomialLaw) {
  // The least n for which n packets at 30% loss bring `members` through 999 times in 1,000.
  for (const auto& [members, packets] : {std::pair{1, 6}, {2, 9}, {3, 11}, {12, 28}, {64, 113}}) {
    EXPECT_EQ(members + parity_rows_needed(members, 0.3, 0.001), packets);
  }
}

}  // namespace
}  // namespace lockstep
