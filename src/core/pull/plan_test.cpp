#include "core/pull/plan.h"

#include <gtest/gtest.h>

#include <deque>

namespace lockstep {
namespace {

/// An edge in Asia: a near relay, and two far ones.
class PlanTest : public testing::Test {
 protected:
  Supplier* supplier(Duration age, Duration round_trip, LineIndex line = 0) {
    Supplier& made = suppliers.emplace_back();
    made.path = {NodeId{suppliers.size()}, line};
    made.offer = {.ready = true,
                  .room = {.spare = 100},
                  .age = to_millis16(age),
                  .usual_age = to_millis16(age),
                  .repaired_age = to_millis16(age)};
    Probe probe;
    made.meter.send(LocalTime{}, probe);
    made.meter.answer(LocalTime{round_trip}, {probe.number}, round_trip / 2);
    return &made;
  }

  std::vector<Rung> plan_at(Duration latency) {
    beacon.latency = to_millis16(latency);
    return make_plan(
        {LocalTime{1s}, beacon, {kHandlingTime, kHandlingTime}, true, line_bps, crowded_lines},
        ladder);
  }
  /// Whether a backup would send a symbol that the main supplier brings at the first try.
  static bool flows_always(const Rung& rung) { return rung.terms.fill_lead > 2s; }

