// A leader that cannot read its clip runs without it, and the standby's slate stands in.

#include <gmock/gmock.h>

#include "core/marks/marks.h"
#include "lab/takeovers/test_studio.h"

namespace lockstep::test::studio {
namespace {

/// The parameter says whether the encoder's sound goes on.
class StandbysSlate : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Sound, StandbysSlate, testing::Bool());

TEST_P(StandbysSlate, CoversALossOfPicturesWithOneTakeover) {
  Studio studio(
      1, {.frame_ticks = ts::kTicksPerSecond / 25, .picture_bytes = 900, .keyframe_bytes = 3000});
  for (Way& way : studio.ways) way.lags = {0s};
  studio.start(0);
  studio.clip = std::make_shared<io::SlateClip>(io::SlateClip::of(ts::joined(
      ts::TestStream({.picture_bytes = 300, .keyframe_bytes = 1500, .seed = 9}).frames(30))));
  for (size_t place = 1; place < Studio::kHosts; ++place) studio.start(place);
  studio.run_for(8s);
  studio.encoder.has_video = false;
  studio.encoder.is_resting = !GetParam();
  studio.run_for(8s);
  studio.encoder.has_video = true;
  studio.encoder.is_resting = false;
  studio.run_for(4s);

  const auto& shown = studio.hosts[Studio::kFirstEdge]->shown;
  EXPECT_GT(std::ranges::count_if(shown, [](const auto& one) { return is_slate(*one.frame); }),
            6 * 60);
  EXPECT_FALSE(is_slate(*shown.back().frame));
  for (const size_t source : {0, 1})
    EXPECT_LE(std::ranges::count(studio.hosts[source]->events, "epoch", &Event::name), 2);
}

}  // namespace
}  // namespace lockstep::test::studio
