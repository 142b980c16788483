#include "app/console/log_client.h"

#include <gtest/gtest.h>

#include "app/console/rights_edits.h"
#include "core/control/switches.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;
using Asked = DeskRequest::Kind;

Command::Draft granting(const std::string& site) {
  return editing([site](Rights& table) { table.grant("cup", site, {}); });
}

/// The commands' own client, at a relay of a set in virtual time.
class LogClientTest : public testing::Test, public MemberSet, public ServerDesk {
 public:
  DeskAnswer ask(DeskRequest request) override {
    if (request.kind == Asked::kPropose && at_next_proposal) {
      if (const auto answer = std::exchange(at_next_proposal, {})(request)) return *answer;
    }
    DeskAnswer answer = MemberSet::ask(north, std::move(request));
    network.run_for(way_of_entry * answer.entries.size());
    return answer;
  }
  [[nodiscard]] LocalTime now() const override { return network.now; }

 protected:
  LogClientTest() {
    network.run_for(3s);
    run(source, granting("lima"));
    network.run_for(1s);
  }

  Outcome::Kind grant(const std::string& site, bool is_awaited = true) {
    const auto draft = [&] { return granting(site)(client.log().facts()); };
    return client.decide(test_authority(), draft, [=] { return is_awaited; }).outcome.kind;
  }
  Outcome::Kind renew(const std::vector<std::string>& lost = {}) {
    return client.renew(test_authority(), [] { return Change{}; }, lost).outcome.kind;
  }

  Member& source = add("source", Role::kSource);
  Member& north = add("north", Role::kRelay);
  Member& south = add("south", Role::kRelay);
  LogClient client{*this, source.links.credentials()};
  /// What each entry adds to the time that an answer takes to come.
  Duration way_of_entry{};
  /// It may answer in the server's place.
  std::function<std::optional<DeskAnswer>(const DeskRequest&)> at_next_proposal;
};

TEST_F(LogClientTest, IsNotDoneByAnotherRequestsAnswerOrWithoutVotes) {
  at_next_proposal = [&](const DeskRequest&) {
    const Outcome outcome = run(north, granting("rome"));
    const auto& entries = north.control.log()->entries();
    return DeskAnswer{.outcome = outcome, .entries = {entries.begin(), entries.end()}};
  };
  EXPECT_EQ(grant("oslo"), kUnknown);
  at_next_proposal = [](const DeskRequest& request) {
    return DeskAnswer{.outcome = {kDone}, .entries = {*request.entry}};
  };
  EXPECT_EQ(grant("oslo"), kUnknown);
  EXPECT_EQ(grant("oslo"), kDone);
}

TEST_F(LogClientTest, ARequestThatArrivesTwiceIsOneEntry) {
  const size_t before = north.control.log()->entries().size();
  at_next_proposal = [&](const DeskRequest& request) {
    MemberSet::ask(north, request);
    return std::nullopt;
  };
  EXPECT_EQ(grant("oslo"), kDone);
  EXPECT_EQ(north.control.log()->entries().size(), before + 1);
}

TEST_F(LogClientTest, ProposesNothingForACallerThatHasGone) {
  EXPECT_EQ(grant("oslo", false), kRefused);
  network.run_for(10s);
  EXPECT_FALSE(north.allows("oslo"));
}

TEST_F(LogClientTest, AGrantThatIsStillOnItsWayCannotFollowARefusedWithdrawal) {
  DeskRequest killed;
  at_next_proposal = [&](const DeskRequest& request) {
    killed = request;
    return DeskAnswer{.outcome = {kUnknown}};
  };
  grant("rome");
  const auto withdrawal =
      editing([](Rights& table) { withdraw_rights({.name = "cup", .members = {"rome"}}, table); });
  EXPECT_THROW(client.decide(test_authority(), [&] { return withdrawal(client.log().facts()); }),
               std::runtime_error);
  EXPECT_EQ(ask(killed).outcome.kind, kOvertaken);
}

TEST_F(LogClientTest, NoKeeperVotesForASwitchAfterItsTime) {
  const auto give = [&] {
    return client
        .decide(test_authority(),
                [&] {
                  return change_of_switch(client.log().facts(), {"cup", {"lima"}}, client.date());
                })
        .outcome.kind;
  };
  at_next_proposal = [&](const DeskRequest&) {
    network.run_for(7s);
    return std::nullopt;
  };
  EXPECT_EQ(give(), kRefused);
  EXPECT_EQ(give(), kDone);
}

TEST_F(LogClientTest, ReadsALongLogInPages) {
  for (const std::uint8_t filling : {1, 2, 3})
    run(north,
        [=](const FactMap&) { return Change{.edits = {{"large", Bytes(2'100'000, filling)}}}; });
  const DecisionLog& whole = *north.control.log();
  EXPECT_LT(ask({.takes_pages = true}).entries.size(), whole.entries().size());
  EXPECT_EQ(ask({}).entries.size(), whole.entries().size()) << "for a command of 0.5.0";
  client.read(Asked::kRead);
  EXPECT_EQ(client.log().position(), whole.position());
}

