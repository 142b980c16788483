#include "lab/check/splits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

/// The source, regions a and c on one side from 5 s to 15 s, and the standby and b on the other.
std::string split() {
  std::string cuts;
  for (const char* one : {"source", "a", "c"}) {
    for (const char* other : {"standby", "b"})
      cuts += fmt::format("{{at_s=5, for_s=10, do='cut', node='{}', peer='{}'}},", one, other);
  }
  return cuts;
}

/// For how long the edge is excused, if it logs a stall from 6.5 s to `resumes_at`.
Duration excused(const std::string& faults, std::string_view edge, double resumes_at,
                 bool names_lease = true) {
  const World world(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/dark/two-rolls.toml",
                                  {"fault=[" + faults + "]"}));
  Record record{
      .world = &world, .nodes = std::vector<NodeRecord>(world.size()), .faults = world.faults()};
  const NodeIndex node = world.find(edge).value();
  record.nodes[node].stalls = {at_second(6.5)};
  if (names_lease) record.nodes[node].stalls_for_lease = {at_second(6.5)};
  record.nodes[node].resumes = {at_second(resumes_at)};
  const auto stalls = find_stalls_in_splits(record);
  Duration sum{};
  for (const Outage& stall : stalls[node]) sum += stall.end - stall.begin;
  return sum;
}

TEST(Splits, ExcuseTheSmallerSideOnlyWhileItsStallIsLogged) {
  EXPECT_EQ(excused(split(), "b-edge-0", 10), 4s);
  EXPECT_EQ(excused(split(), "b-edge-0", 10, /*names_lease=*/false), 0s);
}

TEST(Splits, ExcuseNothingFromTwoSecondsAfterTheyHeal) {
  EXPECT_EQ(excused(split(), "b-edge-0", 30), 11s);
}

TEST(Splits, NeverExcuseTheLargerSide) { EXPECT_EQ(excused(split(), "a-edge-0", 10), 0s); }

TEST(Splits, AreNotTheLossOfMostMachines) {
  EXPECT_EQ(excused("{at_s=5, do='kill', node='source'}, {at_s=5, do='kill', node='a-*'},"
                    "{at_s=5, do='kill', node='c-*'}",
                    "b-edge-0", 10),
            0s);
}

}  // namespace
}  // namespace lockstep::lab
