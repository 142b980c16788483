#include <gmock/gmock.h>

#include <cstdlib>

#include "app/ops/assessment.h"
#include "app/ops/metrics.h"
#include "app/ops/status_client.h"
#include "app/ops/status_json.h"
#include "app/ops/status_site.h"
#include "app/ops/status_text.h"
#include "app/ops/test_snapshots.h"
#include "os/http/server.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const Address kAnyLoopbackPort = Address::v4(0x7f000001, 0);

std::vector<std::string> alarms_of(const Snapshot& snapshot) {
  std::vector<std::string> texts;
  for (const Alarm& alarm : assess(snapshot).alarms) texts.push_back(alarm.text);
  return texts;
}

bool succeeds(const std::string& command) { return std::system(command.c_str()) == 0; }

/// A status port that shows one snapshot for ever.
struct ServedSnapshot {
  explicit ServedSnapshot(Snapshot shown) : snapshot(std::move(shown)) {}
  [[nodiscard]] std::string url() const { return "http://" + server.address().to_string(); }

  Snapshot snapshot;
  StatusSite site{{}};
  HttpServer server{kAnyLoopbackPort, [this](const HttpRequest& request) {
                      return site.answer(request, snapshot, snapshot.taken_at);
                    }};
};

TEST(Assessment, AHealthyClusterRaisesNothing) {
  const Assessment assessment = assess(healthy_cluster(4, 60));
  EXPECT_EQ(assessment.headline, "All 60 edges are playing");
  EXPECT_TRUE(assessment.alarms.empty());
}

TEST(Assessment, PutsTheWorstFirstAndCausesBeforeEffects) {
  const Snapshot snapshot = troubled_cluster(4, 60);
  EXPECT_EQ(assess(snapshot).headline, "1 of 60 edges is not playing");
  EXPECT_THAT(alarms_of(snapshot),
              ElementsAre("relay-1 is not answering: dead, or cut off",
                          "edge-1 is stalled: the feed is not reaching it",
                          "edge-2 has just missed 2 frames", StartsWith("edge-2: "),
                          "edge-0: frames would be lost if relay-0 died"));
}

TEST(Assessment, OneCauseIsOneAlarm) {
  Snapshot snapshot = healthy_cluster(49, 950);
  for (int index = 0; index < 280; ++index) {
    change(snapshot, fmt::format("edge-{}", index)).last_heard_ago = 1min;
  }
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("280 edges are not answering: dead, or cut off"));
}

TEST(Assessment, WarnsOfAKeyInGoodTime) {
  Snapshot snapshot = healthy_cluster(1, 1);
  change(snapshot, "edge-0", [](NodeSummary& edge) { edge.key_expires = kTestDate + 240h; });
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("edge-0 has a key that expires on 2027-01-25"));
}

TEST(Assessment, TheStandbyAlsoSaysThatTheEncoderHasStopped) {
  Snapshot snapshot = healthy_cluster(1, 1);
  snapshot.own.state = NodeState::kStandby;
  for (const char* name : {"main", "relay-0", "edge-0"}) {
    change(snapshot, name, [](NodeSummary& node) { node.state = NodeState::kNoInput; });
  }
  EXPECT_EQ(assess(snapshot).headline, "No input at the source");
  EXPECT_THAT(alarms_of(snapshot), ElementsAre("main has no input: check the encoder"));
}

TEST(Assessment, OffAirQuietsEveryAlarm) {
  Snapshot snapshot = troubled_cluster(4, 60);
  snapshot.own.state = NodeState::kOffAir;
  EXPECT_EQ(assess(snapshot).severity, Severity::kInfo);
  EXPECT_EQ(assess(snapshot).headline, "Off air");
}

TEST(StatusSite, HealthTurnsABalancerAwayOnlyFromANodeThatIsWorseThanOthers) {
  StatusSite site({});
  Snapshot snapshot = healthy_cluster(1, 1);
  const auto status_of = [&](const char* path, NodeState state, Duration age = 0s) {
    snapshot.own.state = state;
    return site.answer({.method = "GET", .path = path}, snapshot, snapshot.taken_at + age).status;
  };
  EXPECT_EQ(status_of("/health", NodeState::kLive), 200);
  EXPECT_EQ(status_of("/health", NodeState::kNoInput), 200);
  EXPECT_EQ(status_of("/health", NodeState::kOffAir), 200);
  EXPECT_EQ(status_of("/health", NodeState::kStalled), 503);
  EXPECT_EQ(status_of("/health", NodeState::kStarting), 503);
  EXPECT_EQ(status_of("/health", NodeState::kDraining), 503);
  EXPECT_EQ(status_of("/health", NodeState::kLive, 2s), 503);
  EXPECT_EQ(status_of("/status.json", NodeState::kLive, 2s), 503);
  EXPECT_EQ(status_of("/../package.json", NodeState::kLive), 404);
  snapshot.lacks_playlist = true;
  EXPECT_EQ(status_of("/health", NodeState::kLive), 503);
  EXPECT_EQ(status_of("/health", NodeState::kOffAir), 200);
}

