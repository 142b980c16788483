// The leader loses its input, and the operator calls for the slate, while the standby is briefly
// out of reach. The standby then hears of both at once.

#include <gmock/gmock.h>

#include "core/marks/marks.h"
#include "lab/takeovers/test_studio.h"

namespace lockstep::test::studio {
namespace {

/// The network's delay, how long after the loss the command comes, and how long after that the
/// heal.
class HeldSlate : public testing::TestWithParam<std::tuple<int, int, int>> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, HeldSlate,
                         testing::Combine(testing::Values(2, 20, 70), testing::Values(300, 450),
                                          testing::Values(30, 100)));

TEST_P(HeldSlate, StaysOnAirThoughOnlyTheStandbyHasInput) {
  const auto [one_way, until_command, until_heal] = GetParam();
  Studio studio(
      1, {.frame_ticks = ts::kTicksPerSecond / 25, .picture_bytes = 900, .keyframe_bytes = 3000});
  studio.network.one_way = one_way * 1ms;
  for (Way& way : studio.ways) way.lags = {0s};
  studio.clip = std::make_shared<io::SlateClip>(io::SlateClip::of(ts::joined(
      ts::TestStream({.picture_bytes = 300, .keyframe_bytes = 1500, .seed = 9}).frames(30))));
  for (size_t place = 0; place < Studio::kHosts; ++place) studio.start(place);
  const auto turn_slate = [&](bool is_on) {
    studio.hosts[0]->node.control().issue(studio.network.now,
                                          {.kind = RecordKind::kSlateOn, .in_force = is_on});
  };
  const auto expect_on_air = [&](bool of_slate) {
    for (const size_t edge : {Studio::kFirstEdge, Studio::kFirstEdge + 1}) {
      const auto& [at, frame] = studio.hosts[edge]->shown.back();
      EXPECT_LT(to_ms(studio.network.now - at), 50);
      EXPECT_EQ(is_slate(*frame), of_slate);
    }
  };
  studio.run_for(8s);
  studio.parted = {1};
  studio.ways[0].is_cut = true;
  studio.run_for(until_command * 1ms);
  turn_slate(true);
  studio.run_for(until_heal * 1ms);
  studio.parted = {};

  studio.run_for(5s);
  expect_on_air(/*of_slate=*/true);
  for (const size_t source : {0, 1})
    EXPECT_LE(std::ranges::count(studio.hosts[source]->events, "epoch", &Event::name), 5);

  turn_slate(false);
  studio.run_for(5s);
  expect_on_air(/*of_slate=*/false);
}

}  // namespace
}  // namespace lockstep::test::studio
