#include "core/ledger/match.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr int kRate = 25;
constexpr Duration kPeriod = 40ms;

LocalTime time_of(int tick) { return LocalTime{1h} + (kPeriod * tick); }

/// How a copy differs from the feed.
struct Way {
  /// In pictures.
  int lag = 0;
  std::uint64_t encoder = 0;
  std::uint64_t muxer = 0;
  int restamp = 0;
  /// The pictures of a clip that loops, stamps and all.
  int round = INT32_MAX;
  bool is_video = true;
  bool is_still = false;
};

/// The pictures from `first` to before `end`.
void add(Ledger& ledger, int first, int end, const Way& way = {}) {
  for (int at = first; at < end; ++at) {
    const int place = at % way.round;
    const ts::Ticks stamp = (1000 + place + way.restamp) * (ts::kTicksPerSecond / kRate);
    const std::uint64_t picture = mix((way.encoder << 32U) + (way.is_still ? 0 : place)) + stamp;
    ledger.add({.number = static_cast<Ledger::Number>(at),
                .time = time_of(at + way.lag),
                .id = {.head = picture,
                       .picture = picture,
                       .bytes = picture + way.muxer,
                       .stamp = stamp,
                       .keyframe = place % kRate == 0,
                       .whole = true,
                       .is_stamped_video = way.is_video}});
  }
}

class Matches : public testing::Test {
 protected:
  std::optional<Ledger::Number> first(LocalTime horizon = kLongAgo) {
    found = match(feed, copy, found);
    return first_unaired(feed, copy, found, horizon);
  }

  Ledger feed;
  Ledger copy;
  Match found;
};

TEST_F(Matches, ACopyThatIsBehindHasNothingUntilItHasPassedTheFeedAndTheHorizon) {
  add(feed, 0, 100);
  add(copy, 0, 50, {.lag = 50});
  EXPECT_EQ(first(), std::nullopt);
  EXPECT_TRUE(found.has_same_bytes());
  EXPECT_EQ(found.pair.value().lag, 2s);
  add(copy, 50, 110, {.lag = 50});
  EXPECT_EQ(first(), 100);
  EXPECT_EQ(first(time_of(120)), std::nullopt);
  add(copy, 110, 130, {.lag = 50});
  EXPECT_EQ(first(time_of(120)), 121);
}

TEST_F(Matches, TheFeedMayComeInAnyOrderAndBeCutBack) {
  add(feed, 60, 100);
  add(feed, 0, 60);
  add(copy, 0, 120);
  EXPECT_EQ(first(), 100);
  feed.forget_from(80);
  EXPECT_EQ(first(), 80);
}

TEST_F(Matches, EqualPicturesInOtherBytesAreNotTheSameStream) {
  add(feed, 0, 30);
  add(copy, 0, 31, {.muxer = 1});
  EXPECT_EQ(first(), 30);
  EXPECT_FALSE(found.has_same_bytes());
  EXPECT_TRUE(found.has_another_muxer());
}

TEST_F(Matches, LowerStampsWaitUntilOtherPicturesAtTheFeedsStampsEndTheDoubt) {
  add(feed, 100, 200);
  add(copy, 50, 100, {.lag = 100, .encoder = 1});
  EXPECT_EQ(first(), std::nullopt);
  add(copy, 100, 110, {.lag = 100, .encoder = 1});
  EXPECT_EQ(first(), 50);
  EXPECT_FALSE(may_share_pictures(feed, copy, found));
}

TEST_F(Matches, OtherFramesOfSoundEndNoDoubtSinceAMuxerMayCutItOtherwise) {
  add(feed, 0, 200, {.is_video = false});
  add(copy, 0, 150, {.lag = 50, .encoder = 1, .is_video = false});
  EXPECT_EQ(first(), std::nullopt);
}

TEST_F(Matches, AStillsKeyframeThatTheFeedLacksDoesNotHideTheLag) {
  add(feed, 0, 100, {.is_still = true});
  add(feed, 105, 200, {.is_still = true});
  add(copy, 0, 102, {.lag = 98, .is_still = true});
  EXPECT_EQ(first(), std::nullopt);
  EXPECT_EQ(found.pair.value().lag, 98 * kPeriod);
}

