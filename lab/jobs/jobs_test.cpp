// A feed's job writes only its own state, so a seed must give the same report and the same log
// however the jobs are run.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "lab/sim/crew.h"
#include "lab/sim/test_seeds.h"

namespace lockstep::lab {
namespace {

using Job = std::function<void(size_t)>;

struct Outcome {
  std::string report;
  std::vector<std::string> log;
};

Outcome outcome_of(const World& world, std::function<void(size_t, const Job&)> run_jobs = {}) {
  Outcome outcome;
  const auto note = [&](TrueTime when, NodeIndex node, const Event& event) {
    outcome.log.push_back(std::to_string(when.time_since_epoch().count()) + " " +
                          std::to_string(node) + " " + event.message);
  };
  const Report report = simulate(world, {.run_jobs = std::move(run_jobs), .on_event = note});
  EXPECT_LT(2 * report.missed, report.due) << to_text(report);
  outcome.report = to_json(report);
  return outcome;
}

void expect_same(const Outcome& one, const Outcome& other) {
  EXPECT_EQ(one.report, other.report);
  EXPECT_THAT(one.log, testing::ContainerEq(other.log));
}

/// Six feeds, while a relay dies, a relay and an edge are upgraded, and the leader dies.
World busy_world(int seed) {
  const std::string faults =
      "fault=[{at_s=0.2, for_s=1, do='kill', node='eu-relay-0'},"
      "{at_s=0.5, do='upgrade', node='eu-edge-0'},"
      "{at_s=2, do='upgrade', node='eu-relay-1'},"
      "{at_s=3, do='kill', node='source'}]";
  return World(load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/six-feeds.toml",
                             {"seed=" + std::to_string(seed), "seconds=5", "feed.mbps=0.3",
                              "extra_feed.*.mbps=0.3", faults}));
}

TEST(Jobs, GiveTheSameResultOnSeveralThreads) {
  const World world = busy_world(1);
  Crew crew(2);
  const auto side_by_side = [&](size_t count, const Job& job) {
    if (count == 1) return job(0);
    if (count > 1) crew.for_each(count, job);
  };
  expect_same(outcome_of(world, side_by_side), outcome_of(world));
}

class RandomJobs : public testing::TestWithParam<int> {};

TEST_P(RandomJobs, GiveTheSameResultInAnyOrder) {
  const World world = busy_world(GetParam());
  std::mt19937 random(GetParam());
  std::vector<size_t> order;
  const auto shuffled = [&](size_t count, const Job& job) {
    order.resize(count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    std::ranges::for_each(order, job);
  };
  expect_same(outcome_of(world, shuffled), outcome_of(world));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomJobs, testing::Range(2, 2 + seeds_to_run(4)));

}  // namespace
}  // namespace lockstep::lab
