// The leader loses its input towards the end of a split that has fenced it. At the heal, the
// standby hears at once that the leader holds the lease alone, and that it lives on a loan.

#include <gmock/gmock.h>

#include "core/marks/marks.h"
#include "lab/takeovers/test_studio.h"

namespace lockstep::test::studio {
namespace {

/// The network's delay, how long before the heal the input is lost, and whether there is a slate.
class FencedLeader : public testing::TestWithParam<std::tuple<int, int, bool>> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, FencedLeader,
                         testing::Combine(testing::Values(2, 20), testing::Values(400, 600, 2000),
                                          testing::Bool()));

TEST_P(FencedLeader, WithoutInputGivesWayOnceAfterTheHeal) {
  const auto [one_way, until_heal, has_slate] = GetParam();
  Studio studio(
      1, {.frame_ticks = ts::kTicksPerSecond / 25, .picture_bytes = 900, .keyframe_bytes = 3000});
  studio.network.one_way = one_way * 1ms;
  for (Way& way : studio.ways) way.lags = {0s};
  if (has_slate) {
    studio.clip = std::make_shared<io::SlateClip>(io::SlateClip::of(ts::joined(
        ts::TestStream({.picture_bytes = 300, .keyframe_bytes = 1500, .seed = 9}).frames(30))));
  }
  for (size_t place = 0; place < Studio::kHosts; ++place) studio.start(place);
  studio.run_for(8s);
  studio.parted = {1, Studio::kFirstEdge + 1};
  studio.run_for(5s);
  studio.ways[0].is_cut = true;
  studio.run_for(until_heal * 1ms);
  studio.parted = {};
  studio.run_for(8s);

  for (const size_t edge : {Studio::kFirstEdge, Studio::kFirstEdge + 1}) {
    const auto& [at, frame] = studio.hosts[edge]->shown.back();
    EXPECT_LT(to_ms(studio.network.now - at), 50);
    EXPECT_FALSE(is_slate(*frame));
  }
  for (const size_t source : {0, 1})
    EXPECT_LE(std::ranges::count(studio.hosts[source]->events, "epoch", &Event::name), 5);
}

}  // namespace
}  // namespace lockstep::test::studio
