#include "app/wall/status_site.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

#include "app/status/assessment.h"
#include "app/status/metrics.h"
#include "app/status/status_client.h"
#include "app/status/status_json.h"
#include "app/status/status_text.h"
#include "app/status/test_tournament.h"
#include "os/http/server.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const Address kAnyLoopbackPort = Address::v4(0x7f000001, 0);

bool succeeds(const std::string& command) { return std::system(command.c_str()) == 0; }

/// A status port that shows one snapshot for ever.
struct ServedSnapshot {
  explicit ServedSnapshot(Snapshot shown) : snapshot(std::move(shown)) {}
  [[nodiscard]] std::string url() const { return "http://" + server.address().to_string(); }

  Snapshot snapshot;
  StatusSite site{{}};
  HttpServer server{kAnyLoopbackPort, [this](const HttpRequest& request) {
                      return site.answer(request, only(snapshot), snapshot.taken_at);
                    }};
};

TEST(StatusSite, GivesMonitorsTokensOnlyUnderANameOfTheOperators) {
  StatusSite site(
      {.names = {"wall.example.net"}, .monitors = {{"lima", "http://lima/SECRET/live.ts"}}});
  const auto shows_token = [&](const char* host) {
    const HttpRequest request{.method = "GET", .path = "/status.json", .headers = {{"host", host}}};
    return site.answer(request, only(healthy_cluster(1, 1)), {}).body.find("SECRET") !=
           std::string::npos;
  };
  for (const char* host : {"localhost:7080", "10.0.0.7", "[::1]:7080", "WALL.example.net:80"}) {
    EXPECT_TRUE(shows_token(host)) << host;
  }
  for (const char* host : {"other.example:7080", "127.0.0.1.other.example", "localhost.example"}) {
    EXPECT_FALSE(shows_token(host)) << host;
  }
}

TEST(StatusSite, GivesNoPictureToAStranger) {
  StatusSite site({.names = {"wall.example.net"}});
  const auto is_refused = [&](const char* peer, const char* host) {
    HttpRequest request{.method = "GET", .path = "/thumbnail.jpg", .headers = {{"host", host}}};
    request.peer = Address::parse(peer).value();
    return site.answer(request, only(healthy_cluster(1, 1)), {}).status == 403;
  };
  EXPECT_TRUE(is_refused("198.51.100.7:1", "192.0.2.1:7080"));
  EXPECT_TRUE(is_refused("[2001:db8::7]:1", "localhost"));
  EXPECT_TRUE(is_refused("198.51.100.7:1", "wall.example.net"));
  EXPECT_TRUE(is_refused("10.0.0.7:1", "10.0.0.1:7080"));
  EXPECT_FALSE(is_refused("[::1]:1", "localhost"));
  EXPECT_FALSE(is_refused("127.0.0.1:1", "wall.example.net"));
}

TEST(StatusSite, ShowsAnotherHostPicturesOnceItHasOpenedTheWallWithAToken) {
  StatusSite site(
      {.tokens = {"0123456789abcdef"}, .monitors = {{"lima", "http://lima/SECRET/live.ts"}}});
  const auto get = [&](const char* path, const char* query, const std::string& cookies = "") {
    HttpRequest request{
        .method = "GET", .path = path, .query = query, .headers = {{"cookie", cookies}}};
    request.peer = Address::parse("10.0.0.7:1").value();
    return site.answer(request, only(healthy_cluster(1, 1)), {});
  };
  EXPECT_NE(get("/thumbnail.jpg", "token=0123456789abcdef").status, 403);
  EXPECT_EQ(get("/thumbnail.jpg", "token=0123456789abcde").status, 403);
  EXPECT_NE(get("/", "token=wrong").headers.back().first, "Set-Cookie");
  const std::string cookie = get("/", "token=0123456789abcdef").headers.back().second;
  EXPECT_THAT(get("/status.json", "", "other=1; " + cookie).body, HasSubstr("SECRET"));
  EXPECT_THAT(get("/status.json", "").body, Not(HasSubstr("SECRET")));
}

