#include <gtest/gtest.h>

#include "core/base/message.h"
#include "lab/releases/later_release.h"
#include "lab/sim/simulation.h"

namespace lockstep::lab {
namespace {

TEST(LaterRelease, AddsAFieldAtEveryDepth) {
  const std::tuple<std::tuple<bool>> nested;
  speak_later_release(false);
  const size_t plain = encode_body(nested).size();
  speak_later_release(true);
  const std::uint64_t before = fields_added();
  EXPECT_GT(encode_body(nested).size(), plain);
  EXPECT_EQ(fields_added() - before, 2);
}

/// The parameter says whether the nodes with odd or with even numbers run the later release, so
/// that each node is once the older and once the newer end of its links.
class MixedSet : public testing::TestWithParam<int> {
 protected:
  static void expect_every_promise(const std::string& scenario,
                                   std::vector<std::string> overrides) {
    overrides.insert(overrides.begin(), {"feed.mbps=1", "region.*.edges=3"});
    const World world(
        load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/" + scenario + ".toml", overrides));
    const std::uint64_t before = fields_added();
    const Report report = simulate(world, {.on_turn = [](size_t node) {
                                     speak_later_release(static_cast<int>(node % 2) == GetParam());
                                   }});
    EXPECT_TRUE(report.promises_kept()) << to_text(report);
    EXPECT_GT(fields_added() - before, report.due);
  }
};

TEST_P(MixedSet, KeepsEveryPromiseThroughControlsRestartsAndTakeovers) {
  expect_every_promise("controls", {});
}

TEST_P(MixedSet, KeepsEveryPromiseWhileSourcesLendInputForSeveralFeeds) {
  expect_every_promise("lossy-inputs",
                       {"seconds=15", "extra_feed=[{name='b', mbps=1, regions=['eu']}]"});
}

INSTANTIATE_TEST_SUITE_P(Halves, MixedSet, testing::Values(0, 1));

}  // namespace
}  // namespace lockstep::lab
