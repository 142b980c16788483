#include "core/source/placement.h"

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

class PlacementTest : public testing::Test {
 protected:
  void take_in(const Bytes& bytes, const FrameTraits& traits = {}) {
    const LocalTime now{static_cast<int>(intake.end_serial()) * kFrameTime};
    intake.begin_frame(now, now, false);
    intake.add_bytes(now, bytes, false);
    intake.end_frame(now, traits);
  }
  void compare_now() {
    placement.take_input();
    placement.compare({}, kZero, /*at_once=*/true);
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
    placement.add(std::make_shared<Frame>(next_frame(leaders)));
    take_in(ours);
    compare_now();
  }
  void expect_twins_in_step() const {
    for (const auto& [number, entry] : placement.frames()) EXPECT_EQ(entry.twin, number);
  }

  const std::vector<Bytes> one = pictures(1);
  const std::vector<Bytes> other = pictures(2);
  Intake intake;
  Placement placement{intake};
  FrameNumber next_number = 0;
};

TEST_F(PlacementTest, EqualTablesShowNoSharedEncoder) {
  receive(tables(), tables());
  compare_now();
  EXPECT_FALSE(placement.is_placed());
  EXPECT_FALSE(placement.has_same_bytes());
}

TEST_F(PlacementTest, TablesThatRecurArePairedByCounting) {
  for (int at = 0; at < 30; ++at) {
    receive(one[at], one[at]);
    if (at % 10 == 5) receive(tables(), tables());
  }
  expect_twins_in_step();
  EXPECT_EQ(placement.before_loss(0, kZero), placement.frames().end());
}

TEST_F(PlacementTest, ALoopedClipIsNotPairedWithItsRoundBefore) {
  for (int at = 0; at < 50; ++at) receive(one[at % 20], one[at % 20]);
  expect_twins_in_step();
}

TEST_F(PlacementTest, WhatThisSourceHasPublishedShowsNothingOfAnothersEncoder) {
  for (int at = 0; at < 20; ++at) {
    take_in(one[at]);
    placement.take_input();
    placement.add_own(next_frame({}), at);
  }
  // It follows again, and its clip starts over.
  take_in(one[0]);
  compare_now();
  EXPECT_FALSE(placement.has_same_bytes());
  EXPECT_FALSE(placement.has_another_encoder());
}

TEST_F(PlacementTest, TwoEncodersThatOpenWithTheSameSlateAreToldApartAfterIt) {
  for (int at = 0; at < 20; ++at) receive(one[at], one[at]);
  EXPECT_TRUE(placement.has_same_bytes());
  for (int at = 20; at < 100; ++at) receive(one[at], other[at]);
  EXPECT_FALSE(placement.has_same_bytes());
  EXPECT_TRUE(placement.match().is_told_apart);
  receive(one[100], one[100]);
  EXPECT_TRUE(placement.has_same_bytes());
  EXPECT_FALSE(placement.has_another_encoder());
}

TEST_F(PlacementTest, OnlyAWholePictureShowsThatAnInputHasTheLeadersEncoder) {
  Bytes with_the_same_headers = one[1];
  with_the_same_headers[(3 * ts::kPacketBytes) - 1] ^= 1U;
  receive(one[1], with_the_same_headers);
  EXPECT_FALSE(placement.is_placed());
  receive(one[2], one[2]);
  EXPECT_TRUE(placement.is_placed());
}

TEST_F(PlacementTest, ABeaconAloneTellsAnotherEncoderFromTheSameOneOnASlowerPath) {
  for (const Bytes& picture : one) receive(picture, picture);
  SignedEpoch followed;
  followed.beacon.body = {.epoch = 1, .landmark = placement.landmark_before(one.size())};
  followed.beacon.body.samples = placement.samples();
  for (const bool is_same : {true, false}) {
    Intake late_intake;
    Placement late(late_intake);
    late.add(followed);
    for (int at = 20; at < 80; ++at) {
      const LocalTime now{4s + (at * kFrameTime)};
      late_intake.begin_frame(now, now, false);
      late_intake.add_bytes(now, (is_same ? one : other)[at], false);
      late_intake.end_frame(now, {});
    }
    late.take_input();
    late.compare({}, kZero, /*at_once=*/true);
    EXPECT_EQ(late.first_unaired().has_value(), !is_same);
  }
}

/// Whether the feed or our input is the one that comes 2 s later.
class PlacementAcrossLag : public PlacementTest, public testing::WithParamInterface<bool> {
 protected:
  /// `early` is what the other of the two has had, and is empty for a picture that it lost.
  void compare(const std::vector<Bytes>& early, const std::vector<Bytes>& late, bool is_damaged) {
    const auto bring = [&](bool is_feed, const Bytes& bytes, const FrameTraits& traits) {
      Frame frame = next_frame(bytes);
      frame.traits = traits;
      if (bytes.empty()) return;
      if (is_feed) placement.add(std::make_shared<Frame>(frame));
      if (!is_feed) take_in(bytes, traits);
      compare_now();
    };
    for (size_t at = 0; at < early.size(); ++at)
      bring(!GetParam(), early[at], {.damaged = is_damaged && early[at] != one[at]});
    // So there are no twins, whose proof would go first.
    intake.drop_before(kNever, intake.end_serial());
    for (size_t at = 0; at < 100; ++at) {
      bring(GetParam(), late[at], {});
      was_told_apart |= placement.match().is_told_apart;
    }
  }

  std::vector<Bytes> changed = one;
  bool was_told_apart = false;
};

INSTANTIATE_TEST_SUITE_P(FeedIsLater, PlacementAcrossLag, testing::Bool());

TEST_P(PlacementAcrossLag, AHoleTellsNoEncodersApart) {
  std::fill_n(changed.begin() + 20, 50, Bytes{});
  compare(changed, one, /*is_damaged=*/false);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(PlacementAcrossLag, NorDoFramesThatLackTheirEndsUnnoticed) {
  for (const int at : {20, 21, 40, 60})
    changed[at].erase(changed[at].end() - ts::kPacketBytes, changed[at].end());
  compare(changed, one, /*is_damaged=*/false);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(PlacementAcrossLag, NorDoDamagedOnes) {
  for (int at = 20; at < 30; ++at) changed[at].resize(ts::kPacketBytes);
  compare(changed, one, /*is_damaged=*/true);
  EXPECT_FALSE(was_told_apart);
}

TEST_P(PlacementAcrossLag, OtherPicturesBetweenOurStampsDo) {
  ts::TestStreamShape shape{.frame_ticks = ts::kTicksPerSecond / 50, .seed = 2};
  shape.first_dts += shape.frame_ticks / 2;
  compare(one, ts::TestStream(shape).frames(100), /*is_damaged=*/false);
  EXPECT_TRUE(placement.match().is_told_apart);
}

}  // namespace
}  // namespace lockstep
