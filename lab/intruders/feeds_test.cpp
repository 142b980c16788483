// Several feeds on one set of hosts, and the rights to them, in virtual time.

#include <gmock/gmock.h>

#include <deque>

#include "core/control/test_operator.h"
#include "lab/intruders/station.h"

namespace lockstep::test {
namespace {

using ::testing::IsEmpty;

/// An edge that disregards the rights, and sends what it likes.
class Gatecrasher final : public LinkHost {
 public:
  using LinkHost::LinkHost;

  void handle_message(LocalTime /*now*/, LocalTime /*arrived*/, const Peer& /*from*/, Path /*path*/,
                      ByteView message) override {
    if ((message[0] & kTaggedBit) != 0) feed_bytes += message.size();
    if (static_cast<HostMessage>(message[0]) == HostMessage::kIntroduction) ++introductions;
    has_seen = has_seen || !std::ranges::search(message, watch_for).empty();
    if (take_tag(message) != FeedTag::kSetsOwn &&
        static_cast<TreeMessage>(message[0]) == TreeMessage::kOffer) {
      newest_capture =
          std::max(newest_capture, decode_body<Offer>(message.subspan(1)).value().frontier.capture);
    }
  }

  void send_to_all(const std::string& feed, ByteView message) {
    for (const Peer* peer : links.peers()) {
      links.send(network.now, peer->id,
                 encode_message(HostMessage::kIntroduction, Introduction{FeedTag{1}, feed}));
      links.send(network.now, peer->id, prefix_of(FeedTag{1}), message);
    }
  }

  void try_everything(const std::string& feed) {
    Bytes message(100);
    for (message[0] = 0x10; message[0] < 0x70; ++message[0]) send_to_all(feed, message);
  }

  FeedTime newest_capture{};
  size_t feed_bytes = 0;
  size_t introductions = 0;
  /// A relay that has nothing yet may say so, but never where the feed stands.
  Bytes watch_for;
  bool has_seen = false;
};

/// Two stadiums, each of which knows one relay, and two sites that know only the other.
class FeedsTest : public ::testing::Test {
 protected:
  Station& add(const std::string& name, Role role, NodeSettings settings, const Names& feeds = {}) {
    settings.region = "region";
    return stations.emplace_back(network, network.new_address(), key_of(name, role, feeds),
                                 std::move(settings), feeds);
  }

  void restart_with_empty_disk(Station& relay, NodeSettings settings) {
    const Address address = relay.address;
    const Credentials key = relay.node.links().credentials();
    std::destroy_at(&relay);
    std::construct_at(&relay, network, address, key, std::move(settings), Names{});
  }

  void state_rights(const Rights& rights) {
    filed = RightsFile::sign(rights, test_authority(), date(), filed.as_previous());
    north.node.control().file(network.now, filed);
  }
  RightsFile filed;

  [[nodiscard]] UtcTime date() const { return kTestDate + network.now.time_since_epoch(); }

  /// Runs for a second.
  bool plays(Station& edge, const std::string& feed) {
    const size_t before = edge.played[feed].size();
    network.run_for(1s);
    return edge.played[feed].size() > before + 20;
  }

  void settle() {
    network.run_for(10s);
    for (Station& station : stations) station.events.clear();
  }

