#include <gmock/gmock.h>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

class SlateAudit : public testing::Test {
 protected:
  SlateAudit() {
    for (size_t picture = 0; picture < 4; ++picture) record.loop_pictures[picture] = picture;
  }

  /// The kinds of breach, if the edge plays those pictures so far apart.
  std::string judge(const std::vector<size_t>& pictures, Duration step = 40ms) {
    edge.loop_outputs.clear();
    for (const size_t picture : pictures)
      edge.loop_outputs.push_back(
          {kMeasuredStart + (step * std::ssize(edge.loop_outputs)), picture});
    Breaches found;
    audit_slates(record, found);
    std::string kinds;
    for (const Breach& breach : found.list) kinds += breach.kind;
    return kinds;
  }

  World world{load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/takeover.toml", {})};
  Record record{.world = &world, .loop_step = 40ms, .nodes = std::vector<NodeRecord>(world.size())};
  NodeRecord& edge = record.nodes[world.first_edge()];
};

TEST_F(SlateAudit, WantsTheClipsOrderUnlessAGapIsLogged) {
  EXPECT_EQ(judge({2, 3, 0, 1}), "");
  EXPECT_EQ(judge({0, 1, 1}), "slate_order");
  EXPECT_EQ(judge({1, 2, 1}), "slate_order");
  EXPECT_EQ(judge({0, 1, 3}), "slate_order");
  edge.gaps = {{kMeasuredStart + 80ms, 7, 2, 2}};
  EXPECT_EQ(judge({0, 1, 3}), "");
}

TEST_F(SlateAudit, WantsItsPaceUnlessAStallIsLogged) {
  EXPECT_EQ(judge({0, 1}, 10ms), "slate_pace");
  EXPECT_EQ(judge({0, 1}, 200ms), "slate_pace");
  edge.stalls = {kMeasuredStart + 100ms};
  EXPECT_EQ(judge({0, 1}, 200ms), "");
}

}  // namespace
}  // namespace lockstep::lab