TEST(StatusSite, AFeedsOwnPageShowsNoOtherFeedsPicture) {
  StatusSite site({.monitors = {{"lima", "http://lima/T/live.ts"},
                                {"oslo", "http://oslo/T/feeds/other/live.ts"}}});
  const Snapshot snapshot = healthy_cluster(1, 1);
  HttpRequest request{.method = "GET", .path = "/status.json", .headers = {{"host", "localhost"}}};
  EXPECT_EQ(Json::parse(site.answer(request, only(snapshot), {}).body)["monitors"].size(), 2U);
  request.query = "feed=" + snapshot.own.feed;
  const Json monitors = Json::parse(site.answer(request, only(snapshot), {}).body)["monitors"];
  ASSERT_EQ(monitors.size(), 1U);
  EXPECT_EQ(monitors[0]["url"], "http://lima/T/feeds/" + snapshot.own.feed + "/live.ts");
}

TEST(StatusSite, ShowsEachFeedAndOneFeedsTroubleTurnsNoBalancerFromAnother) {
  Snapshot other = troubled_cluster(2, 3);
  other.own.feed = "semi";
  other.own.state = NodeState::kStalled;
  const Snapshots feeds{only(healthy_cluster(1, 3))[0], only(other)[0]};
  StatusSite site({});
  const auto get = [&](const char* path, const char* query = "") {
    return site.answer({.method = "GET", .path = path, .query = query}, feeds, {});
  };
  EXPECT_EQ(get("/health").status, 200);
  EXPECT_EQ(get("/health", "feed=semi").status, 503);
  EXPECT_EQ(Json::parse(get("/status.json").body)["feed"], "final");
  EXPECT_EQ(Json::parse(get("/status.json", "feed=semi").body)["feed"], "semi");
  EXPECT_EQ(get("/status.json", "feed=none").status, 404);
  EXPECT_THAT(get("/metrics").body, HasSubstr("\nlockstep_latency_seconds 1.2\n"
                                              "lockstep_latency_seconds{feed=\"semi\"} 1.2\n"));
}

TEST(Overview, ShowsEachFeedAsItsLeaderSeesItAndNeverAnOldPicture) {
  Snapshot standby = healthy_cluster(1, 3);
  standby.own.state = NodeState::kStandby;
  Snapshot semi = healthy_cluster(1, 3);
  semi.own.feed = "semi";
  std::vector<PortView> ports;
  for (const Snapshot& feed : {standby, healthy_cluster(1, 3), semi}) {
    const ServedSnapshot served(feed);
    ports.push_back({served.url(), fetch_feeds(served.server.address(), 5s)});
  }
  EXPECT_EQ(overview_json(ports)["headline"], "2 feeds: nothing needs attention");
  EXPECT_EQ(overview_json(ports)["feeds"][0]["state"], "live");
  ports[1].answers = ports[2].answers = false;
  EXPECT_THAT(overview_text(overview_json(ports), false),
              testing::AllOf(StartsWith("1 of 2 feeds is in trouble; no answer from 2 ports"),
                             testing::ContainsRegex("final +standby"),
                             testing::ContainsRegex("semi +silent !.*No source of this feed")));
}

TEST(Overview, ASourceThatDiedOffAirIsAFaultOnceItsMatchIsDue) {
  Snapshot feed = healthy_cluster(1, 3);
  feed.own.state = NodeState::kOffAir;
  const std::vector<PortView> ports{{"far:7080", Json::array({feed_summary_json(feed)}), false}};
  EXPECT_EQ(overview_json(ports, {"semi"})["feeds"][0]["severity"], "info");
  EXPECT_EQ(overview_json(ports, {"final"})["feeds"][0]["severity"], "error");
}