class EndOfMatch : public LogClientTest {
 protected:
  EndOfMatch() {
    run(source, editing([](Rights& table) {
          table.matches = {{"final", {"cup"}, {kTestDate - 1h, kTestDate + 1h}}};
        }));
  }

  /// How far the end lies before the moment at which it is proposed.
  Duration age_of_end(Duration drafting) {
    UtcTime proposed{};
    at_next_proposal = [&](const DeskRequest&) {
      proposed = MemberSet::ask(north, {.kind = Asked::kRead}).date;
      return std::nullopt;
    };
    const auto draft = [&] {
      network.run_for(drafting);
      return change_of_end(client.log().facts(), "final", {}, client.date());
    };
    EXPECT_EQ(client.decide(test_authority(), draft).outcome.kind, kDone);
    return std::chrono::abs(proposed - client.log().facts().get<UtcTime>("end/final").value());
  }
};

TEST_F(EndOfMatch, IsDatedAfterALongLogHasCome) {
  run(source, [](const FactMap&) { return Change{.edits = {{"large", Bytes(100'000)}}}; });
  way_of_entry = 500ms;
  EXPECT_LT(age_of_end(0s), 100ms);
}

TEST_F(EndOfMatch, IsDatedAfterASlowDraft) { EXPECT_LT(age_of_end(5s), 100ms); }

TEST_F(LogClientTest, NamesTheSourcesThatLackAChange) {
  const auto decide = [&] { return client.decide(test_authority(), [] { return Change{}; }); };
  network.one_way = 190ms;
  const Member& standby = add("standby", Role::kSource);
  network.run_for(5s);
  EXPECT_EQ(caveats_of(decide()), "");
  cut_off = {standby.address};
  EXPECT_EQ(names_of(decide().unaware), "standby");
}

TEST_F(LogClientTest, SaysOnceThatItHasBegunALog) {
  const auto decide = [&] { return client.decide(test_authority(), [] { return Change{}; }); };
  north.restart({});
  EXPECT_FALSE(decide().has_begun_log) << "it has got the log back";
  for (Member& server : members) server.restart({});
  EXPECT_EQ(caveats_of(decide()), kHasBegunLog);
  EXPECT_EQ(caveats_of(decide()), "");
}

TEST_F(LogClientTest, ARenewalKeepsWhatItsServerHadNotYetHeardOf) {
  at_next_proposal = [&](const DeskRequest&) {
    cut_off = {north.address};
    EXPECT_EQ(run(source, granting("rome")).kind, kDone);
    cut_off.clear();
    return std::nullopt;
  };
  EXPECT_EQ(renew(), kDone);
  network.run_for(3s);
  EXPECT_EQ(source.control.log()->entries().size(), 1);
  EXPECT_TRUE(source.allows("rome"));
}

TEST_F(LogClientTest, ARenewalDoesWithoutKeepersThatAreLost) {
  cut_off = {north.address};
  network.run_for(10s);
  EXPECT_EQ(renew({"source", "south"}), kDone);
  EXPECT_TRUE(north.allows("lima"));
}

TEST_F(LogClientTest, ARenewalDoesWithoutKeepersThatAreRevoked) {
  cut_off = {north.address};
  for (const char* name : {"source", "south"})
    north.control.issue(network.now, ControlRecord::revocation(test_authority(), name, kTestDate));
  EXPECT_EQ(renew(), kDone);
}

TEST_F(LogClientTest, ARenewalAtAServerThatIsOnlyCutOffDropsNothing) {
  cut_off = {north.address};
  ASSERT_EQ(run(source, granting("rome")).kind, kDone);
  EXPECT_EQ(renew(), kRefused);
  EXPECT_EQ(renew({"south"}), kRefused);
  const LogMark mark = north.control.mark().value();
  north.restart({});
  north.control.note_mark(mark);
  EXPECT_EQ(renew(), kRefused);
  cut_off.clear();
  network.run_for(20s);
  EXPECT_TRUE(north.allows("rome"));
}

TEST_F(LogClientTest, KeepersThatWereGivenUpNameWhatTheRenewalDropped) {
  cut_off = {north.address};
  run(source, editing([](Rights& table) { table.grant("cup", "rome", {}); }, "rome may"));
  network.run_for(10s);
  ASSERT_EQ(renew({"source", "south"}), kDone);
  cut_off.clear();
  network.run_for(20s);
  ASSERT_EQ(std::ranges::count(source.events, "change_lost", &Event::name), 1);
  EXPECT_TRUE(source.control.troubles(network.now).at(0).ends_with("rome may"));
}

}  // namespace
}  // namespace lockstep::test