  TestNetwork network;
  std::deque<Station> stations;
  Station& north = add("north", Role::kRelay, {});
  Station& south = add("south", Role::kRelay, {.join = {north.address}});
  Station& lyon = add("lyon", Role::kSource, {.join = {north.address}}, {"a", "a-low"});
  Station& nice = add("nice", Role::kSource, {.join = {north.address}}, {"b"});
  Station& oslo = add("oslo", Role::kEdge, {.join = {south.address}}, {"a", "b"});
  Station& rome = add("rome", Role::kEdge, {.join = {south.address}}, {"a"});
};

TEST_F(FeedsTest, EachEdgePlaysItsOwnFeedsAndNobodyCarriesOneThatIsUnwanted) {
  settle();
  EXPECT_TRUE(plays(oslo, "a") && plays(oslo, "b") && plays(rome, "a")) << oslo.log();
  EXPECT_NE(oslo.played["a"].back()->digest, oslo.played["b"].back()->digest);
  EXPECT_EQ(oslo.played["a"].back()->digest, rome.played["a"].back()->digest);
  EXPECT_EQ(rome.node.stray_bytes(), 0);
  EXPECT_EQ(north.node.feed("a-low"), nullptr);
  EXPECT_EQ(south.node.feed("a-low"), nullptr);
  for (const Station& station : stations) EXPECT_THAT(station.warnings(), IsEmpty());
}

TEST_F(FeedsTest, ARelayThatIsOnlyAStandbyHoldsTheFeed) {
  settle();
  Station& main = oslo.of("b").parent.value().name == "north" ? north : south;
  main.frozen_until = kNever;
  EXPECT_TRUE(plays(oslo, "b") && plays(oslo, "b") && plays(oslo, "b"));
  EXPECT_EQ(oslo.of("b").frames_missed + oslo.of("a").frames_missed, 0) << oslo.log();
}

TEST_F(FeedsTest, AFeedComesAndGoesWithoutCostingAnotherAFrame) {
  settle();
  oslo.node.set_feeds(network.now, feeds_named({"a", "a-low"}));
  network.run_for(16s);
  EXPECT_TRUE(plays(oslo, "a-low")) << oslo.log();
  EXPECT_EQ(north.of("b").state, NodeState::kIdle);
  const std::uint64_t sent = nice.node.links().counters().bytes_sent;
  network.run_for(1s);
  EXPECT_LT(nice.node.links().counters().bytes_sent - sent, 15'000) << "the feed is 60 KB or more";

  network.run_for(48s);
  EXPECT_EQ(north.node.feed("b"), nullptr);
  EXPECT_EQ(south.node.feed("b"), nullptr);
  EXPECT_EQ(oslo.of("a").frames_missed, 0);
}

TEST_F(FeedsTest, OneSourceCannotSpeakForAnothersFeed) {
  const Credentials& key = nice.node.links().credentials();
  EXPECT_THROW(nice.node.set_feeds(network.now, feeds_named({"a"})), std::invalid_argument);
  EXPECT_THROW(nice.node.set_feeds(network.now, feeds_named({"cup"})), std::invalid_argument);
  const ControlRecord slower{.kind = RecordKind::kLatency, .latency = 2s};
  EXPECT_THROW(nice.node.control().issue(network.now, slower, "a"), std::runtime_error);

  // A program that skips those checks, with the keys that this source really has.
  Credentials stretched = key;
  stretched.feeds.push_back(key.feeds.front());
  stretched.feeds.back().feed = "a";
  const Address address = nice.address;
  std::destroy_at(&nice);
  std::construct_at(&nice, network, address, stretched, NodeSettings{.join = {north.address}},
                    Names{"a", "b"});
  nice.node.control().issue(network.now, slower, "b");
  settle();
  EXPECT_TRUE(plays(oslo, "a") && plays(oslo, "b"));
  EXPECT_EQ(oslo.of("a").epoch, lyon.of("a").epoch);
  EXPECT_NE(nice.of("a").epoch, lyon.of("a").epoch) << "it is not even told of the feed";
  EXPECT_EQ(oslo.of("a").latency, 1200ms);
  EXPECT_EQ(oslo.of("b").latency, 2s);
}

TEST_F(FeedsTest, TheAdmittingKeyControlsAllFeedsAndASourceItsOwn) {
  Command::give(network.now, south.node.control(),
                for_all_feeds({.kind = RecordKind::kLatency, .latency = 2s}));
  settle();
  lyon.node.control().issue(network.now, {.kind = RecordKind::kLatency, .latency = 1500ms});
  network.run_for(3s);
  EXPECT_EQ(oslo.of("a").latency, 1500ms);
  EXPECT_EQ(lyon.of("a-low").latency, 1500ms);
  EXPECT_EQ(oslo.of("b").latency, 2s);
}

TEST_F(FeedsTest, TwoSourcesOfAFeedFindEachOtherWhileNobodyWantsIt) {
  network.run_for(3s);
  Station& spare = add("spare", Role::kSource, {.join = {south.address}}, {"a-low"});
  network.run_for(10s);
  EXPECT_EQ(spare.of("a-low").epoch, lyon.of("a-low").epoch) << spare.log();
  EXPECT_EQ(spare.node.links().find(node_id("nice")), nullptr);
}

TEST_F(FeedsTest, AnIdleRelayClaimsNoFrameThatTheSourceHasNotMade) {
  for (const char* name : {"east", "west", "far"})
    add(name, Role::kRelay, {.join = {north.address}});
  settle();
  Gatecrasher guest(network, "guest", Role::kEdge);
  for (const Station& station : stations) {
    if (station.of("b").state == NodeState::kIdle) guest.dialling.push_back(station.address);
  }
  ASSERT_FALSE(guest.dialling.empty());
  network.run_for(500ms);
  nice.frozen_until = kNever;
  for (int probe = 0; probe < 100; ++probe) {
    guest.send_to_all("b", encode_message(TreeMessage::kProbe, Probe{}));
    network.run_for(20ms);
  }
  EXPECT_LE(guest.newest_capture, oslo.played["b"].back()->capture + 20ms);
  EXPECT_GT(guest.newest_capture, oslo.played["b"].back()->capture - 300ms);
}

TEST_F(FeedsTest, OnAShortUplinkTheLesserFeedGivesWay) {
  Station& paris = add("paris", Role::kSource, {.uplink_bps = 2.2e6}, {"low", "high"});
  paris.node.set_priority({"high"});
  Station& west = add("west", Role::kRelay, {.join = {paris.address}});
  Station& bern = add("bern", Role::kEdge, {.join = {west.address}}, {"low", "high"});
  settle();
  const std::uint64_t sent = paris.node.links().wire_bytes_sent();
  const size_t high = bern.played["high"].size();
  const size_t low = bern.played["low"].size();
  network.run_for(5s);
  EXPECT_LT(8 * (paris.node.links().wire_bytes_sent() - sent), 5 * 2.2e6);
  EXPECT_EQ(bern.of("high").frames_missed, 0);
  EXPECT_LT(bern.played["low"].size() - low, (bern.played["high"].size() - high) * 9 / 10);
}

TEST_F(FeedsTest, TheUplinkOfALineIsSharedByPriority) {
  Station& paris =
      add("paris", Role::kSource, {.lines = {{.uplink_bps = 2.2e6}}}, {"a-low", "b-high"});
  paris.node.set_priority({"b-high"});
  Station& west = add("west", Role::kRelay, {.join = {paris.address}});
  Station& bern = add("bern", Role::kEdge, {.join = {west.address}}, {"a-low", "b-high"});
  settle();
  network.run_for(5s);
  EXPECT_TRUE(plays(bern, "b-high"));
  EXPECT_EQ(bern.of("b-high").frames_missed, 0);
}

TEST_F(FeedsTest, TheDownlinkOfALineIsSharedByPriority) {
  const Names feeds{"low", "high", "other"};
  Station& paris = add("paris", Role::kSource, {}, feeds);
  Station& bern = add("bern", Role::kEdge,
                      {.join = {paris.address}, .lines = {{.downlink_bps = 2.5e6}}}, feeds);
  bern.node.set_priority({"high"});
  settle();
  const std::uint64_t received = bern.bytes_received();
  network.run_for(5s);
  EXPECT_LT(8 * (bern.bytes_received() - received), 5 * 2.5e6);
  EXPECT_TRUE(plays(bern, "high"));
  EXPECT_EQ(bern.of("high").frames_missed, 0);
}

TEST_F(FeedsTest, FeedsWithNoInputTakeNothingOfAStatedLineFromALiveOne) {
  const Names all{"live", "later-1", "later-2", "later-3"};
  for (const bool is_uplink : {false, true}) {
    const std::optional<double> bps = 4e6;
    const std::string side = is_uplink ? "up" : "down";
    Names feeds = all;
    for (std::string& feed : feeds) feed += side;
    Station& paris =
        add("paris-" + side, Role::kSource, {.uplink_bps = is_uplink ? bps : std::nullopt}, feeds);
    paris.idle = {feeds.begin() + 1, feeds.end()};
    // Priority makes no difference while the others carry nothing.
    paris.node.set_priority(paris.idle);
    Station& bern =
        add("bern-" + side, Role::kEdge,
            {.join = {paris.address}, .downlink_bps = is_uplink ? std::nullopt : bps}, feeds);
    bern.node.set_priority(paris.idle);
    settle();
    EXPECT_TRUE(plays(bern, feeds[0])) << side;
    for (Station* station : {&paris, &bern}) station->node.set_priority({});
    paris.idle.pop_back();
    network.run_for(5s);
    EXPECT_TRUE(plays(bern, feeds[3])) << side;
    EXPECT_EQ(bern.of(feeds[0]).frames_missed + bern.of(feeds[3]).frames_missed, 0) << bern.log();
  }
}

TEST_F(FeedsTest, ARelayWithNoPathToTheSourceDrawsThroughOthersHoweverManyFeedsAreIdle) {
  Station& far = add("far", Role::kRelay, {.join = {south.address}});
  Names feeds;
  for (int match = 0; match < 20; ++match) feeds.push_back("later-" + std::to_string(match));
  Station& lima = add("lima", Role::kEdge, {.join = {far.address}}, feeds);
  const std::vector chain{lyon.address, north.address, south.address, far.address, lima.address};
  network.tamper = [chain](const Datagram& datagram) {
    const auto from = std::ranges::find(chain, datagram.from);
    const auto to = std::ranges::find(chain, datagram.to);
    return from != chain.end() && to != chain.end() && std::abs(from - to) == 1;
  };
  settle();
  feeds.emplace_back("a");
  lima.node.set_feeds(network.now, feeds_named(feeds));
  settle();
  EXPECT_TRUE(plays(lima, "a")) << lima.log();
  EXPECT_EQ(north.node.feed("a-low"), nullptr);
}

TEST_F(FeedsTest, EdgesMeasureEachOthersClocksThoughNeitherKnowsTheOthersRight) {
  state_rights({.grants = {{"a", {"oslo", "rome"}}, {"b", {"oslo"}}}});
  settle();
  network.run_for(10s);
  for (const Station* edge : {&oslo, &rome}) {
    // Two relays, the source and the other edge.
    EXPECT_EQ(edge->of("a").clock.links, 4);
    EXPECT_FALSE(edge->of("a").clock.servers_only);
  }
}

TEST_F(FeedsTest, AnEdgeShowsNoStrangerWhichFeedsItHas) {
  state_rights({.grants = {{"a", {"oslo", "rome"}}, {"b", {"oslo"}}}});
  Gatecrasher guest(network, "guest", Role::kEdge);
  guest.dialling = {oslo.address};
  settle();
  ASSERT_EQ(guest.links.peers().size(), 1);
  for (std::uint16_t tag = 1; tag < 10; ++tag) {
    guest.links.send(network.now, guest.links.peers().front()->id,
                     encode_message(HostMessage::kAskTag, FeedTag{tag}));
  }
  const ClockProbe probe{.flags = ClockProbe::kChosen | ClockProbe::kAnswerAtOnce,
                         .reading = ClockProbe::Reading{.timeline = 1}};
  guest.send_to_all("a", encode_message(ClockMessage::kProbe, probe));
  network.run_for(1s);
  EXPECT_EQ(guest.introductions, 0);
  EXPECT_EQ(guest.feed_bytes, 0);
}

TEST_F(FeedsTest, AWithdrawnRightEndsTheFeedAtOnceAndIsNoFault) {
  Rights rights{.sites = {{"norway", {"oslo"}}},
                .grants = {{"a", {"norway", "rome"}}, {"b", {"norway"}}}};
  state_rights(rights);
  settle();
  rights.withdraw("a", "norway");
  rights.withdraw("a", "rome");
  state_rights(rights);
  network.run_for(200ms);
  const size_t played = oslo.played["a"].size();
  const std::uint64_t stray = oslo.node.stray_bytes();
  network.run_for(40s);
  EXPECT_EQ(oslo.played["a"].size(), played);
  EXPECT_EQ(oslo.node.stray_bytes(), stray);
  EXPECT_EQ(oslo.of("a").state, NodeState::kNoRight);
  EXPECT_EQ(rome.status().state, NodeState::kNoRight);
  EXPECT_EQ(oslo.of("b").frames_missed, 0);
  EXPECT_THAT(oslo.warnings(), IsEmpty());
  EXPECT_THAT(rome.warnings(), IsEmpty());

  rights.grant("a", "rome", {});
  state_rights(rights);
  network.run_for(5s);
  EXPECT_TRUE(plays(rome, "a")) << rome.log();
}

TEST_F(FeedsTest, TheSourceLearnsOfEveryFrameThatASitePlayedBeforeItsRightEnded) {
  Rights rights{.grants = {{"a", {"oslo", "rome"}}}};
  state_rights(rights);
  settle();
  for (const auto& [name, edge] : {std::pair{"oslo", &oslo}, {"rome", &rome}}) {
    network.run_for(2500ms);
    rights.withdraw("a", name);
    state_rights(rights);
    network.run_for(10s);
    const ClusterSnapshot cluster = lyon.program.cluster(*lyon.node.feed("a"));
    const auto site = std::ranges::find(cluster.sites, name, &SiteView::name);
    ASSERT_NE(site, cluster.sites.end());
    EXPECT_GT(edge->played["a"].size(), 100U);
    EXPECT_EQ(site->tally.frames_played, edge->played["a"].size()) << name;
  }
}

TEST_F(FeedsTest, ANewTableOfRightsReachesAnEdgeThatHasNoneInFewCopies) {
  network.loss = 0.05;
  network.tamper = [](Datagram& datagram) {
    datagram.delay = 100ms;
    return true;
  };
  for (const char* name : {"east", "west"}) add(name, Role::kRelay, {.join = {north.address}});
  Rights rights{.grants = {{"a", {"oslo", "rome"}}}};
  for (int index = 0; index < 12; ++index) {
    const std::string name = "edge-" + std::to_string(index);
    add(name, Role::kEdge, {.join = {north.address}}, {"a"});
    rights.grant("a", name, {});
  }
  for (int site = 0; site < 150; ++site) rights.grant("b", "site-" + std::to_string(site), {});
  state_rights(rights);
  settle();
  rights.withdraw("a", "rome");
  state_rights(rights);
  network.run_for(3s);

  const size_t table_bytes = encode(rights.grants).size() / 2;
  const std::uint64_t stray = rome.node.stray_bytes();
  for (int change = 0; change < 5; ++change) {
    const std::uint64_t before = rome.bytes_received();
    state_rights(rights);
    network.run_for(2s);
    // It fetches only its own view, and every neighbour compares.
    EXPECT_LT(rome.bytes_received() - before, 10 * table_bytes);
  }
  EXPECT_EQ(rome.node.stray_bytes(), stray);
}

TEST_F(FeedsTest, ARightHoldsBetweenItsTimesWhateverTheHostsDatesSay) {
  rome.date_error = -24h;
  north.date_error = south.date_error = 24h;
  const Period match{date() + 15s, date() + 25s};
  state_rights({.grants = {{"a", {"rome"}, match}}});
  network.run_for(30s);
  const std::vector<FramePtr>& played = rome.played["a"];
  ASSERT_FALSE(played.empty()) << rome.log();
  EXPECT_GT(played.front()->capture_utc + 1200ms, match.from);
  EXPECT_LT(played.front()->capture_utc, match.from + 4s);
  EXPECT_GT(played.back()->capture_utc + 1200ms, match.until - 200ms);
  EXPECT_LT(played.back()->capture_utc + 1200ms, match.until);
  EXPECT_EQ(rome.status().state, NodeState::kNoRight);
}

TEST_F(FeedsTest, ARightToAMatchLastsUntilItsLastFrameHasPlayedAndNoLonger) {
  const Rights::Match match{"final", {"a"}, {date() + 15s, date() + 25s}};
  state_rights({.matches = {match}, .match_grants = {{"final", {"rome"}}}});
  network.run_for(5s);
  lyon.node.control().issue(network.now, {.kind = RecordKind::kLatency, .latency = 3s});
  network.run_for(30s);
  ASSERT_FALSE(rome.played["a"].empty());
  EXPECT_GT(rome.played["a"].back()->capture_utc, match.period.until - 17ms);
  EXPECT_LT(rome.played["a"].back()->capture_utc, match.period.until);
}

TEST_F(FeedsTest, AnEdgeThatStartsJustAfterAMatchPlaysWhatIsLeftOfIt) {
  const Rights::Match match{"final", {"a"}, {date() + 15s, date() + 25s}};
  state_rights({.matches = {match}, .match_grants = {{"final", {"rome", "lima"}}}});
  network.run_for(5s);
  lyon.node.control().issue(network.now, {.kind = RecordKind::kLatency, .latency = 10s});
  network.run_for(21s);
  Station& lima = add("lima", Role::kEdge, {.join = {north.address}}, {"a"});
  network.run_for(8s);
  EXPECT_EQ(std::ranges::count(lima.events, "no_right", &Event::name), 0) << lima.log();
  network.run_for(3s);
  ASSERT_FALSE(lima.played["a"].empty()) << lima.log();
  EXPECT_LT(lima.played["a"].front()->capture_utc, match.period.until - 7s);
  EXPECT_EQ(lima.played["a"].back()->number, rome.played["a"].back()->number);
  EXPECT_EQ(lima.status().state, NodeState::kNoRight);
}

TEST_F(FeedsTest, WhatIsLeftOfARightToAMatchEndsOnTheSameFrame) {
  const Rights::Match match{"final", {"a", "b"}, {date() + 15s, date() + 25s}};
  Rights rights{.matches = {match}, .match_grants = {{"final", {"oslo", "rome"}}}};
  rights.withdraw("b", "rome");
  state_rights(rights);
  network.run_for(30s);
  ASSERT_FALSE(rome.played["a"].empty() || oslo.played["a"].empty());
  EXPECT_EQ(rome.played["a"].back()->number, oslo.played["a"].back()->number);
}

TEST_F(FeedsTest, TimedRightsJoinWithoutAHoleAndEndByAFramesDate) {
  const UtcTime end = date() + 20s;
  state_rights(
      {.grants = {{"a", {"rome"}, {.until = end - 5s}}, {"a", {"rome"}, {end - 5s, end}}}});
  network.run_for(25s);
  const std::vector<FramePtr>& played = rome.played["a"];
  ASSERT_FALSE(played.empty());
  EXPECT_EQ(played.back()->number - played.front()->number + 1, played.size());
  EXPECT_TRUE((Period{end - 117ms, end - 100ms}.contains(played.back()->capture_utc + 1200ms)));
}

TEST_F(FeedsTest, ATimedRightBeginsBelowARelayThatHasNoPathToTheSource) {
  network.tamper = [&](const Datagram& datagram) {
    const auto is_between = [&](const Station& one, const Station& other) {
      return std::minmax(datagram.from, datagram.to) == std::minmax(one.address, other.address);
    };
    return !is_between(south, lyon) && !is_between(rome, lyon) && !is_between(rome, north);
  };
  rome.date_error = -24h;
  for (Station* relay : {&north, &south}) relay->node.set_feeds(network.now, feeds_named({"a"}));
  state_rights({.grants = {{"a", {"rome"}, {.from = date() + 15s}}}});
  network.run_for(20s);
  EXPECT_TRUE(plays(rome, "a")) << rome.log();
}

TEST_F(FeedsTest, HostsThatStartWhileNoSourceLeadsTakeNoEndedRightFromItsLastBeacon) {
  state_rights(
      {.grants = {{"a", {"oslo"}}, {"a", {"rome", "lima", "guest"}, {.until = date() + 15s}}}});
  settle();
  network.tamper = [&](const Datagram& sent) { return sent.from != lyon.address; };
  network.run_for(15s);
  restart_with_empty_disk(south, {.join = {north.address}});
  const Station& lima = add("lima", Role::kEdge, {.join = {south.address}}, {"a"});
  network.run_for(10s);
  for (const Station* edge : {&std::as_const(rome), &lima}) {
    EXPECT_EQ(std::ranges::count(edge->events, "right", &Event::name), 0) << edge->log();
    EXPECT_EQ(edge->status().state, NodeState::kNoRight);
  }
  ASSERT_TRUE(south.node.feed("a")->signed_date(network.now)) << "it has been shown that beacon";
  EXPECT_FALSE(south.node.has_right(network.now, node_id("rome"), "a"));

  Gatecrasher guest(network, "guest", Role::kEdge);
  guest.dialling = {south.address};
  for (int attempt = 0; attempt < 20; ++attempt, network.run_for(100ms)) guest.try_everything("a");
  EXPECT_EQ(guest.feed_bytes, 0);
}

TEST_F(FeedsTest, ADrainedRelayServesNoFeedThatItIsGivenLater) {
  settle();
  south.node.drain(network.now);
  south.node.set_feeds(network.now, feeds_named({"a-low"}));
  oslo.node.set_feeds(network.now, feeds_named({"a-low"}));
  network.run_for(10s);
  EXPECT_EQ(south.of("a-low").state, NodeState::kDraining);
  EXPECT_NE(oslo.of("a-low").parent.value().name, "south");
}

TEST_F(FeedsTest, ASourcesWrongDateMovesNoRight) {
  nice.date_error = 3h;
  const Period present{date(), date() + 1h};
  const Period later{date() + 2h, date() + 4h};
  state_rights(
      {.grants = {{"a", {"oslo"}, present}, {"b", {"oslo"}, present}, {"a", {"rome"}, later}}});
  settle();
  lyon.date_error = 3h;
  for (int second = 0; second < 4; ++second) EXPECT_TRUE(plays(oslo, "a") && plays(oslo, "b"));
  EXPECT_EQ(oslo.of("a").frames_missed, 0);
  EXPECT_THAT(rome.played["a"], IsEmpty());
  EXPECT_EQ(std::ranges::count(lyon.events, "date_overruled", &Event::name), 1);
}

TEST_F(FeedsTest, NoServerGivesAByteWithoutARightEvenAfterARestart) {
  // Many pages, so that catching up takes a while.
  Rights rights{
      .grants = {{"a", {"rome"}}, {"a", {"guest"}, {.until = date() + 12s}}, {"b", {"guest"}}}};
  for (int site = 0; site < 8000; ++site)
    rights.grants[0].holders.push_back("site-" + std::to_string(site));
  state_rights(rights);
  Gatecrasher guest(network, "guest", Role::kEdge);
  guest.dialling = {north.address, south.address, lyon.address};
  const auto bytes_got_in = [&](Duration span) {
    guest.feed_bytes = 0;
    for (const LocalTime end = network.now + span; network.now < end; network.run_for(100ms))
      guest.try_everything("a");
    return guest.feed_bytes;
  };
  network.run_for(10s);
  EXPECT_GT(bytes_got_in(1s), 0);
  network.run_for(1100ms);
  EXPECT_EQ(bytes_got_in(2s), 0);

  restart_with_empty_disk(south, {.join = {north.address}});
  guest.watch_for = encode(lyon.of("a").epoch);
  bytes_got_in(5s);
  EXPECT_FALSE(guest.has_seen);
  EXPECT_EQ(south.of("a").epoch, lyon.of("a").epoch);
  EXPECT_EQ(bytes_got_in(1s), 0);
}

}  // namespace
}  // namespace lockstep::test
