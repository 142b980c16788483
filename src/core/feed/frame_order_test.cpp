#include "core/feed/frame_order.h"

#include <gtest/gtest.h>

#include "core/crypto/primitives.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr int kPerSecond = 10;
constexpr int kPlayed = 60 * kPerSecond;
constexpr auto kOther = static_cast<RunId>(8);

class FrameOrderTest : public testing::Test {
 protected:
  /// The next in time, number and position, whichever picture it shows.
  Frame next(size_t picture, Epoch epoch, RunId run = RunId{}) {
    ++number;
    // The stream opens with its tables.
    const Bytes& bytes = pictures.at(picture + 1);
    return {.epoch = epoch,
            .number = number,
            .stamp = static_cast<std::uint32_t>(number * 90'000 / kPerSecond),
            .capture = FeedTime{1000ms * number / kPerSecond},
            .run = run,
            .bytes = bytes,
            .digest = digest_of(bytes)};
  }
  void release(const Frame& frame, const FrameOrder::Frames& waiting = {}) {
    order.note_arrival(frame, {});
    order.note_released(std::make_shared<const Frame>(frame), waiting);
    last = frame;
  }
  void play(size_t first, size_t end) {
    for (; first < end; ++first) release(next(first, 7));
  }
  bool is_behind(const Frame& frame) {
    order.note_arrival(frame, {});
    return order.step(last, frame) == Step::kBack;
  }
  static std::vector<Bytes> encode_pictures(std::uint64_t seed) {
    return ts::TestStream({.frame_ticks = ts::kTicksPerSecond / kPerSecond,
                           .picture_bytes = 500,
                           .keyframe_bytes = 1000,
                           .seed = seed})
        .frames(kPlayed + 10);
  }

  std::vector<Bytes> pictures = encode_pictures(1);
  FrameNumber number = 0;
  FrameOrder order;
  Frame last;
};

TEST_F(FrameOrderTest, AnInputThatLagsIsPassedOverUntilItsFirstNewPicture) {
  play(0, 200);
  number += 100;
  play(300, kPlayed);
  order.note_arrival(next(199, 8, kOther), {});
  for (size_t picture = 200; picture < kPlayed; ++picture)
    ASSERT_TRUE(is_behind(next(picture, 8, kOther))) << picture;
  EXPECT_EQ(order.step(last, next(kPlayed, 8, kOther)), Step::kOnward);
}

TEST_F(FrameOrderTest, APictureThatWasMissedIsKnownByTheOneAfterIt) {
  play(0, 200);
  play(201, kPlayed);
  const Frame missed = next(200, 8, kOther);
  order.note_arrival(next(201, 8, kOther), {});
  EXPECT_TRUE(is_behind(missed));
}

TEST_F(FrameOrderTest, OrByItsPositionIfItIsOfTheSameRun) {
  play(0, kPlayed - 50);
  number += 49;
  play(kPlayed - 1, kPlayed);
  Frame missed = next(kPlayed - 40, 8);
  missed.stamp -= 40 * 90'000 / kPerSecond;
  EXPECT_TRUE(is_behind(missed));
}

TEST_F(FrameOrderTest, ACopyThatComesBeforeItsPictureIsReleasedIsKnownThen) {
  play(0, kPlayed);
  const Frame original = next(kPlayed, 7);
  const auto copy = std::make_shared<const Frame>(next(kPlayed, 8, kOther));
  EXPECT_FALSE(is_behind(*copy));
  release(original, {{copy->number, copy}});
  EXPECT_EQ(order.step(last, *copy), Step::kBack);
}

TEST_F(FrameOrderTest, AnotherRunGoesStraightOnIfItNamesTheLastFrame) {
  play(0, kPlayed);
  number += 500;
  Frame frame = next(kPlayed, 8, kOther);
  EXPECT_EQ(order.step(last, frame), Step::kCut);
  frame.previous = short_digest(last.digest);
  EXPECT_EQ(order.step(last, frame), Step::kOnward);
  EXPECT_EQ(order.pictures_before(frame).most, 0);
}

TEST_F(FrameOrderTest, AnotherEncoderWithEarlierStampsPlaysAtOnce) {
  play(0, kPlayed);
  pictures = encode_pictures(2);
  EXPECT_FALSE(is_behind(next(kPlayed - 30, 8, kOther)));
}

TEST_F(FrameOrderTest, SoDoesAClipThatASourceBeginsAgainWhenItRestarts) {
  play(0, 80);
  number += 30;
  for (size_t picture = 20; picture < 40; ++picture) EXPECT_FALSE(is_behind(next(picture, 8)));
}

TEST_F(FrameOrderTest, ButNotAnInputThatGoesLateThroughARestartThatWasPlayed) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 8);
  number += 20;
  for (size_t picture = 0; picture < 8; ++picture)
    EXPECT_TRUE(is_behind(next(picture, 8, kOther))) << picture;
  const Frame first_new = next(8, 8, kOther);
  EXPECT_FALSE(is_behind(first_new));
  EXPECT_TRUE(order.may_be_replay(first_new));
}

TEST_F(FrameOrderTest, AnEncoderThatRestartsTwiceWithNewPicturesPlaysAtOnce) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 8);
  pictures = encode_pictures(3);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(FrameOrderTest, SoDoesAClipThatBeginsAThirdTime) {
  play(0, 200);
  play(0, 8);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(FrameOrderTest, AndOneThatBeginsAgainLongAfterARestart) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 200);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(FrameOrderTest, AndASlateThatWasOnAirBeforeTheMatch) {
  const std::vector<Bytes> slate = std::exchange(pictures, encode_pictures(2));
  const std::vector<Bytes> match = std::exchange(pictures, slate);
  for (size_t picture = 0; picture < 80; ++picture) release(next(picture, 6, kOther));
  pictures = match;
  play(0, 300);
  pictures = slate;
  for (size_t picture = 40; picture < 80; ++picture)
    EXPECT_FALSE(is_behind(next(picture, 8, kOther)));
}

TEST_F(FrameOrderTest, OneThatPassedForALagPlaysOnceItHasLooped) {
  play(0, kPlayed);
  for (size_t step = 0; step < 80; ++step)
    EXPECT_TRUE(is_behind(next((40 + step) % 80, 8, kOther)));
  for (size_t step = 0; step < 200; ++step)
    EXPECT_FALSE(is_behind(next((40 + step) % 80, 8, kOther)));
}

TEST_F(FrameOrderTest, AndAClipThatHasLoopedBefore) {
  play(0, 300);
  play(0, 200);
  EXPECT_FALSE(is_behind(next(200, 8)));
  EXPECT_FALSE(is_behind(next(100, 9, kOther)));
}

}  // namespace
}  // namespace lockstep
