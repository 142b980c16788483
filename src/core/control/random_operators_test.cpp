// Operators with any date give commands at once and reload plans beside any server, while hosts are
// split, killed, and given empty or old disks, and commands are killed. One host's date is fast.
// After each healing, the log must have every command that said Done, in order, and none that said
// that nothing was changed. Every host must then obey what those commands add up to, and hold each
// revocation that said Done. There is no exception.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include "core/control/overlay.h"
#include "core/control/test_world.h"

namespace lockstep::test::operators {
namespace {

class RandomOperators : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(RandomOperators, EveryDoneHoldsInOrder) {
  const int seed = shuffled(std::get<0>(GetParam()));
  SCOPED_TRACE(seed);
  const int servers = std::get<1>(GetParam());
  World world(seed, servers);
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    world.play_round();
    world.check();
  }
  const Outcome last = world.run(world.members[std::min(2, servers - 1)], editing([](Rights&) {}));
  EXPECT_EQ(last.kind, kDone) << last.reason;
  EXPECT_GT(world.count(kDone), 0);
  RecordProperty("done", static_cast<int>(world.count(kDone)));
  RecordProperty("refused", static_cast<int>(world.count(kRefused)));
  RecordProperty("unknown", static_cast<int>(world.count(kUnknown)));
}

/// A desk also edits a plan and applies it, knowing nothing of the commands. Each right must then
/// be as the last of the two to change it has left it, and no plan may give back what is withdrawn.
class WorldWithPlans : public World {
 public:
  using World::World;

  void check() override {
    applied_.clear();
    withdrawn_.clear();
    overlaid = 0;
    World::check();
  }

  /// How many plans have had rights lying over them.
  size_t overlaid = 0;

 private:
  using RightSet = std::set<Model::Right>;

  void give_command() override {
    if (random_.chance(0.3)) return apply_plan();
    World::give_command();
    Operation& one = operations_.back();
    if (!one.effect) return;
    one.effect = [this, effect = one.effect](Model& model) {
      withdrawn_.insert(model.rights.begin(), model.rights.end());
      effect(model);
      for (const Model::Right& right : model.rights) withdrawn_.erase(right);
    };
  }

  void apply_plan() {
    for (auto edits = random_.below(4); edits > 0; --edits) {
      Operation edit;
      any_edit(edit)(plan_);
      edit.effect(desk_);
    }
    Operation& one = operations_.emplace_back(Operation{.began = network.now});
    one.summary = fmt::format("plan {}", operations_.size());
    one.effect = [this, planned = desk_.rights](Model& model) { take_plan(planned, model); };
    const auto draft = [plan = plan_, first = file_, summary = one.summary,
                        date = any_date()](const DecisionLog& log) mutable {
      const Overlay overlay = lay_over(plan, log, first).value();
      if (!overlay.undone.empty()) throw RefusedChange(overlay.undone);
      plan.applied_at =
          next_serial(log.facts(), std::max(date, table_in(log.facts())->applied_at + 1ns));
      const FiledTable filed =
          RightsFile::sign(plan, test_authority(), plan.applied_at).read().value();
      return Change{summary, date, 0, edits_for_plan(log.facts(), filed, overlay.table)};
    };
    one.command = Command::give(network.now, members[random_.below(server_count_)].control,
                                Command::DraftByLog(draft));
  }

  void take_plan(const RightSet& planned, Model& model) {
    const Model before = model;
    for (const Model::Right& right : applied_) {
      if (planned.contains(right) || model.rights.erase(right) > 0) continue;
      // A withdrawn match that leaves the plan takes along what was left of it.
      for (const Rights::Match& match : kMatches) {
        const auto& [site, name, period] = right;
        if (!name.empty() || period != match.period) continue;
        for (const std::string& feed : kFeeds) {
          if (const Model::Right rest{site, feed, match.right()}; !applied_.contains(rest))
            model.rights.erase(rest);
        }
      }
    }
    std::ranges::set_difference(planned, applied_, std::inserter(model.rights, model.rights.end()));
    for (const Model::Right& right : withdrawn_) check_not_given_back(right, before, model);
    std::erase_if(withdrawn_, [&](const Model::Right& right) {
      return !planned.contains(right) || model.rights.contains(right);
    });
    applied_ = planned;
    overlaid += model.rights != planned ? 1 : 0;
  }

  static void check_not_given_back(const Model::Right& right, const Model& before,
                                   const Model& after) {
    const std::string& site = std::get<0>(right);
    for (const std::string& feed : kFeeds) {
      for (const UtcTime at : kMoments) {
        EXPECT_FALSE(Model{{right}}.allows(site, feed, at) && !before.allows(site, feed, at) &&
                     after.allows(site, feed, at))
            << site << " gets " << feed << " back at " << date_text(at);
      }
    }
  }

  Model desk_;
  /// These two follow the log while check() goes through it.
  RightSet applied_;
  RightSet withdrawn_;
};

TEST_P(RandomOperators, RightsOfCommandsLieOverThePlans) {
  const int seed = shuffled(std::get<0>(GetParam()));
  SCOPED_TRACE(seed);
  WorldWithPlans world(seed, std::get<1>(GetParam()));
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    world.play_round();
    world.check();
  }
  EXPECT_GT(world.count(kDone), 0);
  RecordProperty("overlaid", static_cast<int>(world.overlaid));
}

TEST_P(RandomOperators, ServersThatWorkSlowlyAsideLoseNothing) {
  const int seed = shuffled(std::get<0>(GetParam()));
  SCOPED_TRACE(seed);
  World world(seed, std::get<1>(GetParam()));
  for (Member& member : world.members) member.work_slowly(0ms, seed % 2 == 0 ? 20ms : 500ms);
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    world.play_round();
    world.check();
  }
}

TEST(AnEdge, KeepsItsViewBesideAnEmptiedSourceThatHasOnlySwappedItsFirstEntry) {
  WorldWithPlans world(9'899'231, 3);
  for (int round = 0; round < 2; ++round) {
    world.play_round();
    world.check();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperators,
                         testing::Combine(testing::Range(0, 40), testing::Values(5, 3, 2)));

}  // namespace
}  // namespace lockstep::test::operators