TEST(Overview, AFeedThatIsDueIsListedThoughItsPortHasNeverAnswered) {
  std::vector<PortView> ports{{"", Json::array({feed_summary_json(healthy_cluster(1, 3))})}};
  EXPECT_EQ(overview_json(ports, {"final", "semi"})["feeds"].size(), 1);
  ports.push_back({.address = "far:7080", .answers = false});
  const Json overview = overview_json(ports, {"final", "semi"});
  EXPECT_EQ(overview["severity"], "error");
  EXPECT_THAT(overview_text(overview, false),
              testing::AllOf(testing::ContainsRegex("final +live"),
                             testing::ContainsRegex("semi +silent !.*No source of this feed")));
}

TEST(Overview, OfTwoSourcesThatLeadItBelievesTheOneThatHearsTheSites) {
  Snapshot cut_off = healthy_cluster(1, 1);
  change(cut_off, "edge-0").standing = Standing::kSilent;
  std::vector<PortView> ports{
      {"cut:7080", Json::array({feed_summary_json(cut_off)})},
      {"spare:7080", Json::array({feed_summary_json(healthy_cluster(1, 1))})}};
  EXPECT_EQ(overview_json(ports)["feeds"][0]["port"], "spare:7080");
  std::ranges::reverse(ports);
  EXPECT_EQ(overview_json(ports)["feeds"][0]["port"], "spare:7080");
}

TEST(Metrics, ASlateIsNotTheEncodersStream) {
  Snapshot feed = healthy_cluster(1, 1);
  std::vector<LegStatus>& legs = feed.own.input.value().legs;
  legs.push_back({.name = std::string(kSlateLeg), .receiving = true, .plays_slate = true});
  EXPECT_THAT(metrics_text(only(feed)), HasSubstr("\nlockstep_input_receiving 1"));
  legs.front().receiving = false;
  EXPECT_THAT(metrics_text(only(feed)), HasSubstr("\nlockstep_input_receiving 0"));
}

/// The channel carries the final, and the studio's feed waits.
class ChannelHealth : public testing::Test {
 protected:
  ChannelHealth() {
    change(carried, "main", [](NodeSummary& own) { own.channel = "final"; });
    waiting = carried;
    waiting.own.feed = "studio";
    waiting.on_channel.only_waits = true;
  }
  [[nodiscard]] int health(const std::string& query) const {
    const Snapshots feeds{only(waiting)[0], only(carried)[0]};
    return StatusSite({})
        .answer({.method = "GET", .path = "/health", .query = query}, feeds, {})
        .status;
  }

  Snapshot carried = healthy_cluster(1, 1);
  Snapshot waiting;
};

TEST_F(ChannelHealth, AFeedThatOnlyWaitsDoesNotMakeADarkEdgeHealthy) {
  EXPECT_EQ(health(""), 200);
  change(carried, "main", [](NodeSummary& own) { own.delivers_nothing = true; });
  EXPECT_EQ(health(""), 503);
  waiting.on_channel.only_waits = false;
  EXPECT_EQ(health(""), 200);
}

TEST_F(ChannelHealth, GoesByTheFeedThatItCarriesAndByItsOwnPlaylist) {
  carried.lacks_playlist = true;
  EXPECT_EQ(health("feed=channel"), 200);
  carried.on_channel.lacks_playlist = true;
  EXPECT_EQ(health("feed=channel"), 503);
  carried.on_channel.lacks_playlist = false;
  carried.own.state = NodeState::kStalled;
  EXPECT_EQ(health("feed=channel"), 503);
  carried.own.state = NodeState::kLive;
  for (Snapshot* feed : {&carried, &waiting})
    change(*feed, "main", [](NodeSummary& own) { own.channel = ""; });
  EXPECT_EQ(health("feed=channel"), 503);
}

TEST(StatusSite, AFeedThatIsOffAirDoesNotMakeADarkEdgeHealthy) {
  Snapshot dark = healthy_cluster(1, 1);
  Snapshot resting = dark;
  dark.own.state = NodeState::kStalled;
  resting.own.feed = "semi";
  resting.own.state = NodeState::kOffAir;
  const Snapshots feeds{only(resting)[0], only(dark)[0]};
  EXPECT_EQ(StatusSite({}).answer({.method = "GET", .path = "/health"}, feeds, {}).status, 503);
}

