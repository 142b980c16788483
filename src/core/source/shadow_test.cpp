#include "core/source/shadow.h"

#include <gtest/gtest.h>

#include "core/base/codec.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;
constexpr FeedTime kZero{1h};

std::vector<Bytes> pictures(std::uint64_t seed) {
  return ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50, .seed = seed}).frames(200);
}

/// The PAT, and a PMT that spans packets.
Bytes tables() {
  Bytes found;
  ts::for_each_packet(ts::TestStream().next_frame(), [&](const ts::Packet& packet) {
    if (packet.pid() == ts::kPatPid || packet.pid() == ts::TestStream::kPmtPid)
      Writer(found).raw(packet.bytes());
  });
  return found;
}

class ShadowTest : public testing::Test {
 protected:
  void take_in(const Bytes& bytes, const FrameTraits& traits = {}) {
    const LocalTime now{static_cast<int>(intake.end_serial()) * kFrameTime};
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, bytes, false);
    intake.end_frame(now, traits);
  }
  Frame next_frame(const Bytes& bytes) {
    const FrameNumber number = next_number++;
    return {.number = number,
            .capture = kZero + (static_cast<int>(number) * kFrameTime),
            .latency = 1200ms,
            .bytes = bytes};
  }
  /// The leader's frame comes, and then ours.
  void receive(const Bytes& leaders, const Bytes& ours) {
    shadow.add(std::make_shared<Frame>(next_frame(leaders)));
    take_in(ours);
    shadow.catch_up();
  }
  void expect_twins_in_step() const {
    for (const auto& [number, entry] : shadow.entries()) EXPECT_EQ(entry.twin, number);
  }

  const std::vector<Bytes> one = pictures(1);
  const std::vector<Bytes> other = pictures(2);
  Intake intake;
  Shadow shadow{intake};
  FrameNumber next_number = 0;
};

TEST_F(ShadowTest, EqualTablesShowNoSharedEncoder) {
  receive(tables(), tables());
  shadow.catch_up();
  EXPECT_FALSE(shadow.shares_encoder());
  EXPECT_FALSE(shadow.has_shared_encoder());
}

TEST_F(ShadowTest, TablesThatRecurArePairedByCounting) {
  for (int at = 0; at < 30; ++at) {
    receive(one[at], one[at]);
    if (at % 10 == 5) receive(tables(), tables());
  }
  expect_twins_in_step();
  EXPECT_EQ(shadow.before_loss(0, kZero), shadow.entries().end());
}

TEST_F(ShadowTest, ALoopedClipIsNotPairedWithItsRoundBefore) {
  for (int at = 0; at < 50; ++at) receive(one[at % 20], one[at % 20]);
  expect_twins_in_step();
}

TEST_F(ShadowTest, WhatThisSourceHasPublishedShowsNothingOfAnothersEncoder) {
  for (int at = 0; at < 20; ++at) {
    take_in(one[at]);
    shadow.add_own(next_frame({}), at);
  }
  // It follows again, and its clip starts over.
  take_in(one[0]);
  shadow.catch_up();
  EXPECT_FALSE(shadow.has_shared_encoder());
  EXPECT_FALSE(shadow.has_another_encoder());
}

TEST_F(ShadowTest, TwoEncodersThatOpenWithTheSameSlateAreToldApartAfterIt) {
  for (int at = 0; at < 20; ++at) receive(one[at], one[at]);
  EXPECT_TRUE(shadow.has_shared_encoder());
  for (int at = 20; at < 100; ++at) receive(one[at], other[at]);
  EXPECT_FALSE(shadow.has_shared_encoder());
  EXPECT_TRUE(shadow.is_told_apart());
  receive(one[100], one[100]);
  EXPECT_TRUE(shadow.has_shared_encoder());
  EXPECT_FALSE(shadow.has_another_encoder());
}

/// Whether the feed or our input is the one that comes 2 s later.
class ShadowAcrossLag : public ShadowTest, public testing::WithParamInterface<bool> {
 protected:
  /// `early` is what the other of the two has had, and is empty for a picture that it lost.
  void compare(const std::vector<Bytes>& early, const std::vector<Bytes>& late, bool is_damaged) {
    const auto bring = [&](bool is_feed, const Bytes& bytes, const FrameTraits& traits) {
      Frame frame = next_frame(bytes);
      frame.traits = traits;
      if (bytes.empty()) return;
      if (is_feed) shadow.add(std::make_shared<Frame>(frame));
      if (!is_feed) take_in(bytes, traits);
      shadow.catch_up();
    };
    for (size_t at = 0; at < early.size(); ++at)
      bring(!GetParam(), early[at], {.damaged = is_damaged && early[at] != one[at]});
    // So there are no twins, whose proof would go first.
    intake.drop_before(kNever, intake.end_serial());
    for (size_t at = 0; at < 100; ++at) {
      bring(GetParam(), late[at], {});
      was_told_apart |= shadow.is_told_apart();
    }
  }

  std::vector<Bytes> changed = one;
  bool was_told_apart = false;
};

INSTANTIATE_TEST_SUITE_P(FeedIsLater, ShadowAcrossLag, testing::Bool());

TEST_P(ShadowAcrossLag, AHoleTellsNoEncodersApart) {
  std::fill_n(changed.begin() + 20, 50, Bytes{});
  compare(changed, one, /*is_damaged=*/false);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(ShadowAcrossLag, NorDoFramesThatLackTheirEndsUnnoticed) {
  for (const int at : {20, 21, 40, 60}) changed[at].resize(changed[at].size() - ts::kPacketBytes);
  compare(changed, one, /*is_damaged=*/false);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(ShadowAcrossLag, NorDoDamagedOnes) {
  for (int at = 20; at < 30; ++at) changed[at].resize(ts::kPacketBytes);
  compare(changed, one, /*is_damaged=*/true);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(ShadowAcrossLag, OtherPicturesBetweenOurStampsDo) {
  ts::TestStreamShape shape{.frame_ticks = ts::kTicksPerSecond / 50, .seed = 2};
  shape.first_dts += shape.frame_ticks / 2;
  compare(one, ts::TestStream(shape).frames(100), /*is_damaged=*/false);
  EXPECT_TRUE(shadow.is_told_apart());
}

}  // namespace
}  // namespace lockstep
