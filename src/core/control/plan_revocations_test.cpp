#include "core/control/plan_revocations.h"

#include <gtest/gtest.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

// The command hands in nothing but the entry, as if it were killed then.
TEST(PlanRevocations, HoldWhereverThePlanDoesWhoeverItRemoves) {
  int landed = 0;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    MemberSet set(seed);
    Random& random = set.network.random;
    set.add("source", Role::kSource);
    for (auto left = 1 + random.below(3); left > 0; --left)
      set.add("relay-" + std::to_string(left), Role::kRelay);
    const size_t servers = set.members.size();
    set.add("rome", Role::kEdge);
    set.network.run_for(3s);
    ASSERT_EQ(set.run(set.members[0], editing([](Rights&) {})).kind, Outcome::Kind::kDone);

    set.network.loss = 0.1;
    const std::string removed = set.members[random.below(servers + 1)].name();
    const Edit edit =
        PlanRevocation{ControlRecord::revocation(test_authority(), removed, kTestDate)}.edit();
    if (random.chance(0.5)) set.cut_off = {set.members[random.below(servers)].address};
    set.run(set.members[random.below(servers)],
            [&](const FactMap&) { return Change{.edits = {edit}}; });
    set.cut_off.clear();
    set.network.run_for(20s);

    const auto stays = [&](const Member& one) {
      return one.control.log() != nullptr && one.name() != removed;
    };
    for (const Member& server : set.members | std::views::filter(stays)) {
      const bool has_plan = server.control.decisions()->facts().contains(edit.key);
      landed += has_plan ? 1 : 0;
      EXPECT_EQ(server.control.revocations()->contains(node_id(removed)), has_plan)
          << "seed " << seed << ", at " << server.name() << ", of " << removed;
    }
  }
  EXPECT_GT(landed, 30);
}

}  // namespace
}  // namespace lockstep::test