  Beacon beacon{.bits_per_second = 8e6};
  std::vector<std::optional<double>> line_bps{std::nullopt, std::nullopt};
  std::set<LineIndex> crowded_lines;
  std::deque<Supplier> suppliers;
  Ladder ladder{{supplier(130ms, 50ms)}, {supplier(65ms, 220ms), supplier(35ms, 260ms)}};
};

TEST_F(PlanTest, WithSlackOneSupplierSendsAndTheBackupsWaitInTurn) {
  const std::vector<Rung> plan = plan_at(1200ms);
  ASSERT_EQ(plan.size(), 3);
  EXPECT_EQ(plan[0].terms.stripe.share(), 1);
  EXPECT_GT(plan[0].terms.gathering, 0ms);
  EXPECT_GT(plan[0].terms.reserve_lead, 650ms + 50ms);
  EXPECT_TRUE(plan[1].terms.stripe.empty());
  // The main supplier has had a round of repair by then, and the first backup has time for one.
  EXPECT_LT(plan[1].asked_from, 1200ms - 155ms - 75ms);
  EXPECT_GT(plan[1].asked_from, 2 * 220ms);
  EXPECT_LT(plan[2].asked_from, plan[1].asked_from - 220ms);
  EXPECT_GT(plan[2].asked_from, 260ms);
}

TEST_F(PlanTest, OnACrowdedLineTheReserveIsFirm) {
  crowded_lines = {1};
  EXPECT_FALSE(plan_at(1200ms)[0].terms.reserve_is_firm);
  crowded_lines = {0};
  EXPECT_TRUE(plan_at(1200ms)[0].terms.reserve_is_firm);
}

TEST_F(PlanTest, EvenANearBackupIsAskedEarlyOnceTheMainSupplierIsBehind) {
  ladder.backups = {supplier(130ms, 50ms)};
  EXPECT_LT(plan_at(1200ms)[1].asked_from, 350ms);
  ladder.main_state = MainState::kBehind;
  EXPECT_GT(plan_at(1200ms)[1].asked_from, 650ms);
}

TEST_F(PlanTest, WithLittleSlackTheBackupIsAskedAtItsLastChance) {
  const std::vector<Rung> plan = plan_at(500ms);
  ASSERT_GE(plan.size(), 2);
  EXPECT_EQ(plan[0].terms.gathering, 0ms);
  EXPECT_FALSE(flows_always(plan[1]));
  EXPECT_GT(plan[1].asked_from, 220ms);
  EXPECT_LE(plan[1].asked_from, 500ms - 155ms);
}

TEST_F(PlanTest, WithNoTimeToAskOneBackupSendsEverything) {
  const std::vector<Rung> plan = plan_at(370ms);
  ASSERT_EQ(plan.size(), 2);
  EXPECT_TRUE(flows_always(plan[1]));
}

TEST_F(PlanTest, ABackupWithoutRoomOrTooFarIsNotMadeToSendEverything) {
  ladder.backups[0]->offer.room.claims_ahead = 100;
  ladder.backups.resize(1);
  EXPECT_EQ(plan_at(370ms).size(), 1);
  ladder.backups = {supplier(250ms, 300ms)};
  EXPECT_EQ(plan_at(370ms).size(), 1);
}

TEST_F(PlanTest, ANearBackupCanBeAskedWhereAFarOneCannot) {
  beacon.latency = Millis16{380};
  const Situation situation{LocalTime{1s}, beacon, {kHandlingTime, kHandlingTime}};
  const Supplier& near = *ladder.carriers[0];
  const Supplier& far = *ladder.backups[0];
  EXPECT_FALSE(could_be_asked(situation, far, near));
  EXPECT_TRUE(could_be_asked(situation, near, far));
}

TEST_F(PlanTest, ASupplierThatBringsMostFramesJustInTimeIsStillABackup) {
  ladder.backups = {supplier(200ms, 300ms)};
  ladder.backups[0]->offer.age += Millis16{40};
  EXPECT_EQ(plan_at(360ms).size(), 2);
}

TEST_F(PlanTest, AfterADropoutTheMainSupplierHasTheLineToItself) {
  line_bps[0] = 20e6;
  ladder.main_state = MainState::kBehind;
  ladder.carriers[0]->returned_at = LocalTime{900ms};
  EXPECT_EQ(plan_at(1200ms).size(), 1);
}

TEST_F(PlanTest, TwoThinLinesSplitTheFeedByWhatTheyCarry) {
  line_bps = {7e6, 3.5e6};
  ladder.carriers.push_back(supplier(130ms, 50ms, 1));
  const std::vector<Rung> plan = plan_at(1200ms);
  EXPECT_NEAR(plan[0].terms.stripe.share(), 2.0 / 3, 0.02);
  EXPECT_EQ(plan[1].terms.stripe.from, plan[0].terms.stripe.to);
  EXPECT_EQ(plan[1].terms.stripe.to, Stripe::kWhole);
  EXPECT_EQ(plan[1].terms.kbps, 3500);
}

TEST_F(PlanTest, TheHostsRateCoversAllItsLinesTogether) {
  ladder.carriers.push_back(supplier(130ms, 50ms, 1));
  ladder.backups = {supplier(65ms, 220ms, 1)};
  beacon.latency = Millis16{1200};
  Situation situation{LocalTime{1s}, beacon, {kHandlingTime, kHandlingTime}, true, {4e6, 6e6}};
  situation.host_bps = 6e6;
  double kbps = 0;
  for (const Rung& rung : make_plan(situation, ladder)) kbps += rung.terms.kbps;
  EXPECT_EQ(kbps, 6000);
}

TEST_F(PlanTest, ASecondLineCarriesOnlyWhatTheFirstCannot) {
  line_bps[0] = 9e6;
  ladder.carriers.push_back(supplier(130ms, 50ms, 1));
  EXPECT_LT(plan_at(1200ms)[1].terms.stripe.share(), 0.25);
}

TEST_F(PlanTest, OnANarrowLineBackupsShareWhatTheMainSupplierLeaves) {
  line_bps[0] = 12e6;
  const std::vector<Rung> plan = plan_at(1200ms);
  EXPECT_EQ(plan[0].terms.gathering, 0ms);
  EXPECT_EQ(plan[0].terms.reserve_lead, 0ms);
  EXPECT_LT(plan[1].terms.kbps, 3000);
  ladder.main_state = MainState::kBehind;
  EXPECT_EQ(plan_at(1200ms)[1].terms.kbps, 12'000);
}

}  // namespace
}  // namespace lockstep
