// The audit must catch each way in which a channel can get a switch wrong.

#include <gmock/gmock.h>

#include "lab/check/record.h"

namespace lockstep::lab {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Both feeds have 50 frames a second, and the switch is at frame 255.
struct ChannelCut {
  size_t last_old = 299;
  size_t first_new = 300;
  std::uint16_t leap = 0;
};

/// The first edge makes the right cut, and all others `cut`.
std::set<std::string> breaches_of(ChannelCut cut) {
  const World world(
      load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/switches.toml",
                    {"region.*.edges=1",
                     R"(fault=[{ at_s = 0.1, do = "switch", node = "*", feed = "studio" }])"}));
  constexpr size_t kFrames = 500;
  std::vector<Record> records(2, {.world = &world, .nodes = std::vector<NodeRecord>(world.size())});
  for (Record& record : records) {
    for (size_t slot = 0; slot < kFrames; ++slot) {
      record.slots.emplace_back().by_encoder[0] = {
          .time = kMeasuredStart + (slot * 20ms), .size = 188, .keyframe = slot % 50 == 0};
    }
    for (NodeRecord& node : record.nodes) node.outputs.assign(kFrames, {.present = 1});
  }
  for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
    const ChannelCut own = edge == world.first_edge() ? ChannelCut{} : cut;
    std::uint16_t sequence = 0;
    const auto give = [&](size_t feed, size_t slot) {
      records[0].nodes[edge].channel.push_back({feed, slot, sequence, ++sequence});
    };
    for (size_t slot = 0; slot <= own.last_old; ++slot) give(0, slot);
    sequence += own.leap;
    for (size_t slot = own.first_new; slot < kFrames; ++slot) give(1, slot);
  }
  Report report{.seconds = 9};
  audit_switches(world, records, report);
  std::set<std::string> kinds;
  for (const Breach& breach : report.breaches) kinds.insert(breach.kind);
  return kinds;
}

TEST(SwitchAudit, PassesOnlyTheRightCut) {
  EXPECT_THAT(breaches_of({}), IsEmpty());
  EXPECT_THAT(breaches_of({.last_old = 300}), ElementsAre("cut_differs", "out_of_turn"));
  EXPECT_THAT(breaches_of({.last_old = 298}), ElementsAre("cut_differs", "withheld"));
  EXPECT_THAT(breaches_of({.last_old = 249, .first_new = 250}), Contains("out_of_turn"));
  EXPECT_THAT(breaches_of({.last_old = 349, .first_new = 350}), Contains("out_of_turn"));
  EXPECT_THAT(breaches_of({.first_new = 301}), ElementsAre("withheld"));
  EXPECT_THAT(breaches_of({.leap = 1}), ElementsAre("rtp_leaps"));
}

}  // namespace
}  // namespace lockstep::lab
