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
