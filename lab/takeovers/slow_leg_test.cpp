// A source's input comes later for a while, as it does when the faster of its two legs is out.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr int kLongRun = 1100;

class SlowLeg : public testing::TestWithParam<int> {
 protected:
  SlowLeg() { site_.source.input = site_.standby.input = encode_frames(1, 10s, kLongRun); }

  /// Frames from `first` up to `end` come by the slower leg.
  [[nodiscard]] Arrivals slow_between(int first, int end) const {
    return [first, end, lag = lag_](int frame) {
      const Duration due = frame * kFrameTime;
      return frame < first ? due : std::max(due, std::min<Duration>(due + lag, end * kFrameTime));
    };
  }

  /// Runs to the end. For each frame from kTrouble on that the edge plays: by how much its capture
  /// time is later than the faster leg would have made it, in ms.
  std::vector<double> finish() {
    site_.run_until(kLongRun, 2s);
    const std::vector<Bytes>& input = site_.source.input;
    std::optional<FeedTime> zero;
    std::vector<double> delays;
    for (const FramePtr& frame : site_.edge.played) {
      const auto place = std::ranges::find(input, frame->bytes) - input.begin();
      const FeedTime start = frame->capture - (place * kFrameTime);
      if (place < kTrouble) zero = start;
      if (place >= kTrouble && place < kLongRun) delays.push_back(to_ms(start - zero.value()));
    }
    return delays;
  }

  std::chrono::milliseconds lag_{GetParam()};
  Site site_;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, SlowLeg, testing::Values(60, 120, 190, 400));

TEST_P(SlowLeg, ASuccessorWhoseFasterLegReturnsPlaysNothingEarly) {
  site_.standby.arrivals = slow_between(kTrouble, kTrouble + 500);
  site_.run_until(kTrouble + 250);
  site_.isolate(site_.source);
  const std::vector<double> delays = finish();
  EXPECT_EQ(delays.size(), kLongRun - kTrouble);
  EXPECT_GT(std::ranges::min(delays), -2);
  EXPECT_NEAR(delays.back(), 0, 2);
}

TEST_P(SlowLeg, NorDoesOneWhoseLegReturnedJustBefore) {
  site_.standby.arrivals = slow_between(kTrouble, kTrouble + 250);
  site_.run_until(kTrouble + 250);
  site_.isolate(site_.source);
  EXPECT_NEAR(finish().back(), 0, 2);
}

TEST_P(SlowLeg, NorDoesOneWhoseLegReturnsAtTheEndOfADropout) {
  site_.standby.is_told_of_loss = true;
  site_.standby.arrivals = [slow = slow_between(kTrouble, kTrouble + 500)](int frame) {
    return frame >= kTrouble + 450 && frame < kTrouble + 500 ? std::nullopt : slow(frame);
  };
  site_.run_until(kTrouble + 250);
  site_.isolate(site_.source);
  EXPECT_NEAR(finish().back(), 0, 2);
}

TEST_P(SlowLeg, AStepInTheStampsMovesNoPlayout) {
  for (const Duration step : {-300ms, 20ms, 100ms, 500ms}) {
    Site site;
    ts::TestStream encoder({.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500});
    std::vector<Bytes> input = encoder.frames(kTrouble + 90);
    encoder.shape.first_dts += step * ts::kTicksPerSecond / 1s;
    std::ranges::move(encoder.frames(60), std::back_inserter(input));
    site.source.input = site.standby.input = input;
    site.standby.arrivals = slow_between(0, kLongRun);
    site.run_until(kTrouble);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame());
    const std::vector<FramePtr>& played = site.edge.played;
    const Duration span = played.back()->capture - played[played.size() - 71]->capture;
    EXPECT_NEAR(to_ms(span), to_ms(70 * kFrameTime), 4) << to_ms(step);
  }
}

}  // namespace
}  // namespace lockstep::test::races
