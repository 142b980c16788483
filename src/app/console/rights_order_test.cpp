#include "app/console/rights_order.h"

#include <gmock/gmock.h>

#include "core/control/test_member.h"

namespace lockstep::test {
namespace {

using Records = std::vector<ControlRecord>;

/// A node. Unless it has a source, the operator kills the command that waits for one.
struct Desk final : RightsDesk {
  Records rights() override { return records.table_pages(); }
  UtcTime date() override { return *clock += 1s; }
  Progress hand_in(const Records& pages, Wait /*wait*/) override {
    learn(pages);
    if (!has_source) throw std::runtime_error("killed");
    learn(missed);
    return {.has_reached_source = true};
  }

  void learn(const Records& pages) {
    for (const ControlRecord& page : pages) {
      if (records.is_news(page)) records.add(page);
    }
  }

  /// Returns whether it says Done.
  bool order(const Rights::Named& named) {
    const Records present = rights();
    Rights table = Rights::from_pages(present).value();
    for (const auto& grant : named.granted) table.grant(grant.feed, grant.holders[0], grant.period);
    for (const auto& grant : named.withdrawn) table.withdraw(grant.feed, grant.holders[0]);
    if (!named.sites.empty()) table.sites = named.sites;
    try {
      return order_rights(*this, test_authority(), present, table, named).hindrance.empty();
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  bool allows(const std::string& edge) {
    return RightsIndex(Rights::from_pages(rights()).value()).allows(node_id(edge), "cup", {});
  }

  RecordSet records;
  bool has_source = true;
  /// What the source tells it once a command waits.
  Records missed;
  std::shared_ptr<UtcTime> clock = std::make_shared<UtcTime>(kTestDate);
};

class RightsOrder : public testing::Test {
 protected:
  RightsOrder() {
    source.learn(
        Rights{.sites = {{"oslo", {"one"}}}, .grants = {{"cup", {"oslo", "rome"}}}}.sign_after(
            {}, test_authority(), kTestDate));
  }

  Desk cut_off() {
    Desk relay = source;
    relay.has_source = false;
    return relay;
  }

  const Rights::Named grant{.granted = {{"cup", {"rome"}}}};
  const Rights::Named withdrawal{.withdrawn = {{"cup", {"rome"}}}};
  Desk source;
};

TEST_F(RightsOrder, AKilledWithdrawalTakesEffectButUndoesNoConfirmedGrant) {
  Desk relay = cut_off();
  EXPECT_FALSE(relay.order(withdrawal));
  EXPECT_FALSE(relay.allows("rome"));
  EXPECT_TRUE(source.order(grant));
  source.learn(relay.rights());
  EXPECT_TRUE(source.allows("rome"));
}

TEST_F(RightsOrder, AKilledSitePutsNoHostIntoOneThatIsConfirmed) {
  Desk relay = cut_off();
  EXPECT_FALSE(relay.order({.sites = {{"oslo", {"one", "stranger"}}}}));
  EXPECT_TRUE(source.order({.sites = {{"oslo", {"one", "two"}}}}));
  source.learn(relay.rights());
  EXPECT_TRUE(source.allows("two"));
  EXPECT_FALSE(source.allows("stranger"));
}

TEST_F(RightsOrder, AGrantBesideAnOldDiskFailsOrOutlastsTheWithdrawalsThatItHadMissed) {
  Desk stale = source;
  EXPECT_TRUE(source.order(withdrawal));
  Desk overruled = stale;
  overruled.missed = source.rights();
  EXPECT_FALSE(overruled.order(grant));
  EXPECT_FALSE(overruled.allows("rome"));

  EXPECT_TRUE(source.order(grant));
  Desk relay = cut_off();
  EXPECT_FALSE(relay.order(withdrawal));
  stale.missed = source.rights();
  EXPECT_TRUE(stale.order(grant));
  stale.learn(relay.rights());
  EXPECT_TRUE(stale.allows("rome"));
}

TEST_F(RightsOrder, AWithdrawalBesideAnOldDiskBeatsTheGrantThatItHadMissed) {
  Desk stale = source;
  EXPECT_TRUE(source.order(grant));
  Desk beyond_a_split = source;
  EXPECT_TRUE(beyond_a_split.order(grant));
  stale.missed = source.rights();
  EXPECT_TRUE(stale.order(withdrawal));
  stale.learn(beyond_a_split.rights());
  EXPECT_FALSE(stale.allows("rome"));
}

TEST(DateForRights, IsTheSetsOnlyIfTheDesksIsWellAheadOfIt) {
  const auto of_set = [] { return kTestDate; };
  EXPECT_EQ(date_for_rights(kTestDate + 180 * 24h, of_set), kTestDate);
  EXPECT_EQ(date_for_rights(kTestDate + 61min, of_set), kTestDate);
  EXPECT_EQ(date_for_rights(kTestDate + 59min, of_set), kTestDate + 59min);
  EXPECT_EQ(date_for_rights(kTestDate - 180 * 24h, of_set), kTestDate - 180 * 24h)
      << "a source's fast date stays out too";
  const auto cut_off = []() -> UtcTime { throw std::runtime_error("no links"); };
  EXPECT_EQ(date_for_rights(kTestDate, cut_off), kTestDate);
}

}  // namespace
}  // namespace lockstep::test
