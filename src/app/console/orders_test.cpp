#include "app/console/orders.h"

#include <gmock/gmock.h>

#include "core/control/switches.h"
#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The owner and a thief give the commands' own orders to a set in virtual time.
class Orders : public testing::Test, public MemberSet, public ServerDesk, public OrderChannel {
 public:
  DeskAnswer ask(DeskRequest request) override {
    return MemberSet::ask(source, std::move(request));
  }
  std::string ask_beside(Verb /*verb*/, const DeskRequest& /*request*/) override { return {}; }
  Obedience check_latency(const DeskRequest& order) override {
    return obedience_seen_at(*this, client, order);
  }
  DeskAnswer decide(const DeskRequest& /*request*/, const Drafter& draft) override {
    DeskAnswer answer = client.decide(signer, [&] { return draft(client, name_of(signer)); });
    require_done(answer);
    return answer;
  }

 protected:
  Orders() {
    add("north", Role::kRelay);
    add("south", Role::kRelay);
    network.run_for(3s);
    edit(owner, grant_rights, {"cup,studio", {"oslo"}});
    edit(owner, withdraw_rights, {"*", {"*"}});
    since = client.log().position().index + 1;
  }

  void edit(const Signer& by, RightsEditor editor, RightsOrder order) {
    order.is_forced = true;
    order.note = [](const std::string& /*lines*/) {};
    signer = by;
    decide({}, [&](const LogClient& log, const std::string& author) {
      Rights rights;
      return change_of_rights(log, author, editor, order, {}, rights);
    });
  }
  void book(const Signer& by, const SwitchOrder& order) {
    signer = by;
    decide({}, [&](const LogClient& log, const std::string& /*author*/) {
      return change_of_switch(log.log().facts(), order, log.date());
    });
  }
  void undo_theft() {
    signer = owner;
    undo(source.links.credentials(), "@anna", since);
  }
  [[nodiscard]] std::vector<std::string> keys_under(std::string_view prefix) const {
    std::vector<std::string> keys;
    for (const auto& [key, value] : client.log().facts().under(prefix)) {
      if (!key.ends_with('/')) keys.push_back(key.substr(prefix.size()));
    }
    return keys;
  }

  Member& source = add("source", Role::kSource);
  LogClient client{*this, source.links.credentials()};
  const Signer owner = test_authority();
  const Signer thief = test_credentials("@anna", Role::kEdge);
  Signer signer = owner;
  std::uint64_t since = 0;
};

using Undoing = Orders;

TEST_F(Undoing, KeepsASiteAsTheOwnerLastStatedIt) {
  edit(owner, define_site, {"rome", {"twin", "rome"}});
  edit(thief, define_site, {"oslo", {"oslo", "lima", "twin"}});
  edit(owner, define_site, {"oslo", {"oslo", "twin"}});
  undo_theft();
  EXPECT_THAT(keys_under(fact::kSite), ElementsAre("oslo/oslo", "oslo/twin", "rome/rome"));
}

TEST_F(Undoing, KeepsWhatTheOwnerStatesAgainAndNoMore) {
  edit(owner, trust_clocks, {"europe", {"north"}});
  edit(thief, grant_rights, {"cup,studio", {"rome"}});
  edit(thief, define_group, {"fans", {"rome", "lima"}});
  edit(thief, trust_clocks, {"europe", {"south"}});
  edit(owner, grant_rights, {"cup", {"rome"}});
  edit(owner, define_group, {"fans", {"rome"}});
  edit(owner, trust_clocks, {"europe", {"south"}});
  undo_theft();
  EXPECT_TRUE(source.allows("rome", "cup"));
  EXPECT_FALSE(source.allows("rome", "studio"));
  EXPECT_THAT(keys_under(fact::kGroup), ElementsAre("fans/rome"));
  EXPECT_THAT(keys_under(fact::kClock), ElementsAre("south"));
}

TEST_F(Undoing, TakesBackEachOfTheThiefsSwitchesAndCancellings) {
  book(owner, {"studio", {"oslo"}, kTestDate + 1h});
  book(thief, {"studio", {"oslo"}, kTestDate + 1h, true});
  book(thief, {"studio", {"oslo"}, kTestDate + 2h});
  book(thief, {"cup", {"oslo"}, kTestDate + 3h});
  book(owner, {"cup", {"oslo"}, kTestDate + 3h});
  undo_theft();
  std::vector<Duration> times;
  for (const auto& [turn, edges] : switches_in(client.log().facts()))
    times.push_back(turn.first - kTestDate);
  EXPECT_THAT(times, ElementsAre(1h, 3h));
}

TEST_F(Undoing, BringsBackNoControlThatTheOwnerHasEndedToo) {
  const auto ban = [&](const Signer& by, bool in_force, const std::string& feed) {
    signer = by;
    give_control({.records = {{.kind = RecordKind::kBan, .subject = "north", .in_force = in_force}},
                  .name = feed});
  };
  ban(owner, true, "cup");
  ban(thief, false, "cup");
  ban(owner, false, "");
  undo_theft();
  EXPECT_THAT(keys_under(fact::kControl), IsEmpty());
}

using ExtraTime = Orders;

TEST_F(ExtraTime, ToAStatedEndIsSafeToRepeat) {
  run(source, editing([](Rights& table) {
        table.matches = {{"final", {"cup"}, {kTestDate, kTestDate + 1h}}};
      }));
  for (int times = 0; times < 2; ++times) {
    require_done(ask(request_to_move_end("final", {}, kTestDate + 2h)));
    move_end("final", {}, kTestDate + 2h);
  }
  EXPECT_THROW(move_end("final", {}, kTestDate + 90min), RefusedChange);
  EXPECT_EQ(matches_in_force(client.log().facts()).front().period.until, kTestDate + 2h);
}

using RemoteLatency = Orders;

TEST_F(RemoteLatency, DISABLED_IsNotDoneWhileNoFeedRunsThatCouldObject) {
  EXPECT_ANY_THROW(give_control({.records = {latency_record("600ms")}})) << "it is Done unseen";
}

TEST_F(RemoteLatency, IsNotObeyedOnceTheSourceHasOverruledIt) {
  const DeskRequest order{.records = {latency_record("600ms")}};
  run(source, for_all_feeds(order.records.front()));
  EXPECT_THAT(check_latency(order).failure, IsEmpty());
  source.control.amend(network.now, latency_record("default"), "cup");
  network.run_for(1s);
  EXPECT_THAT(check_latency(order).failure, testing::StartsWith("The feed cup has not taken it"));
}

}  // namespace
}  // namespace lockstep::test
