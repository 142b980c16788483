#include "core/feed/played_pictures.h"

#include <gtest/gtest.h>

#include "core/crypto/primitives.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

constexpr int kPerSecond = 10;
constexpr int kPlayed = 60 * kPerSecond;
constexpr auto kOther = static_cast<EncoderId>(8);

class PlayedPicturesTest : public testing::Test {
 protected:
  /// The next in time and number, whichever picture it shows.
  Frame next(size_t picture, Epoch epoch, EncoderId encoder = EncoderId::kFirst) {
    ++number;
    // The stream opens with its tables.
    const Bytes& bytes = pictures.at(picture + 1);
    return {.epoch = epoch,
            .number = number,
            .capture = FeedTime{1000ms * number / kPerSecond},
            .encoder = encoder,
            .bytes = bytes,
            .digest = digest_of(bytes)};
  }
  void play(size_t first, size_t end) {
    for (; first < end; ++first) played.note_released(next(first, 7), {});
  }
  bool is_behind(const Frame& frame) {
    played.note_waiting(frame);
    return played.is_behind(frame);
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
  PlayedPictures played;
};

TEST_F(PlayedPicturesTest, AnInputThatLagsIsPassedOverUntilItsFirstNewPicture) {
  play(0, 200);
  play(300, kPlayed);
  const Frame missed = next(199, 8, kOther);
  played.note_waiting(missed);
  for (size_t picture = 200; picture < kPlayed; ++picture)
    ASSERT_TRUE(is_behind(next(picture, 8, kOther))) << picture;
  EXPECT_FALSE(is_behind(next(kPlayed, 8, kOther)));
}

TEST_F(PlayedPicturesTest, APictureThatWasMissedIsKnownByTheOneAfterIt) {
  play(0, 200);
  play(201, kPlayed);
  const Frame missed = next(200, 8, kOther);
  played.note_waiting(next(201, 8, kOther));
  EXPECT_TRUE(is_behind(missed));
}

TEST_F(PlayedPicturesTest, OrByItsStampIfTheEncoderIsKnownToBeTheSame) {
  play(0, kPlayed - 50);
  play(kPlayed - 1, kPlayed);
  EXPECT_TRUE(is_behind(next(kPlayed - 40, 8)));
}

TEST_F(PlayedPicturesTest, ACopyThatComesBeforeItsPictureIsReleasedIsKnownThen) {
  play(0, kPlayed);
  const Frame last = next(kPlayed, 7);
  const auto copy = std::make_shared<const Frame>(next(kPlayed, 8, kOther));
  EXPECT_FALSE(is_behind(*copy));
  played.note_released(last, {{copy->number, copy}});
  EXPECT_TRUE(played.is_behind(*copy));
}

TEST_F(PlayedPicturesTest, AnotherEncoderWithEarlierStampsPlaysAtOnce) {
  play(0, kPlayed);
  pictures = encode_pictures(2);
  EXPECT_FALSE(is_behind(next(kPlayed - 30, 8, kOther)));
}

TEST_F(PlayedPicturesTest, SoDoesAClipThatASourceBeginsAgainWhenItRestarts) {
  play(0, 80);
  number += 30;
  for (size_t picture = 20; picture < 40; ++picture) EXPECT_FALSE(is_behind(next(picture, 8)));
}

TEST_F(PlayedPicturesTest, ButNotAnInputThatGoesLateThroughARestartThatWasPlayed) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 8);
  number += 20;
  for (size_t picture = 0; picture < 8; ++picture)
    EXPECT_TRUE(is_behind(next(picture, 8))) << picture;
  EXPECT_FALSE(is_behind(next(8, 8)));
}

TEST_F(PlayedPicturesTest, AnEncoderThatRestartsTwiceWithNewPicturesPlaysAtOnce) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 8);
  pictures = encode_pictures(3);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(PlayedPicturesTest, SoDoesAClipThatBeginsAThirdTime) {
  play(0, 200);
  play(0, 8);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(PlayedPicturesTest, AndOneThatBeginsAgainLongAfterARestart) {
  play(0, 200);
  pictures = encode_pictures(2);
  play(0, 200);
  EXPECT_FALSE(is_behind(next(0, 8)));
}

TEST_F(PlayedPicturesTest, AndASlateThatWasOnAirBeforeTheMatch) {
  const std::vector<Bytes> slate = std::exchange(pictures, encode_pictures(2));
  const std::vector<Bytes> match = std::exchange(pictures, slate);
  for (size_t picture = 0; picture < 80; ++picture)
    played.note_released(next(picture, 6, kOther), {});
  pictures = match;
  play(0, 300);
  pictures = slate;
  for (size_t picture = 40; picture < 80; ++picture)
    EXPECT_FALSE(is_behind(next(picture, 8, kOther)));
}

TEST_F(PlayedPicturesTest, OneThatPassedForALagPlaysOnceItHasLooped) {
  play(0, kPlayed);
  for (size_t step = 0; step < 80; ++step)
    EXPECT_TRUE(is_behind(next((40 + step) % 80, 8, kOther)));
  for (size_t step = 0; step < 200; ++step)
    EXPECT_FALSE(is_behind(next((40 + step) % 80, 8, kOther)));
}

TEST_F(PlayedPicturesTest, AndAClipThatHasLoopedBefore) {
  play(0, 300);
  play(0, 200);
  EXPECT_FALSE(is_behind(next(200, 8)));
  EXPECT_FALSE(is_behind(next(100, 9, kOther)));
}

}  // namespace
}  // namespace lockstep