TEST(StatusText, ShowsTheTreeAsFetchedOverHttp) {
  const ServedSnapshot served(troubled_cluster(2, 3));
  const std::string text = status_text(fetch_status(served.server.address()), false);
  EXPECT_THAT(text, StartsWith("final: 1 of 3 edges is not playing"));
  EXPECT_THAT(text, testing::ContainsRegex("\n  relay-1 +silent ![^\n]*\n    edge-1 +stalled !"));
  EXPECT_THAT(text, HasSubstr("2 nodes moved away from relay-1"));
  EXPECT_THAT(text, Not(HasSubstr("\x1b")));
}

TEST(StatusText, KeepsTheTroubledOfAThousandAndListsAllWhenAsked) {
  Snapshot snapshot = healthy_cluster(49, 950);
  change(snapshot, "edge-900", [](NodeSummary& edge) { edge.state = NodeState::kStalled; });
  const Json status = Json::parse(status_json(snapshot, {}));
  EXPECT_THAT(status_text(status, false), HasSubstr("  edge-900 "));
  EXPECT_LT(std::ranges::count(status_text(status, false), '\n'), 170);
  EXPECT_GT(std::ranges::count(status_text(status, true), '\n'), 1000);
}

TEST(StatusClient, SaysWhenThePortIsSomethingElse) {
  const HttpServer other(kAnyLoopbackPort, [](const HttpRequest&) { return HttpResponse{}; });
  EXPECT_THAT([&] { fetch_status(other.address()); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("not a status port")));
}

TEST(Metrics, ASourceSpeaksForEverySiteAndAnEdgeForItself) {
  Snapshot snapshot = troubled_cluster(2, 3);
  EXPECT_THAT(
      metrics_text(snapshot),
      HasSubstr(R"(lockstep_site_up{feed="final",site="relay-1",role="relay",region="eu"} 0)"));
  snapshot.own.name = "edge-2";
  snapshot.own.role = Role::kEdge;
  EXPECT_THAT(metrics_text(snapshot), HasSubstr("\nlockstep_frames_missed_total 2\n"));
  EXPECT_THAT(metrics_text(snapshot), Not(HasSubstr("lockstep_site_")));
}

TEST(Metrics, PassPromtool) {
  if (!succeeds("command -v promtool")) GTEST_SKIP() << "needs promtool";
  for (const char* name : {"main", "edge-2"}) {
    Snapshot snapshot = troubled_cluster(4, 60);
    snapshot.own.name = name;
    const ServedSnapshot served(snapshot);
    EXPECT_TRUE(succeeds(fmt::format(
        "bash -o pipefail -c 'curl -fsS --compressed {}/metrics | promtool check metrics'",
        served.url())));
  }
}

TEST(Metrics, AlertRulesFireAsTestedAndUseOnlyMetricsThatExist) {
  if (!succeeds("command -v promtool")) GTEST_SKIP() << "needs promtool";
  EXPECT_TRUE(succeeds("promtool test rules '" LOCKSTEP_SOURCE_DIR "/packaging/alerts_test.yml'"));
  const ServedSnapshot served(troubled_cluster(4, 60));
  EXPECT_TRUE(succeeds(fmt::format(
      "for name in $(grep -o 'lockstep_[a-z_]*' '{}/packaging/alerts.yml' | sort -u); do "
      "curl -fsS {}/metrics | grep -c \"^# TYPE $name \" || exit 1; done",
      LOCKSTEP_SOURCE_DIR, served.url())));
}

TEST(Wall, ReadsWellInABrowserAtEverySize) {
  if (!succeeds("command -v chromium && test -d '" LOCKSTEP_SOURCE_DIR "/web/node_modules'")) {
    GTEST_SKIP() << "needs chromium, and npm ci --prefix web";
  }
  const ServedSnapshot small(troubled_cluster(2, 3));
  const ServedSnapshot usual(troubled_cluster(4, 60));
  const ServedSnapshot large(troubled_cluster(49, 950));
  EXPECT_TRUE(
      succeeds(fmt::format("node '{}/web/test/layout.js' '{}' {} {} {}", LOCKSTEP_SOURCE_DIR,
                           LOCKSTEP_BINARY_DIR, small.url(), usual.url(), large.url())));
}

}  // namespace
}  // namespace lockstep
