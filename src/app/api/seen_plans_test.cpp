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

}  // namespace
}  // namespace lockstep
