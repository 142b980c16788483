#include "app/api/sent_plan.h"

#include <gtest/gtest.h>

#include <fstream>

#include "app/api/own_command.h"
#include "app/api/seen_plans.h"
#include "app/keys/admissions.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

constexpr UtcTime kVersion{1000s};

/// Bert's plan has been sent, and its call never ends.
class SentPlanTest : public testing::Test {
 protected:
  SentPlanTest() {
    std::ofstream(plan) << "the first";
    Admissions{}.save(list);
    sent.note("bert", "Bert's", list);
  }

  std::string stored_if(bool is_in_force) {
    sent.review([=](const std::string& token, UtcTime version) {
      EXPECT_EQ(std::pair(token, version), std::pair(std::string("bert"), kVersion));
      return is_in_force;
    });
    return contents_of(plan);
  }
  void hand_in() const { Admissions{.unconfirmed = kVersion}.save(list); }

  lab::WorkFolder folder;
  std::filesystem::path plan = folder.path() / "cup.toml";
  std::filesystem::path list = folder.path() / "cup.admitted";
  SentPlan sent{folder.path(), plan};
};

TEST_F(SentPlanTest, IsStoredOnceTheLogHasIt) {
  EXPECT_EQ(stored_if(true), "the first");
  hand_in();
  EXPECT_EQ(stored_if(false), "the first");
  EXPECT_EQ(stored_if(true), "Bert's");
  EXPECT_FALSE(SeenPlans(folder.path()).may_replace("anna", "Bert's", {"Anna's"}));
}

TEST_F(SentPlanTest, ReplacesNoPlanThatWasCopiedInSince) {
  hand_in();
  std::ofstream(plan) << "the owner's";
  EXPECT_EQ(stored_if(true), "the owner's");
}

TEST_F(SentPlanTest, IsUnknownToTheFolderOnceItIsGivenUp) {
  hand_in();
  sent.give_up();
  EXPECT_GT(Admissions::load(list).value().unconfirmed, kVersion);
  EXPECT_EQ(stored_if(true), "the first");
}

}  // namespace
}  // namespace lockstep