TEST(StatusSite, HealthTurnsABalancerAwayOnlyFromANodeThatIsWorseThanOthers) {
  StatusSite site({});
  Snapshot snapshot = healthy_cluster(1, 1);
  const auto status_of = [&](const char* path, NodeState state, Duration age = 0s) {
    snapshot.own.state = state;
    return site.answer({.method = "GET", .path = path}, only(snapshot), snapshot.taken_at + age)
        .status;
  };
  EXPECT_EQ(status_of("/health", NodeState::kLive), 200);
  EXPECT_EQ(status_of("/health", NodeState::kNoInput), 200);
  snapshot.own.role = Role::kEdge;
  EXPECT_EQ(status_of("/health", NodeState::kNoInput), 503);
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
  EXPECT_THAT(text, HasSubstr("2 nodes moved away from relay-1: 2 to relay-0"));
  EXPECT_THAT(text, Not(HasSubstr("\x1b")));
}

TEST(StatusText, KeepsTheTroubledOfAThousandAndListsAllWhenAsked) {
  Snapshot snapshot = healthy_cluster(49, 950);
  change(snapshot, "edge-900", [](NodeSummary& edge) { edge.state = NodeState::kStalled; });
  const Json status = status_json(snapshot);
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
      metrics_text(only(snapshot)),
      HasSubstr(R"(lockstep_site_up{feed="final",site="relay-1",role="relay",region="eu"} 0)"));
  snapshot.own.name = "edge-2";
  snapshot.own.role = Role::kEdge;
  EXPECT_THAT(metrics_text(only(snapshot)), HasSubstr("\nlockstep_frames_missed_total 2\n"));
  EXPECT_THAT(metrics_text(only(snapshot)), Not(HasSubstr("lockstep_site_")));
}

TEST(Metrics, AHostThatBearsItsSitesNameIsStillOneOfItsHosts) {
  Snapshot snapshot = healthy_cluster(2, 3);
  make_twins(snapshot, "edge-0", "edge-0", "edge-1");
  change(snapshot, "edge-0", [](NodeSummary& edge) { edge.given_site.clear(); });
  EXPECT_THAT(metrics_text(only(snapshot)),
              HasSubstr(R"(site="edge-0",role="edge",region="na",host_of="edge-0"} 1)"));
}

TEST(Metrics, GiveTheKeyOfANodeThatIsWaitingForItsRight) {
  Snapshot snapshot = healthy_cluster(2, 3);
  snapshot.cluster.other_expiring_keys["rome"] = kTestDate + 72h;
  EXPECT_THAT(metrics_text(only(snapshot)),
              HasSubstr(R"(lockstep_site_key_expiry_timestamp_seconds{feed="final",site="rome"})"));
  EXPECT_THAT(assess(snapshot).alarms.at(0).text, HasSubstr("rome has a key that expires"));
}

TEST(Metrics, ASiteThatWasShutDownIsStillDark) {
  Snapshot snapshot = healthy_cluster(2, 3);
  change(snapshot, "edge-0").standing = Standing::kStopped;
  EXPECT_THAT(metrics_text(only(snapshot)),
              HasSubstr(R"(lockstep_delivery_hosts_delivering{feed="final",site="edge-0"} 0)"));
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
  TestTournament cup(1, 1, 1);
  cup.plan.opening_hours["edge-5"] = "Sun 09:00-10:00 UTC";
  cup.sign();
  cup.kill("edge-0");
  Snapshot snapshot = troubled_cluster(4, 60);
  snapshot.outlook = cup.snapshots().front()->outlook;
  snapshot.tournament = cup.feeds.front()->tournament;
  const ServedSnapshot served(snapshot);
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
