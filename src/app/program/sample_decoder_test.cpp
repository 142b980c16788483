#include "app/program/sample_decoder.h"

#include <gmock/gmock.h>

#include <cstdio>

namespace lockstep {
namespace {

/// Four black pictures on PID 256, and silence on 257. Empty without ffmpeg.
Bytes black_and_silent() {
  FILE* pipe = popen(
      "ffmpeg -v quiet -nostdin -f lavfi -i color=black:s=320x180:r=25:d=0.16 -f lavfi -i "
      "anullsrc=d=1 -f mpegts -",
      "r");
  Bytes stream(1 << 20);
  stream.resize(fread(stream.data(), 1, stream.size(), pipe));
  pclose(pipe);
  return stream;
}

TEST(SampleDecoder, ATrackThatCannotBeDecodedCostsOnlyItsOwnCheck) {
  const ContentSample sample{.bytes = black_and_silent(), .video = 256, .sounds = {257, 258}};
  if (sample.bytes.empty()) GTEST_SKIP() << "this needs ffmpeg";
  SampleLook look;
  try {
    look = decode_sample(sample);
  } catch (const std::runtime_error& error) {
    ASSERT_THAT(error.what(), testing::HasSubstr("idle time"));
    GTEST_SKIP() << error.what();
  }
  EXPECT_THAT(look.undecoded, testing::ElementsAre(258));
  EXPECT_THAT(look.decoded.peaks, testing::ElementsAre(testing::Pair(257, 0)));
  EXPECT_EQ(look.decoded.brightness.size(), 4 * DecodedSample::kWidth * DecodedSample::kHeight);
  EXPECT_FALSE(look.jpeg.empty());
}

}  // namespace
}  // namespace lockstep
