// Takeovers just as an encoder begins.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

std::vector<Bytes> bytes_of(const std::vector<FramePtr>& frames) {
  std::vector<Bytes> bytes(frames.size());
  std::ranges::transform(frames, bytes.begin(), &Frame::bytes);
  return bytes;
}

TEST(KickOff, LosesNothingHoweverFarTheStandbyIsAhead) {
  for (const Duration lead : {100ms, 300ms, 700ms, 2000ms}) {
    Site site;
    site.standby.arrivals = [](int at) { return 8s + (at * kFrameTime); };
    site.source.arrivals = [=](int at) { return 8s + lead + (at * kFrameTime); };
    site.run_until(kFrames, 13s);
    EXPECT_TRUE(bytes_of(site.edge.played) == site.source.input) << to_ms(lead);
    EXPECT_EQ(site.edge.count("gap"), 0) << to_ms(lead);
  }
}

TEST(KickOff, OfTheSecondHalfLosesNothingEither) {
  for (const Duration lead : {100ms, 300ms, 700ms, 2000ms}) {
    Site site;
    std::ranges::copy(encode_frames(2), std::back_inserter(site.source.input));
    site.standby.input = site.source.input;
    site.source.new_sender_at = site.standby.new_sender_at = kFrames;
    site.standby.arrivals = [](int at) { return (at < kFrames ? 8s : 38s) + (at * kFrameTime); };
    site.source.arrivals = [=](int at) {
      return (at < kFrames ? 8s : 38s + lead) + (at * kFrameTime);
    };
    site.run_until(2 * kFrames, 43s);
    EXPECT_EQ(site.edge.played.size(), site.source.input.size()) << to_ms(lead);
    EXPECT_EQ(site.edge.count("gap"), 0) << to_ms(lead);
  }
}

}  // namespace
}  // namespace lockstep::test::races
