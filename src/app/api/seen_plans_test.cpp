#include "app/api/seen_plans.h"

#include <gtest/gtest.h>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

TEST(SeenPlans, ATokenKnowsAnothersPlanOnlyOnceItHasFetchedIt) {
  const lab::WorkFolder folder;
  const SeenPlans seen(folder.path());
  EXPECT_TRUE(seen.knows("carl", "rights = 1"));
  seen.note_fetched("anna", "rights = 1");
  seen.note_applied("bert", "rights = 2");

  const SeenPlans restarted(folder.path());
  EXPECT_TRUE(restarted.knows("bert", "rights = 2"));
  EXPECT_FALSE(restarted.knows("anna", "rights = 2"));
  EXPECT_FALSE(restarted.knows("carl", "rights = 2"));
  restarted.note_fetched("anna", "rights = 2");
  EXPECT_TRUE(restarted.knows("anna", "rights = 2"));
  EXPECT_FALSE(restarted.knows("anna", "rights = 3")) << "one that was copied in by hand";
}

TEST(SeenPlans, ANewTokenKnowsNoPlanThatWasCopiedInOverAnother) {
  const lab::WorkFolder folder;
  const SeenPlans seen(folder.path());
  seen.note_at_start("rights = 1");
  EXPECT_TRUE(seen.knows("carl", "rights = 1"));
  EXPECT_FALSE(seen.knows("carl", "rights = 2"));
  seen.note_at_start("rights = 2");
  EXPECT_FALSE(seen.knows("carl", "rights = 2"));
}

TEST(SeenPlans, WordsTellWhichCopyOfOneLineWasEdited) {
  const lab::WorkFolder folder;
  const SeenPlans seen(folder.path());
  const std::string plan = "oslo = { port = 6010, region = 'eu' }";
  seen.note_fetched("anna", "oslo = { port = 6000, region = 'eu' }");
  seen.note_fetched("anna", plan);
  EXPECT_TRUE(seen.is_edit_of_older("anna", "oslo = { port = 6000, region = 'no' }", plan));
  EXPECT_FALSE(seen.is_edit_of_older("anna", "oslo = { port = 6010, region = 'no' }", plan));
}

TEST(SeenPlans, DISABLED_AnOldCopyThatIsSentUneditedIsKnownToo) {
  const lab::WorkFolder folder;
  const SeenPlans seen(folder.path());
  for (const char* plan : {"rights = 1", "rights = 2"}) seen.note_fetched("anna", plan);
  EXPECT_TRUE(seen.is_edit_of_older("anna", "rights = 1", "rights = 2")) << "it undoes the change";
}

TEST(SeenPlans, AnEditOfAnOldCopyIsKnownThoughTheTokenHasFetchedTheNewOne) {
  const lab::WorkFolder folder;
  const SeenPlans seen(folder.path());
  const std::string old = "oslo = 1\nrome = 1\n";
  std::string plan = "oslo = 1\n";
  seen.note_fetched("anna", old);
  for (int change = 0; change < 8; ++change) {
    seen.note_applied("bert", plan);
    seen.note_fetched("anna", plan);
    EXPECT_TRUE(seen.is_edit_of_older("anna", old + "lima = 1\nquito = 1\n", plan));
    EXPECT_FALSE(seen.is_edit_of_older("anna", plan + "lima = 1\nquito = 1\n", plan));
    EXPECT_FALSE(seen.is_edit_of_older("bert", old, plan)) << "he undoes his own change";
    plan += "site-" + std::to_string(change) + " = 1\n";
  }
}

}  // namespace
}  // namespace lockstep