TEST_F(Matches, AStillWithoutStampsIsPairedOnlyAtItsVeryTime) {
  const PictureId bars{.head = 1, .picture = 1, .bytes = 1, .whole = true};
  feed.add({.number = 0, .time = time_of(0), .id = bars});
  for (const int at : {17, 18}) copy.add({.number = 0U + at, .time = time_of(at), .id = bars});
  EXPECT_EQ(first(), 17);
  EXPECT_FALSE(found.pair);
  feed.add({.number = 18, .time = time_of(18), .id = bars});
  EXPECT_EQ(first(), std::nullopt);
  EXPECT_TRUE(found.has_same_bytes());
}

TEST_F(Matches, AMuxerThatBeginsToStampAnewIsKnownByItsNextKeyframe) {
  add(feed, 0, 110);
  add(feed, 110, 200, {.restamp = -75});
  add(copy, 0, 180, {.lag = 20});
  EXPECT_EQ(first(), std::nullopt);
  EXPECT_FALSE(found.pair.value().has_same_stamp);
}

TEST_F(Matches, ALoopIsPairedInItsNearestRound) {
  for (int at = 0; at < 200; ++at) {
    if (at >= 90) add(feed, at, at + 1, {.round = 50});
    add(copy, at + 3, at + 4, {.lag = -3, .round = 50});
    first();
  }
  EXPECT_EQ(found.pair.value().lag, -3 * kPeriod);
  EXPECT_EQ(first(), 200);
}

bool is_lost(int frame, int first_lost) { return frame >= first_lost && frame <= first_lost + 20; }

TEST(RandomCopies, GoOnBeyondTheHorizonAndSoonAfterIt) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const auto draw = [&](int bound) { return static_cast<int>(random.below(bound)); };
    const bool restamps = random.chance(0.3);
    const Way way{.lag = draw(16 * kRate) - (8 * kRate),
                  .muxer = restamps ? 1 : random.below(2),
                  .restamp = restamps ? draw(600) - 300 : 0};
    const int dies = 500 + draw(100);
    const int horizon = dies + kRate;
    // Each loses a stretch. New stamps show nothing unless a keyframe has been seen in both.
    const int feed_loses = draw(dies);
    const int copy_loses = draw(horizon + 50);
    const int begins = restamps ? 0 : draw(horizon);
    Ledger feed;
    Ledger copy;
    Match found;
    std::optional<Ledger::Number> first;
    for (int tick = 0; !first && tick < 2000; ++tick) {
      const int own = tick - way.lag;
      if (tick < dies && !is_lost(tick, feed_loses)) add(feed, tick, tick + 1);
      if (tick >= begins && own >= 0 && !is_lost(own, copy_loses)) add(copy, own, own + 1, way);
      if (tick % 5 != 0) continue;
      found = match(feed, copy, found);
      if (tick > horizon) first = first_unaired(feed, copy, found, time_of(horizon));
    }
    EXPECT_GT(first, horizon) << "seed " << seed;
    EXPECT_LE(first, std::max(horizon, begins - way.lag) + 22) << "seed " << seed;
  }
}

TEST(Identify, KnowsAPictureFromAnyMuxerAndScrambled) {
  const auto frame_of = [](ts::Pid pcr_pid) {
    return ts::TestStream({.pcr_pid = pcr_pid}).next_frame();
  };
  const PictureId one = identify(frame_of(0x100), {});
  const PictureId other = identify(frame_of(0x30), {});
  EXPECT_EQ(one.head, other.head);
  EXPECT_EQ(one.picture, other.picture);
  EXPECT_NE(one.bytes, other.bytes);
  EXPECT_EQ(one.stamp, ts::TestStreamShape{}.first_dts);

  Bytes scrambled = frame_of(0x100);
  scrambled[3] |= 0x80U;
  Bytes others = frame_of(0x30);
  others[3] |= 0x80U;
  EXPECT_EQ(identify(scrambled, {}).head, identify(others, {}).head);
  ++others[100];
  EXPECT_NE(identify(scrambled, {}).head, identify(others, {}).head);
  EXPECT_EQ(identify(scrambled, {}).stamp, ts::Packet(scrambled).pcr());
  Bytes padding(ts::kPacketBytes, 0x1f);
  padding[2] = 0xff;
  EXPECT_FALSE(identify(padding, {}).has_content);
}

}  // namespace
}  // namespace lockstep
