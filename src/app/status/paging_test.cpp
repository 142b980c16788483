#include <gmock/gmock.h>

#include "app/status/assessment.h"
#include "app/status/metrics.h"
#include "app/status/shared_causes.h"
#include "app/status/test_tournament.h"
#include "core/base/taker_name.h"
#include "core/control/mutes.h"
#include "core/control/views.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::Pair;

void silence(Snapshot& snapshot, std::string_view name, Duration ago = 10s) {
  NodeView& node = change(snapshot, name);
  node.standing = Standing::kSilent;
  node.last_heard_ago = ago;
  node.history.add({.kind = "silent", .from = kTestDate - ago, .to = kTestDate - ago}, 100);
}

void add_taker(Snapshot& snapshot, const std::string& site, const std::vector<std::string>& hubs) {
  SiteView& view = snapshot.cluster.sites.emplace_back(SiteView{site});
  for (const std::string& hub : hubs) {
    const NodeView& carrier = change(snapshot, hub);
    view.hosts.push_back(snapshot.cluster.nodes.size());
    snapshot.cluster.nodes.push_back(
        {std::make_shared<NodeSummary>(NodeSummary{
             .name = taker_name(site, hub), .role = Role::kEdge, .state = NodeState::kLive}),
         carrier.standing});
  }
}

void lose_frames(Snapshot& snapshot, std::string_view site, Duration ago) {
  FrameTally& tally = std::ranges::find(snapshot.cluster.sites, site, &SiteView::name)->tally;
  tally.recently_missed += 20;
  tally.losses.add({.kind = "gap", .from = kTestDate - ago, .to = kTestDate - ago + 300ms}, 100);
}

TEST(SharedCauses, AHubAccountsForATakerOnlyIfItHasNoOtherWay) {
  Snapshot snapshot = healthy_cluster(2, 20);
  silence(snapshot, "edge-0", 10min);
  add_taker(snapshot, "rai", {"edge-0"});
  add_taker(snapshot, "tv2", {"edge-0", "edge-1"});
  change(snapshot, "tv2@edge-1", [](NodeSummary& taker) { taker.delivers_nothing = true; });
  EXPECT_THAT(shared_causes(snapshot),
              ElementsAre(Pair("rai", "edge-0"), Pair("rai@edge-0", "edge-0"),
                          Pair("tv2@edge-0", "edge-0")));
}

TEST(SharedCauses, AHubAccountsForATakerThatWentDarkAsItDied) {
  for (const Duration dark_for : {Duration(10min - 2s), Duration(1min)}) {
    Snapshot snapshot = healthy_cluster(2, 20);
    silence(snapshot, "edge-0", 10min);
    add_taker(snapshot, "tv2", {"edge-0", "edge-1"});
    change(snapshot, "tv2@edge-1", [](NodeSummary& taker) { taker.delivers_nothing = true; });
    const UtcTime since = kTestDate - dark_for;
    snapshot.cluster.sites.back().tally.losses.add({.kind = "dark", .from = since, .to = since}, 9);
    EXPECT_EQ(shared_causes(snapshot).contains("tv2"), dark_for > 1min);
  }
}

TEST(SharedCauses, ARelayAccountsOnlyForWhatFollowedItsDeath) {
  Snapshot snapshot = healthy_cluster(2, 20);
  silence(snapshot, "relay-1", 30s);
  silence(snapshot, "edge-1", 29s);
  silence(snapshot, "edge-3", 5min);
  silence(snapshot, "edge-2", 29s);
  lose_frames(snapshot, "edge-5", 31s);
  lose_frames(snapshot, "edge-7", 10s);
  lose_frames(snapshot, "edge-9", 31s);
  lose_frames(snapshot, "edge-9", 10s);
  EXPECT_THAT(shared_causes(snapshot),
              ElementsAre(Pair("edge-1", "relay-1"), Pair("edge-5", "relay-1")));
  EXPECT_THAT(
      metrics_text(only(snapshot)),
      HasSubstr(R"(lockstep_site_failed_by{feed="final",site="edge-5",cause="relay-1"} 1)"));
  snapshot.own.state = NodeState::kStalled;
  EXPECT_THAT(shared_causes(snapshot), IsEmpty());
}

TEST(SharedCauses, AnEdgeThatStaysDownWhileOthersHaveMovedIsOnItsOwn) {
  Snapshot snapshot = healthy_cluster(2, 20);
  silence(snapshot, "relay-1", 2min);
  silence(snapshot, "edge-1", 2min);
  EXPECT_THAT(shared_causes(snapshot), ElementsAre(Pair("edge-1", "relay-1")));
  change(snapshot, "edge-3")
      .history.add(
          {.kind = "parent", .from = kTestDate - 2min, .subject = "relay-1", .moved_to = "relay-0"},
          100);
  EXPECT_THAT(shared_causes(snapshot), IsEmpty());
}

