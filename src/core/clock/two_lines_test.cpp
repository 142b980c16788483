// An edge whose second line is far slower one way, as a mobile one is.

#include <gtest/gtest.h>

#include "core/clock/test_cluster.h"

namespace lockstep::test {
namespace {

constexpr const char* kEdge = "edge-0-1";

/// The parameters: whether the second line is paid for by the byte, and its unevenness in ms.
class UnevenSecondLine : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  UnevenSecondLine() {
    Site& site = cluster.sites.at(kEdge);
    site.lines = {{}, {.costly = std::get<bool>(GetParam())}};
    cluster.line_fault = [this, &site](const Site& one, size_t line, bool is_outward) {
      const Duration uneven = from_ms(is_outward ? std::get<int>(GetParam()) : 0);
      if (&one != &site) return std::optional<Duration>(0ms);
      return line == dead_line ? std::nullopt : std::optional(line == 0 ? 0ms : 15ms + uneven);
    };
    restart();
    cluster.run(30s);
  }

  void restart() {
    cluster.kill(kEdge);
    cluster.start(kEdge);
  }
  /// Runs for `span`, in which the edge must stay locked and in step.
  void expect_in_step(Duration span) {
    EXPECT_LT(cluster.run(span), 10);
    EXPECT_TRUE(cluster.host(kEdge).locked());
    EXPECT_EQ(cluster.host(kEdge).count_events("clock_unlocked"), 0);
    EXPECT_EQ(cluster.host(kEdge).count_events("clock_step"), 0);
  }

  ClockCluster cluster{{.regions = 2, .edges_per_region = 2}};
  std::optional<size_t> dead_line;
};

INSTANTIATE_TEST_SUITE_P(Clock, UnevenSecondLine,
                         testing::Combine(testing::Bool(), testing::Values(20, 50)));

TEST_P(UnevenSecondLine, MovesNoClockHoweverLongEitherLineIsOut) {
  for (const size_t line : {0, 1}) {
    dead_line = line;
    expect_in_step(4min);
    dead_line.reset();
    expect_in_step(30s);
  }
}

TEST_P(UnevenSecondLine, NorIfTheEdgeRebootsMeanwhile) {
  for (const size_t line : {0, 1}) {
    dead_line = line;
    expect_in_step(4s);
    restart();
    expect_in_step(30s);
    dead_line.reset();
    expect_in_step(30s);
  }
}

}  // namespace
}  // namespace lockstep::test
