#include "app/apply/standing.h"

#include <gtest/gtest.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

TEST(Standing, ARevocationDoesNotCoverAHostThatAnUnknownPlanHasListedSince) {
  Admissions admitted;
  Rights running;
  running.planned_at = running.applied_at = kTestDate;
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  admitted.revoke(test_authority(), "rome", kTestDate + 1min);
  EXPECT_TRUE(has_revoked_listed(admitted, running, "rome"));
  running.applied_at = kTestDate + 2min;
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  std::swap(running.applied_at, running.planned_at);
  EXPECT_FALSE(has_revoked_listed(admitted, running, "rome"));
  admitted.rights = running.sign(test_authority(), running.planned_at);
  EXPECT_TRUE(has_revoked_listed(admitted, running, "rome")) << "its own plan, with a fast date";
}

}  // namespace
}  // namespace lockstep::test
