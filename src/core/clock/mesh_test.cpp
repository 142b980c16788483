#include "core/clock/mesh.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(Mesh, ANodeAloneInItsRegionIsAsSureAsItsOneLink) {
  constexpr float kRoundTrip = 0.3;
  Mesh mesh;
  mesh.nodes = {{.region = 0, .role = Role::kSource}, {.region = 1}};
  mesh.links = {{.from = 1, .to = 0, .report = {.round_trip = kRoundTrip, .fresh = true}}};
  Duration budget = 1s;
  ASSERT_TRUE(mesh.solve({}, 0).run(budget));
  EXPECT_NEAR(to_seconds(mesh.nodes[1].unevenness), 3 * kUnevenness * kRoundTrip, 1e-3);
}

TEST(Mesh, PoorLinksThatShareAQueueMoveNoNodeThatHasGoodOnes) {
  // Node 1 has three neighbours in its region and eight outside it. All clocks are right.
  constexpr std::uint32_t kNodes = 12;
  Mesh mesh;
  for (std::uint32_t node = 0; node < kNodes; ++node) {
    mesh.nodes.push_back({.region = node >= 1 && node <= 4 ? 1U : 0U, .role = Role::kRelay});
    for (std::uint32_t other = 0; other < node; ++other) {
      const bool is_queued = other == 1 && mesh.nodes[node].region == 1;
      mesh.links.push_back({.from = other,
                            .to = node,
                            .report = {.offset = is_queued ? 130ms : 0ms,
                                       .offset_noise = is_queued ? 0.26F : 0.0003F,
                                       .round_trip = 0.1,
                                       .fresh = true}});
    }
  }
  Duration budget = 1s;
  ASSERT_TRUE(mesh.solve({}, 0).run(budget));
  EXPECT_FALSE(mesh.nodes[1].paths_disagree);
  EXPECT_NEAR(to_ms(mesh.nodes[1].mapping.offset - mesh.nodes[0].mapping.offset), 0, 1);
}

}  // namespace
}  // namespace lockstep
