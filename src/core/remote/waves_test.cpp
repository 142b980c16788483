#include "core/remote/waves.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

TEST(Waves, TakeServersAloneAndThenGrowWithinARegionButNeverHoldTwins) {
  std::vector<Rights::Host> hosts{{"main", Role::kSource, "asia"},
                                  {"r1", Role::kRelay, "eu"},
                                  {"r2", Role::kRelay, "eu"},
                                  {"z", Role::kEdge, "asia", "z"}};
  for (const std::string name : {"a1", "a2", "b1", "c1", "d1", "e1", "f1", "g1"})
    hosts.push_back({name, Role::kEdge, "eu", name.substr(0, 1)});
  std::vector<std::string> names;
  for (const Wave& wave : waves_of(hosts, 3)) {
    names.emplace_back();
    for (const Rights::Host& host : wave) names.back() += host.name;
  }
  EXPECT_THAT(names, testing::ElementsAre("r1", "r2", "main", "z", "a1b1", "a2c1d1", "e1f1g1"));
}

}  // namespace
}  // namespace lockstep
