#include "app/api/preconditions.h"

#include <gtest/gtest.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

/// The API's client, at a set in virtual time that has yet to take a command.
class After : public testing::Test, public MemberSet, public ServerDesk {
 public:
  DeskAnswer ask(DeskRequest request) override {
    if (request.kind == DeskRequest::Kind::kPropose && at_next_proposal)
      std::exchange(at_next_proposal, {})();
    return MemberSet::ask(north, std::move(request));
  }

 protected:
  After() {
    add("south", Role::kRelay);
    network.run_for(3s);
  }

  std::uint64_t grant_after(std::uint64_t entry) {
    const DeskAnswer answer = client.decide(test_authority(), [&] {
      require_nothing_after(client.log(), entry);
      return editing([](Rights& table) { table.grant("cup", "lima", {}); })(client.log().facts());
    });
    require_done(answer);
    return answer.outcome.index;
  }

  Member& source = add("source", Role::kSource);
  Member& north = add("north", Role::kRelay);
  LogClient client{*this, source.links.credentials()};
  std::function<void()> at_next_proposal;
};

TEST_F(After, TheSeatingOfKeepersIsNoDecision) {
  const std::uint64_t first = grant_after(0);
  EXPECT_THROW(grant_after(0), ApiFailure);
  EXPECT_THROW(grant_after(first + 1), ApiFailure);
  EXPECT_EQ(grant_after(first), first + 1);
}

TEST_F(After, ACallThatIsGivenUpUnnoticedUndoesNoLaterOne) {
  const std::uint64_t seen = grant_after(0);
  at_next_proposal = [&] {
    EXPECT_EQ(run(source, editing([](Rights& table) { table.withdraw("cup", "lima"); })).kind,
              Outcome::Kind::kDone);
    network.run_for(1s);
  };
  EXPECT_THROW(grant_after(seen), ApiFailure);
  EXPECT_FALSE(north.allows("lima")) << "the earlier call came last";
}

}  // namespace
}  // namespace lockstep::test
