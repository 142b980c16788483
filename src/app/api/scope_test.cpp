#include "app/api/scope.h"

#include <gtest/gtest.h>

#include "app/api/failure.h"
#include "app/console/rights_edits.h"
#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

TEST(Scope, ATokenForAFeedGrantsItToAWholeRegionAndStatesNoOtherSite) {
  const Rights before{.feeds = {"north", "south"},
                      .hosts = {{"bergen", Role::kEdge, "nordic", "bergen", {"north", "south"}},
                                {"oslo", Role::kEdge, "nordic", "oslo", {"north", "south"}}}};
  const auto grant = [&](const std::string& feed, std::vector<Rights::Site> sites = {}) {
    Rights after = before;
    after.sites = std::move(sites);
    grant_rights({.name = feed, .members = {"nordic"}}, after);
    const FactMap facts = facts_of(before);
    require_own_edits({.feeds = {"north"}}, facts, edits_for_table(facts, facts_of(after), {}));
  };
  EXPECT_NO_THROW(grant("north"));
  EXPECT_THROW(grant("south"), ApiFailure);
  EXPECT_THROW(grant("north", {{"nordic", {"oslo"}}}), ApiFailure);
}

}  // namespace
}  // namespace lockstep
