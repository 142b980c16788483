#include "core/source/splicer.h"

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

/// Our own input stops after two groups of pictures, and a loan brings the next group and a half.
class SplicerAtACut : public testing::Test {
 protected:
  static constexpr size_t kStops = 60;
  static constexpr size_t kLentUntil = 105;

  SplicerAtACut() {
    splicer_.set_patience(test_.now, 100ms);
    splicer_.handle_restart(test_.now, {.may_hide_loss = false});
    const std::vector<Bytes> frames = ts::TestStream().frames(kLentUntil);
    for (size_t at = 0; at < frames.size(); ++at) {
      if (at < kStops) splicer_.handle_bytes(test_.now, test_.now, frames[at]);
      splicer_.borrowed().add_datagram(frames[at], test_.now, {}, std::nullopt);
      wait_a_frame();
    }
  }

  void wait_a_frame() {
    for (int step = 0; step < 4; ++step) {
      test_.now += Duration{1s} / 240;
      splicer_.advance(test_.now);
    }
  }

  /// Cuts to those frames, of which so many have waited. Returns the first whole one to pass.
  size_t cut_to(std::span<const Bytes> frames, int waited) {
    const size_t before = test_.cuts.size();
    splicer_.handle_restart(test_.now, {.under_way = true,
                                        .may_hide_loss = false,
                                        .is_cut = true,
                                        .keyframe_pid = ts::TestStreamShape{}.video_pid,
                                        .codec = ts::VideoCodec::kH264});
    for (const Bytes& frame : frames) {
      splicer_.handle_bytes(test_.now, test_.now - (waited * Duration{1s} / 60), frame);
      if (waited == 0) wait_a_frame();
      waited = std::max(waited - 1, 0);
    }
    for (const ts::FrameCollector::Cut& cut : std::span(test_.cuts).subspan(before)) {
      const auto found = std::ranges::find(frames, cut.bytes);
      if (found != frames.end() && !cut.traits.damaged) return found - frames.begin();
    }
    return frames.size();
  }

  ts::TestFramer test_;
  Splicer splicer_{test_.framer};
};

TEST_F(SplicerAtACut, SaysUntilWhenTheLoanHasStoodIn) {
  EXPECT_GT(splicer_.borrowed_until(test_.now), test_.now - 50ms);
}

TEST_F(SplicerAtACut, GoesOnFromTheNextKeyframeIfTheLoanHasOvertakenTheFirst) {
  const std::vector<Bytes> other =
      ts::TestStream({.first_dts = 500 * ts::kTicksPerSecond, .seed = 2}).frames(120);
  EXPECT_EQ(cut_to(std::span(other).subspan(30), /*waited=*/12), 30);
}

TEST_F(SplicerAtACut, KnowsALentPictureUnderAnotherMuxersStamp) {
  const std::vector<Bytes> restamped =
      ts::TestStream({.first_dts = 500 * ts::kTicksPerSecond}).frames(180);
  EXPECT_EQ(90 + cut_to(std::span(restamped).subspan(90), /*waited=*/0), 120);
}

}  // namespace
}  // namespace lockstep
