#include "core/ts/picture_stamp.h"

#include <gtest/gtest.h>

#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

TEST(PictureStamp, CountsTheLostPicturesOfEveryCodec) {
  for (const std::uint8_t type : {0x02, 0x1b, 0x24, 0x06}) {
    const std::vector<Bytes> frames = TestStream({.video_type = type}).frames(13);
    EXPECT_EQ(pictures_between(stamp_step(frames[1], frames[12]).value_or(0), kTicksPerSecond / 60),
              10)
        << int{type};
  }
}

TEST(PictureStamp, TellsPicturesFromSoundAndDataThatShareTheirStreamId) {
  using namespace std::string_view_literals;
  const auto has_stamp = [](std::uint8_t stream_id, std::string_view start) {
    Bytes data(start.begin(), start.end());
    data.resize(400, 0x55);
    Bytes frame = TestStream({.pcr_pid = kNullPid}).next_video_pes(data);
    frame[4 + 3] = stream_id;
    return picture_stamp(frame).has_value();
  };
  // AV1, JPEG 2000, JPEG XS and VC-1.
  for (const auto start : {"\0\0\1\x12"sv, "elsm"sv, "\0\0\0\036jxes"sv}) {
    EXPECT_TRUE(has_stamp(0xbd, start));
  }
  EXPECT_TRUE(has_stamp(0xfd, "\0\0\1\x0d"sv));
  // AC-3, DTS, Opus, SMPTE 302M, subtitles, teletext and KLV.
  for (const auto start : {"\x0b\x77"sv, "\x7f\xfe\x80\1"sv, "\x7f\xe0"sv, "\x12\0\0\0"sv,
                           "\x20\0"sv, "\x10\2"sv, "\6\x0e\x2b\x34"sv}) {
    EXPECT_FALSE(has_stamp(0xbd, start) || has_stamp(0xfd, start));
  }
}

}  // namespace
}  // namespace lockstep::ts