// A cause that had a cause of its own, or worked, would leave its sites without any alert.
TEST(SharedCauses, InRandomFailuresEachCauseIsDownAndHasNoneItself) {
  size_t excused = 0;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    Snapshot snapshot = healthy_cluster(25, 40);
    for (const NodeView& node :
         std::vector(snapshot.cluster.nodes.begin() + 1, snapshot.cluster.nodes.end())) {
      if (random.chance(0.3))
        silence(snapshot, node.summary->name, from_ms(random.between(2e3, 2e4)));
    }
    add_taker(snapshot, "tv2", {"edge-0", "edge-1"});
    const auto causes = shared_causes(snapshot);
    for (const auto& [name, cause] : causes) {
      if (cause.starts_with("the region")) continue;
      ++excused;
      EXPECT_FALSE(change(snapshot, cause).answers()) << seed;
      EXPECT_FALSE(causes.contains(cause)) << seed << ' ' << name;
    }
  }
  EXPECT_GT(excused, 200U);
}

class Quiet : public testing::Test {
 protected:
  Quiet() { cup.kill("edge-1"); }

  void mute(const MuteOrder& order, UtcTime date = kTestDate) {
    FactMap facts = tournament().decisions->facts();
    facts.apply(change_of_mute(facts, order, date, "@ann").edits);
    tournament().decisions = std::make_shared<Decisions>(tournament().decisions->position(), facts);
  }
  Snapshot::Tournament& tournament() { return cup.feeds[0]->tournament; }
  Assessment assessment() { return assess(*cup.snapshots()[0]); }

  TestTournament cup{3, 1, 1};
};

TEST_F(Quiet, AMuteHoldsUntilItsEndOrItsUndoing) {
  EXPECT_EQ(assessment().severity, Severity::kError);
  mute({{"edge-1"}, 2h});
  EXPECT_EQ(assessment().severity, Severity::kInfo);
  EXPECT_EQ(assessment().headline,
            "Both edges are playing; 1 more closed, muted or without an output");
  EXPECT_THAT(assessment().alarms.at(0).text, HasSubstr("dead, or cut off (muted)"));
  const std::string metrics = metrics_text(cup.snapshots());
  EXPECT_THAT(metrics, HasSubstr(R"(lockstep_site_quiet{feed="feed-0",site="edge-1"} 1)"));
  EXPECT_THAT(metrics, Not(HasSubstr("would_be_dark")));

  mute({{"edge-1"}});
  EXPECT_EQ(assessment().severity, Severity::kError);
  EXPECT_THAT(metrics_text(cup.snapshots()),
              HasSubstr(R"(lockstep_match_site_would_be_dark{match="next-0",site="edge-1"} 1)"));
  mute({{"edge-1"}, 2h}, kTestDate - 2h);
  EXPECT_EQ(assessment().severity, Severity::kError);
  mute({{"edge-2"}, 1h});
  EXPECT_EQ(std::ranges::distance(tournament().decisions->facts().under(fact::kMute)), 1);
}

TEST_F(Quiet, NoEdgeIsToldOfAMuteAndABadOneIsRefused) {
  const Digest before = Views(tournament().decisions->facts()).root();
  mute({{"edge-1", "relay-0"}, 1h});
  EXPECT_EQ(Views(tournament().decisions->facts()).root(), before);
  EXPECT_THROW(mute({{"egde-1"}, 1h}), RefusedChange);
  EXPECT_THROW(mute({{"edge-1"}, 32 * 24h}), RefusedChange);
}

// kTestDate is a Friday, at 08:00 UTC.
TEST_F(Quiet, ASiteRaisesAlarmsOnlyInItsOpeningHours) {
  for (const auto& [hours, severity] : {std::pair{"Fri 09:30-18:00 Europe/Oslo", Severity::kInfo},
                                        {"Fri 09:00-18:00 Europe/Oslo", Severity::kError},
                                        {"Fri 09:30-18:00 No/Where", Severity::kError}}) {
    cup.plan.opening_hours["edge-1"] = hours;
    cup.sign();
    EXPECT_EQ(assessment().severity, severity) << hours;
  }
}

TEST(Metrics, ALargeSetHasDetailsOnlyOfTheEdgesInAlarms) {
  const std::string text = metrics_text(only(troubled_cluster(4, 60)), 59);
  EXPECT_THAT(text, HasSubstr(R"(lockstep_site_stalled{feed="final",site="edge-1",)"));
  EXPECT_THAT(text,
              HasSubstr(R"(lockstep_site_survives_parent_death{feed="final",site="edge-0",)"));
  EXPECT_THAT(text, Not(HasSubstr(R"(lockstep_site_stalled{feed="final",site="edge-9",)")));
  EXPECT_THAT(text, HasSubstr(R"(lockstep_site_up{feed="final",site="edge-9",)"));
  EXPECT_THAT(text,
              HasSubstr(R"(lockstep_delivery_frames_missed_total{feed="final",site="edge-9"})"));
}

}  // namespace
}  // namespace lockstep
