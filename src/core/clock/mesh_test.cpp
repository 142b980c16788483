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

}  // namespace
}  // namespace lockstep
