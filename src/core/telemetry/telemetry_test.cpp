#include "core/telemetry/telemetry.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "core/base/codec.h"
#include "core/control/plan_revocations.h"
#include "core/control/right_end.h"
#include "core/control/test_history.h"
#include "core/host/own_rights.h"
#include "core/link/test_network.h"

namespace lockstep {
namespace {

constexpr Duration kTick = 100ms;
constexpr size_t kPacketOverhead = 28 + kSealBytes + 28;

/// Nodes around a leading source; a message takes one tick, and each of its two hops may lose it.
class Cluster {
 public:
  struct Member : Router {
    Member(Cluster& owner, const std::string& name, Role role)
        : cluster(owner), status{.name = name, .role = role, .state = NodeState::kLive} {
      restart();
    }
    void restart() {
      collector.emplace(cluster.random_.next());
      telemetry.emplace(
          *this, [this](LocalTime) { return status; }, cluster.random_.next(),
          [this](Inbox inbox) {
            inbox.viewpoint.feeds = cluster.feeds;
            if (on_disk) inbox.disk = {record.size() - *on_disk, is_far_behind};
            inbox.credentials = Credentials{.authority = cluster.authority};
            Harvest harvest = collector->collect(std::move(inbox));
            std::ranges::move(harvest.entries, std::back_inserter(record));
            if (harvest.wants_past) collector->recall(record);
            for (Errand& errand : harvest.errands) telemetry->run(cluster.now, std::move(errand));
          },
          Lookups{.last_heard = [this](NodeId peer) { return cluster.members_.at(peer).heard_at; },
                  .roll = [this](LocalTime, auto /*date*/) { return cluster.roll(); },
                  .peers = [this] { return peers; }});
    }
    ClusterSnapshot snapshot() { return collector->snapshot(); }
    void send_to_source(LocalTime /*now*/, ByteView message) override {
      cluster.post(*this, node_id(cluster.leader.name), message, true);
    }
    void send_from_source(LocalTime /*now*/, NodeId to, ByteView message) override {
      if (status.name == cluster.leader.name) cluster.post(*this, to, message, false);
    }
    [[nodiscard]] std::optional<NodeId> parent() const override { return std::nullopt; }
    [[nodiscard]] const Certificate* leader() const override { return &cluster.leader; }
    [[nodiscard]] const std::vector<Server>& servers() const override { return no_servers; }

    void miss(FrameNumber frame, Epoch epoch = 0) {
      telemetry->observe({.severity = Severity::kWarning,
                          .name = "gap",
                          .fields = {{"epoch", epoch}, {"first", frame}, {"last", frame}}});
    }
    [[nodiscard]] std::multiset<FrameNumber> gaps_of(std::string_view site) const {
      std::multiset<FrameNumber> frames;
      for (const NodeEntry& named : record) {
        if (named.node == site && named.entry.kind == kGapEntry) frames.insert(named.entry.first);
      }
      return frames;
    }

    Cluster& cluster;
    NodeStatus status;
    bool cut_off = false;
    /// Set while its disk takes no more than this much of `record`.
    std::optional<size_t> on_disk;
    bool is_far_behind = false;
    LocalTime heard_at;
    std::vector<NodeEntry> record;
    std::vector<Server> no_servers;
    std::vector<const Peer*> peers;
    std::optional<Collector> collector;
    std::optional<Telemetry> telemetry;
    /// As the routes limit what one node may send to the leader.
    RateLimit upward_messages{10ms, 100};
  };

  Member& add(const std::string& name, Role role = Role::kEdge) {
    return members_.try_emplace(node_id(name), *this, name, role).first->second;
  }

  void run(Duration span) {
    for (const LocalTime end = now + span; now < end; now += kTick) {
      for (const auto& deliver : std::exchange(in_flight_, {})) deliver();
      for (auto& [id, member] : members_) {
        member.status.date = UtcTime{1'800'000'000s + now.time_since_epoch() + wrong_by};
        member.status.date_offset = 1'800'000'000s + wrong_by;
        member.status.timeline = TimelineId{1};
        if (!member.cut_off) member.heard_at = now;
        member.telemetry->tick(now);
      }
    }
  }

  [[nodiscard]] Roll roll() const {
    Roll roll{.membership = membership,
              .plan = plan,
              .decisions = decisions,
              .today = UtcTime{1'800'000'000s + now.time_since_epoch()},
              .history = history};
    roll.revocations = std::make_shared<Control::Revocations>(
        Control::Revocations{{node_id(revoked), revoked_up_to}});
    if (!grants.empty()) {
      roll.plan = std::make_shared<Rights>(Rights{.grants = grants});
      roll.rights = std::make_shared<RightsIndex>(*roll.plan);
    }
    return roll;
  }

  Certificate leader{.name = "main"};
  std::shared_ptr<const Rights> plan;
  std::shared_ptr<const Decisions> decisions;
  std::shared_ptr<const DecisionHistory> history;
  std::shared_ptr<const Membership> membership;
  std::vector<Rights::Grant> grants;
  std::string revoked;
  UtcTime revoked_up_to = UtcTime::max();
  PublicKey authority{};
  /// The leader's date.
  Duration wrong_by{};
  /// That each host is taken to have.
  size_t feeds = 1;
  double hop_loss = 0;
  size_t bytes_a_hop = 0;
  LocalTime now{1h};
  /// Messages from this node wait in `held`, as in the socket of a frozen relay.
  std::string holding;
  std::vector<std::function<void()>> held;

 private:
  void post(Member& from, NodeId to, ByteView message, bool upwards) {
    EXPECT_LE(message.size(), kRoutedMessageBytes);
    Member& target = members_.at(to);
    if (&from != &target) {
      bytes_a_hop += message.size() + kPacketOverhead;
      if (upwards && !from.upward_messages.allow(now)) return;
      if (from.cut_off || target.cut_off) return;
      if (random_.chance(hop_loss) || random_.chance(hop_loss)) return;
    }
    const Sender sender{node_id(from.status.name), from.status.role};
    (from.status.name == holding ? held : in_flight_)
        .emplace_back([=, this, &target, bytes = Bytes(message.begin(), message.end())] {
          if (upwards) {
            target.telemetry->handle_from_node(now, sender, bytes);
          } else {
            target.telemetry->handle_from_source(now, bytes);
          }
        });
  }

  Random random_{1};
  std::map<NodeId, Member> members_;
  std::vector<std::function<void()>> in_flight_;
};

class TelemetryTest : public testing::Test {
 protected:
  NodeView view(Cluster::Member& source, std::string_view name) {
    for (const NodeView& node : source.snapshot().nodes) {
      if (node.summary->name == name) return node;
    }
    throw std::out_of_range(std::string(name));
  }
  /// Of all nodes, but for the source's own start.
  std::vector<Episode> incidents(Cluster::Member& source) {
    std::vector<Episode> all;
    for (const NodeView& node : source.snapshot().nodes) {
      for (const auto& episode : *node.history.episodes()) {
        if (episode->entry.kind != kStartedEpisode) all.push_back(*episode);
      }
    }
    return all;
  }
  std::multiset<FrameNumber> miss_one_a_second(FrameNumber first, FrameNumber count) {
    std::multiset<FrameNumber> missed;
    for (FrameNumber frame = first; frame < first + count; ++frame) {
      edge_.miss(frame);
      missed.insert(frame);
      cluster_.run(1s);
    }
    return missed;
  }

  /// The source makes ten frames a second. `fate` says whether a host plays one, logs it as a gap,
  /// or does neither.
  void broadcast(Duration length, const std::vector<Cluster::Member*>& hosts,
                 const std::function<std::optional<bool>(Cluster::Member&)>& fate = {}) {
    for (const LocalTime end = cluster_.now + length; cluster_.now < end; ++next_frame_) {
      main_.status.input = InputStatus{.receiving = true, .frames = next_frame_};
      const Duration capture = cluster_.now.time_since_epoch();
      for (Cluster::Member* host : hosts) {
        const std::optional<bool> plays = fate ? fate(*host) : true;
        if (plays == false) host->miss(next_frame_, 1);
        if (plays != true) continue;
        host->telemetry->observe_frame({.epoch = 1,
                                        .number = next_frame_,
                                        .capture = FeedTime{capture},
                                        .capture_utc = UtcTime{1'800'000'000s + capture},
                                        .traits = {.span = kTick}});
      }
      cluster_.run(kTick);
    }
  }

  /// When the leader's record has the edge as owed the feed.
  [[nodiscard]] Spans owed(const std::string& site = "edge") const {
    FeedRecord feed;
    for (const NodeEntry& named : main_.record) {
      if (named.role == Role::kSource) feed.add_from_source(named.entry);
    }
    const Accountant accountant(feed);
    return kAllTime -
           entitlement(feed, accountant.axis(), accountant.air(), site, "edge", {}).excused;
  }
  [[nodiscard]] bool is_owed(const std::string& site = "edge") const {
    return owed(site).meets({*main_.status.date, *main_.status.date + 1ns});
  }

  FrameNumber next_frame_ = 0;
  Cluster cluster_;
  Cluster::Member& main_ = cluster_.add("main", Role::kSource);
  Cluster::Member& edge_ = cluster_.add("edge");
};

TEST_F(TelemetryTest, ASourcesOwnFreezeIsNoSilenceOfTheOthers) {
  cluster_.run(5s);
  cluster_.now += 15s;
  cluster_.run(kTick);
  EXPECT_TRUE(view(main_, edge_.status.name).answers());
  cluster_.run(5s);
  EXPECT_TRUE(incidents(main_).empty());
}

TEST_F(TelemetryTest, ASourcesTimelineSaysWhenItStarted) {
  cluster_.run(5s);
  main_.restart();
  cluster_.run(kTick);
  const Episodes episodes = view(main_, "main").history.episodes();
  ASSERT_EQ(episodes->size(), 1U);
  EXPECT_EQ(episodes->front()->entry.kind, kStartedEpisode);
  EXPECT_EQ(episodes->front()->entry.from, main_.status.date);
}

TEST_F(TelemetryTest, BothSourcesGetEveryEntryOnceThroughHeavyLoss) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(3s);
  cluster_.hop_loss = 0.1;
  const auto missed = miss_one_a_second(0, 200);
  cluster_.run(20s);
  EXPECT_EQ(edge_.gaps_of("edge"), missed);
  EXPECT_EQ(main_.gaps_of("edge"), missed);
  EXPECT_EQ(backup.gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, EntriesOutlastACutOffAndThirtyPercentLoss) {
  cluster_.hop_loss = 0.3;
  cluster_.run(10s);
  edge_.cut_off = true;
  const auto missed = miss_one_a_second(0, 100);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kSilent);
  edge_.cut_off = false;
  cluster_.run(60s);
  EXPECT_EQ(main_.gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, KeepsTheNewestEntriesOfAVeryLongCutOff) {
  edge_.cut_off = true;
  miss_one_a_second(0, kMaxUnsentEntries + 100);
  edge_.cut_off = false;
  cluster_.run(200s);
  const auto arrived = main_.gaps_of("edge");
  EXPECT_EQ(arrived.size(), kMaxUnsentEntries);
  EXPECT_EQ(*arrived.begin(), 100U);
}

TEST_F(TelemetryTest, TheStandbyLosesNothingWhenItTakesOver) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(3s);
  auto missed = miss_one_a_second(0, 5);
  main_.cut_off = true;
  missed.merge(miss_one_a_second(5, 2));
  cluster_.leader.name = "backup";
  missed.merge(miss_one_a_second(7, 10));
  cluster_.run(3s);
  EXPECT_EQ(backup.gaps_of("edge"), missed);
  EXPECT_EQ(view(backup, "main").standing, Standing::kSilent);
  EXPECT_TRUE(view(backup, "edge").answers());
}

TEST_F(TelemetryTest, EntriesOnTheOldDateOutlastALeaderWhoseDateIsWeeksOff) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(3s);
  FrameNumber number = 0;
  for (const Duration wrong_by : {0h, 21 * 24h, -400 * 24h, 0h}) {
    cluster_.wrong_by = wrong_by;
    cluster_.run(kTick);
    for (int frame = 0; frame < 30; ++frame) {
      edge_.telemetry->observe_frame(
          {.number = number++, .capture_utc = *edge_.status.date, .traits = {.span = kTick}});
      cluster_.run(kTick);
    }
  }
  cluster_.run(5s);
  for (const auto* record : {&edge_.record, &main_.record, &backup.record}) {
    std::uint64_t played = 0;
    for (const NodeEntry& named : *record) {
      if (named.entry.kind == kPlayedEntry) played += named.entry.frames;
    }
    EXPECT_EQ(played, number);
  }
}

TEST_F(TelemetryTest, ADeadLeaderIsKnownSoonAfterTheTakeoverAndALiveOneIsNotSilenced) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(5s);
  cluster_.leader.name = "backup";
  cluster_.run(5s);
  EXPECT_TRUE(incidents(backup).empty());
  backup.cut_off = true;
  cluster_.run(300ms);
  cluster_.leader.name = "main";
  cluster_.run(2200ms);
  EXPECT_EQ(view(main_, "backup").standing, Standing::kSilent);
}

TEST_F(TelemetryTest, ARestartedEdgeIsNumberedAfresh) {
  auto missed = miss_one_a_second(0, 3);
  edge_.restart();
  missed.merge(miss_one_a_second(3, 3));
  EXPECT_EQ(main_.gaps_of("edge"), missed);
  EXPECT_EQ(view(main_, "edge").tally.recently_missed, 6U);
  cluster_.run(61s);
  EXPECT_EQ(view(main_, "edge").tally.recently_missed, 0U);
}

TEST_F(TelemetryTest, AChangeOfStateOrAGoodbyeArrivesAtOnce) {
  cluster_.run(2500ms);
  edge_.status.state = NodeState::kStalled;
  cluster_.run(300ms);
  EXPECT_EQ(view(main_, "edge").summary->state, NodeState::kStalled);
  edge_.telemetry->stop(cluster_.now);
  edge_.cut_off = true;
  cluster_.run(10s);
  ASSERT_EQ(incidents(main_).size(), 1U);
  EXPECT_EQ(incidents(main_)[0].entry.kind, "stopped");
}

TEST_F(TelemetryTest, LossAloneSilencesNobodyAndTheBytesAreFew) {
  constexpr int kEdges = 60;
  for (int index = 0; index < kEdges; ++index) {
    NodeStatus& status = cluster_.add(fmt::format("eu-edge-{}", index)).status;
    status.parent = status.backup = PathStatus{.name = "eu-relay-10"};
    status.time_to_spare = status.lowest_latency = 500ms;
  }
  cluster_.hop_loss = 0.1;
  cluster_.run(300s);
  EXPECT_TRUE(incidents(main_).empty());
  EXPECT_LT(cluster_.bytes_a_hop / 300 / kEdges, 200U);
}

TEST_F(TelemetryTest, ALargeSetReportsLessOftenAndADeathIsKnownAsSoon) {
  constexpr int kEdges = 200;
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.add("relay", Role::kRelay).status.children = {{"edge"}};
  edge_.status.parent = PathStatus{"relay", 200ms};
  for (int index = 0; index < kEdges; ++index) cluster_.add(std::to_string(index));
  cluster_.hop_loss = 0.07;
  const auto bytes_in_a_minute = [&](size_t feeds) {
    cluster_.feeds = feeds;
    cluster_.run(20s);
    cluster_.bytes_a_hop = 0;
    cluster_.run(1min);
    return cluster_.bytes_a_hop;
  };
  const size_t of_one_feed = bytes_in_a_minute(1);
  EXPECT_LT(bytes_in_a_minute(64), of_one_feed / 3);
  EXPECT_TRUE(incidents(main_).empty());
  EXPECT_TRUE(incidents(backup).empty());
  edge_.cut_off = true;
  cluster_.run(2s);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kSilent);
}

TEST_F(TelemetryTest, ARegionThatDiesFallsSilentTogether) {
  std::vector<Cluster::Member*> region;
  region.reserve(280);
  for (int index = 0; index < 280; ++index) region.push_back(&cluster_.add(std::to_string(index)));
  cluster_.run(5s);
  for (Cluster::Member* member : region) member->cut_off = true;
  cluster_.run(7s);
  const std::vector<Episode> silences = incidents(main_);
  ASSERT_EQ(silences.size(), 280U);
  const auto [first, last] =
      std::ranges::minmax(silences, {}, [](auto& one) { return one.entry.from; });
  EXPECT_LT(last.entry.from - first.entry.from, 3s);
}

TEST_F(TelemetryTest, TheLongestWordsStillLeaveRoomForAnEntry) {
  const std::string name(kMaxNameBytes, 'n');
  auto& wordy = cluster_.add(name);
  wordy.status.region = name;
  wordy.status.parent = wordy.status.backup = PathStatus{.name = name};
  wordy.status.troubles.assign(20, std::string(208, 't'));
  const std::string essay(5000, 'e');
  wordy.telemetry->observe({Severity::kError, "a_long_event_name", essay, {{"cause", essay}}});
  cluster_.run(1s);
  EXPECT_EQ(incidents(main_).size(), 1U);
}

TEST_F(TelemetryTest, IgnoresAReportInAnothersNameAndCutMessages) {
  cluster_.run(1s);
  const Bytes message =
      encode_message(TelemetryMessage::kReport, NodeReport{.summary = {.name = "other"}});
  main_.telemetry->handle_from_node(cluster_.now, {node_id("edge"), Role::kEdge}, message);
  main_.telemetry->handle_from_node(cluster_.now, {node_id("other"), Role::kRelay}, message);
  for (size_t size = 1; size < message.size(); ++size) {
    main_.telemetry->handle_from_node(cluster_.now, {node_id("other"), Role::kEdge},
                                      ByteView(message).first(size));
  }
  cluster_.run(kTick);
  EXPECT_EQ(main_.snapshot().nodes.size(), 2U);
}

TEST_F(TelemetryTest, ADeadEdgeIsKnownWithinTwoSecondsAtBothSources) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.add("relay", Role::kRelay).status.children = {{"edge"}};
  edge_.status.parent = PathStatus{"relay", 200ms};
  cluster_.hop_loss = 0.07;
  for (int death = 0; death < 20; ++death) {
    edge_.cut_off = false;
    broadcast(5s + death * kTick, {&edge_});
    ASSERT_TRUE(view(main_, "edge").answers());
    edge_.cut_off = true;
    broadcast(2s, {});
    EXPECT_EQ(view(main_, "edge").standing, Standing::kSilent);
    EXPECT_EQ(view(backup, "edge").standing, Standing::kSilent);
  }
  EXPECT_EQ(main_.snapshot().sites.at(0).tally.losses.outages(), 20U);
}

TEST_F(TelemetryTest, AReportThatWasHeldUpBringsNoDeadEdgeBackToLife) {
  cluster_.add("relay", Role::kRelay).status.children = {{"edge"}};
  edge_.status.parent = PathStatus{"relay", 200ms};
  edge_.status.clock.locked = true;
  cluster_.run(5s);
  cluster_.holding = "edge";
  edge_.status.troubles = {"news"};
  cluster_.run(300ms);
  edge_.cut_off = true;
  cluster_.run(3s);
  ASSERT_FALSE(cluster_.held.empty());
  for (const auto& deliver : cluster_.held) deliver();
  EXPECT_EQ(view(main_, "edge").standing, Standing::kSilent);

  cluster_.holding.clear();
  edge_.cut_off = false;
  cluster_.run(2500ms);
  EXPECT_TRUE(view(main_, "edge").answers());
}

TEST_F(TelemetryTest, ARelaysWordAloneSilencesNobody) {
  cluster_.add("relay", Role::kRelay);
  edge_.status.parent = PathStatus{"relay", 200ms};
  const Bytes lie = encode_message(TelemetryMessage::kQuietChildren,
                                   std::vector{node_id("edge"), node_id("main")});
  for (int tick = 0; tick < 200; ++tick) {
    main_.telemetry->handle_from_node(cluster_.now, {node_id("relay"), Role::kRelay}, lie);
    cluster_.run(kTick);
  }
  EXPECT_TRUE(incidents(main_).empty());
}

TEST_F(TelemetryTest, ARevokedEdgeIsShownAsThatAndGoesIntoTheRecord) {
  cluster_.run(3s);
  cluster_.revoked = "edge";
  edge_.cut_off = true;
  cluster_.run(20s);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kRevoked);
  EXPECT_EQ(main_.snapshot().sites.at(0).tally.losses.outages(), 0U);
  EXPECT_FALSE(is_owed());
}

TEST_F(TelemetryTest, ARevocationFromBeforeThePlanIsAChangeOfKeyOnlyIfItComesWithThePlan) {
  cluster_.revoked_up_to = UtcTime{1s};
  for (const Duration later : {2s, 60s}) {
    cluster_.revoked.clear();
    edge_.cut_off = false;
    cluster_.run(40s);
    cluster_.plan = std::make_shared<Rights>(Rights{
        .hosts = {{"edge", Role::kEdge, "eu", "edge", {""}}}, .applied_at = *main_.status.date});
    cluster_.run(later);
    cluster_.revoked = "edge";
    edge_.cut_off = true;
    cluster_.run(20s);
    EXPECT_EQ(view(main_, "edge").standing, later == 2s ? Standing::kSilent : Standing::kRevoked);
    EXPECT_EQ(is_owed(), later == 2s);
  }
}

TEST_F(TelemetryTest, NorIfThePlanSaysThatItLeftThatKeyAlone) {
  cluster_.revoked_up_to = UtcTime{1s};
  cluster_.run(40s);
  cluster_.plan = std::make_shared<Rights>(Rights{
      .hosts = {{"edge", Role::kEdge, "eu", "edge", {""}}}, .applied_at = *main_.status.date});
  FactMap facts;
  facts.apply(std::array{Edit{fact::key(kLeftRevoked, "edge"), pack(cluster_.revoked_up_to)}});
  cluster_.decisions = std::make_shared<Decisions>(Position{}, facts);
  cluster_.run(2s);
  cluster_.revoked = "edge";
  edge_.cut_off = true;
  cluster_.run(20s);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kRevoked);
  EXPECT_FALSE(is_owed());
}

TEST_F(TelemetryTest, WhatARevokedEdgeWasLastHeardToPlayIsOnRecord) {
  broadcast(8s, {&edge_});
  const auto played = [this] {
    return std::ranges::count(main_.record, kPlayedEntry,
                              [](const NodeEntry& named) { return named.entry.kind; });
  };
  const auto before = played();
  cluster_.revoked = "edge";
  edge_.cut_off = true;
  cluster_.run(1s);
  EXPECT_EQ(played(), before + 1);
}

/// Whether it loses its right in the same decision, as when a plan drops it.
class RevokedEdge : public TelemetryTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Telemetry, RevokedEdge, testing::Bool());

TEST_P(RevokedEdge, IsOwedAllThatItWasSent) {
  main_.status.latency = 1200ms;
  broadcast(8s, {&edge_});
  if (GetParam()) cluster_.grants = {Rights::Grant{}};
  cluster_.revoked = "edge";
  edge_.cut_off = true;
  broadcast(15s, {&edge_});
  FeedRecord feed;
  HostRecord edge;
  for (const NodeEntry& named : main_.record) {
    if (named.role == Role::kSource) feed.add_from_source(named.entry);
    if (named.entry.kind == kPlayedEntry) edge.add(named);
  }
  const Account account = Accountant(feed).site("edge", {{"edge", &edge}}, kAllTime).account;
  EXPECT_GT(account.unrecorded, 0s);
  EXPECT_NEAR(to_seconds(account.played + account.unrecorded), 8, 0.25);
}

TEST_F(TelemetryTest, AnInputThatIsDueHasASecondToCome) {
  main_.status.state = NodeState::kOffAir;
  cluster_.run(3s);
  main_.status.state = NodeState::kNoInput;
  cluster_.run(800ms);
  EXPECT_EQ(main_.telemetry->status().state, NodeState::kOffAir);
  cluster_.run(300ms);
  EXPECT_EQ(main_.telemetry->status().state, NodeState::kNoInput);
}

TEST(ClusterView, AHostThatNamesNoSiteIsOfTheOneThatThePlanGivesIt) {
  ClusterView view;
  const Rights plan{.hosts = {{"rome", Role::kEdge, "region", "south", {"cup"}}}};
  view.begin_turn({.date = UtcTime{1'800'000'000s},
                   .feed = "cup",
                   .self = node_id("main"),
                   .role = Role::kSource,
                   .leader = node_id("main"),
                   .roll = {.membership = std::make_shared<Membership>(),
                            .plan = std::make_shared<Rights>(plan)}});
  EXPECT_EQ(view.take_report({.summary = {.name = "rome"}})->site(), "south");
  EXPECT_EQ(view.take_report({.summary = {.name = "lima"}})->site(), "lima");
}

TEST_F(TelemetryTest, ASourceThatRestartsOwesARevokedEdgeNothingUnlessItHadANewerKey) {
  cluster_.plan =
      std::make_shared<Rights>(Rights{.hosts = {{"edge", Role::kEdge, "eu", "edge", {""}}}});
  cluster_.revoked_up_to = UtcTime{2h};
  for (const UtcTime issued : {UtcTime{1h}, UtcTime{3h}}) {
    edge_.cut_off = false;
    edge_.status.key_issued = issued;
    broadcast(5s, {&edge_});
    cluster_.revoked = "edge";
    edge_.cut_off = true;
    broadcast(5s, {});
    const UtcTime restart = *main_.status.date;
    main_.restart();
    broadcast(5s, {});
    EXPECT_EQ(owed().meets({restart + 1s, kAllTime.to}), issued > cluster_.revoked_up_to);
  }
}

TEST_F(TelemetryTest, AnEdgeThatAPlanDropsInAnOutageIsOwedNothingAfterThatPlan) {
  test::Past past;
  const auto plan_with = [&](const char* edge, UtcTime date) {
    past.add(date, facts_of({.grants = {{"*", {"*"}}},
                             .hosts = {{edge, Role::kEdge, "eu", edge, {""}}}}));
    cluster_.plan = past.decisions->table();
    std::tie(cluster_.decisions, cluster_.history) = std::pair(past.decisions, past.history);
  };
  plan_with("edge", {});
  broadcast(15s, {&edge_});
  const UtcTime died = *main_.status.date;
  edge_.cut_off = true;
  plan_with("other", died + 20s);
  main_.status.leads = true;
  main_.status.recalled_until = died;
  cluster_.now += 60s;
  main_.restart();
  broadcast(15s, {});
  EXPECT_TRUE(owed().meets({died + 10s, died + 11s}));
  EXPECT_FALSE(owed().meets({died + 21s, kAllTime.to}));
}

TEST_F(TelemetryTest, ARightEndsAtItsDateAndNotAtTheNextTurn) {
  main_.status.latency = 1200ms;
  cluster_.run(kTick);
  const UtcTime ends = *main_.status.date + 10030ms;
  cluster_.grants = {{"", {"*"}, {.until = ends}}};
  cluster_.run(5s);
  EXPECT_EQ(owed().hull().to, ends - 1200ms - kLeavesEarly)
      << "even if no source is left to see it";
  cluster_.run(10s);
  EXPECT_EQ(owed().hull().to, ends - 1200ms - kLeavesEarly);
}

TEST_F(TelemetryTest, ASourceThatDropsAFeedSaysThatItsTimeOnAirIsOver) {
  broadcast(5s, {&edge_});
  main_.telemetry->stop(cluster_.now, Farewell::kLeft);
  const auto last = std::ranges::find(main_.record.rbegin(), main_.record.rend(), kOnAirEntry,
                                      [](const NodeEntry& named) { return named.entry.kind; });
  ASSERT_NE(last, main_.record.rend());
  EXPECT_EQ(last->entry.untold, 0s);
}

TEST(ClusterView, HasRoomForTenThousandSitesAndTheirServers) {
  ClusterView view;
  view.begin_turn({.role = Role::kSource});
  for (int index = 0; index < 11'000; ++index)
    ASSERT_NE(view.take_report({.summary = {.name = fmt::format("host-{}", index)}}), nullptr);
}

TEST(ClusterView, AHubThatStandsByDoesNotDeliverAFeedThatItsTakerHadByName) {
  ClusterView view;
  view.begin_turn({.date = UtcTime{1'800'000'000s}, .role = Role::kSource});
  std::uint32_t sequence = 0;
  const auto report = [&](const std::string& hub, std::string_view subject, std::string_view mark) {
    view.take_report({.sequence = ++sequence,
                      .summary{.name = "tv@" + hub, .given_site = "tv", .state = NodeState::kLive},
                      .growing = Entry{.kind = std::string(kPlayedEntry),
                                       .subject = std::string(subject),
                                       .message = std::string(mark)}});
    return std::ranges::count_if(view.snapshot().nodes, &NodeView::delivers);
  };
  EXPECT_EQ(report("b", kStandingBy, ""), 1);
  EXPECT_EQ(report("a", "", kByName), 2);
  EXPECT_EQ(report("a", kStandingBy, ""), 0) << "as after an upgrade";
  EXPECT_EQ(report("b", "", kByName), 2);
}

TEST(Viewpoint, ATimedRightJustAfterAMatchIsOwedOnlyAsFarAsItIsLetOut) {
  const UtcTime zero{1'800'000'000s};
  for (const Duration longer : {0s, 1s, 3s, 6s}) {
    const Rights rights{.grants = {{"world", {"oslo"}, {zero, zero + 10s + longer}}},
                        .matches = {{"final", {"world"}, {zero, zero + 10s}}},
                        .match_grants = {{"final", {"oslo"}}}};
    const auto index = std::make_shared<RightsIndex>(rights, RightsIndex::Latencies{{"world", 4s}});
    const Viewpoint here{.date = zero, .latency = 4s, .feed = "world", .roll{.rights = index}};
    const UtcTime end = here.periods_of("oslo", kLetGoBefore).at(0).to;
    EXPECT_TRUE(index->covers(node_id("oslo"), "world", end - 2ms));
    EXPECT_FALSE(index->covers(node_id("oslo"), "world", end + 2ms));
  }
}

TEST(EntryNumbers, CountsEachOnceInAnyOrderUpToTheLastNumber) {
  EntryNumbers numbers;
  const auto add = [&](std::uint64_t number) { return numbers.add({}, 1, number); };
  EXPECT_TRUE(add(2) && add(0) && add(UINT64_MAX - 1) && add(UINT64_MAX - 2));
  EXPECT_FALSE(add(0) || add(2) || add(UINT64_MAX - 1) || add(UINT64_MAX));
  EXPECT_EQ(numbers.first_lacking({}, 1, 0), 1U);
  EXPECT_TRUE(add(1));
  EXPECT_EQ(numbers.first_lacking({}, 1, 0), 3U);
  EXPECT_EQ(numbers.first_lacking({}, 1, UINT64_MAX - 2), UINT64_MAX);
  EXPECT_EQ(numbers.first_lacking({}, 2, 0), 0U);
}

TEST(ClusterView, TheLeaderOverrulesAFormerLeadersClaim) {
  ClusterView view;
  const UtcTime date{1'800'000'000s};
  const Viewpoint here{
      .date = date, .self = node_id("main"), .role = Role::kSource, .leader = node_id("main")};
  view.begin_turn(here);
  view.take_report({.summary = {.name = "main", .role = Role::kSource}});
  view.take_report({.summary = {.name = "edge"}});
  ASSERT_EQ(view.end_turn().decided.size(), 1U);
  view.begin_turn(here);
  NodeEntry stale{
      .node = "spare",
      .role = Role::kSource,
      .entry = {.kind = std::string(kTermsEntry), .from = date, .to = date, .subject = "edge"}};
  ASSERT_TRUE(view.take_entry(stale));
  const std::vector<Entry> claims = view.end_turn().decided;
  ASSERT_EQ(claims.size(), 1U);
  EXPECT_TRUE(Spans(claims[0].periods).meets({date, date + 1ns}));
}

TEST_F(TelemetryTest, ARestartedLeaderSaysThatAnEdgeIsOwedTheFeedAgain) {
  cluster_.revoked = "edge";
  cluster_.run(3s);
  ASSERT_FALSE(is_owed());
  main_.restart();
  cluster_.revoked.clear();
  cluster_.run(5s);
  EXPECT_TRUE(is_owed());
}

TEST_F(TelemetryTest, ARestartedLeaderWithoutAPlanStillSaysWhatADeadEdgeIsOwed) {
  cluster_.run(kTick);
  const UtcTime start = *main_.status.date;
  cluster_.grants = {{"", {"*"}, {start + 20s, start + 50s}}};
  cluster_.run(5s);
  edge_.cut_off = true;
  cluster_.run(5s);
  for (const bool next : {true, false}) {
    ASSERT_NE(is_owed(), next);
    main_.restart();
    cluster_.run(30s);
    EXPECT_EQ(is_owed(), next);
  }
}

TEST_F(TelemetryTest, ARestartedLeaderKnowsWhichKeyADeadEdgeHad) {
  const UtcTime first_key{1'700'000'000s};
  for (const UtcTime key : {first_key, first_key + 1h}) {
    edge_.status.key_issued = key;
    cluster_.run(10s);
  }
  edge_.cut_off = true;
  main_.restart();
  cluster_.run(5s);
  cluster_.revoked = edge_.status.name;
  cluster_.revoked_up_to = first_key;
  cluster_.run(5s);
  EXPECT_TRUE(is_owed());
  main_.restart();
  cluster_.run(15s);
  EXPECT_EQ(view(main_, edge_.status.name).standing, Standing::kAbsent);
  main_.restart();
  cluster_.revoked_up_to = first_key + 1h;
  cluster_.run(5s);
  EXPECT_FALSE(is_owed());
}

TEST_F(TelemetryTest, ARestartedLeaderDoesNotExpectAnEdgeThatHasLeft) {
  cluster_.grants = {{"", {"*"}, {}}};
  cluster_.run(3s);
  edge_.telemetry->stop(cluster_.now, Farewell::kLeft);
  edge_.cut_off = true;
  cluster_.run(3s);
  main_.restart();
  cluster_.run(20s);
  EXPECT_TRUE(main_.snapshot().sites.empty());
}

TEST_F(TelemetryTest, ASpareRelayIsSilentWhenItsLinkIsAndNoFaultOnceItIsBack) {
  auto& idle = cluster_.add("idle", Role::kRelay);
  idle.status.state = NodeState::kIdle;
  std::array links{Peer{.certificate = {.name = "idle", .role = Role::kRelay}},
                   Peer{.certificate = {.name = "never asked", .role = Role::kRelay}}};
  for (const Peer& link : links) main_.peers.push_back(&link);
  const auto greet_for = [&](int seconds) {
    for (; seconds > 0; --seconds) {
      for (Peer& link : links) link.last_heard = cluster_.now;
      cluster_.run(1s);
    }
  };
  greet_for(3);
  idle.cut_off = true;
  greet_for(20);
  EXPECT_EQ(view(main_, "idle").standing, Standing::kLeft);
  cluster_.run(11s);
  for (const Peer& link : links) EXPECT_EQ(view(main_, link.name()).standing, Standing::kSilent);
  greet_for(3);
  for (const Peer& link : links) EXPECT_EQ(view(main_, link.name()).standing, Standing::kLeft);
}

TEST_F(TelemetryTest, ARelayTellsOfTheExpiringKeyOfAnEdgeThatTakesNoFeed) {
  cluster_.run(kTick);
  const auto peer = [&](const char* name, const char* admitted_by, Duration left) {
    const Credentials key = Authority{"cup", digest_of(bytes_of(admitted_by))}.admit(
        name, Role::kEdge, digest_of(bytes_of(name)), {}, *main_.status.date + left);
    cluster_.authority = key.authority;
    return Peer{node_id(name), key.certificate};
  };
  const std::array links{peer("made-up", "a liar", 72h), peer("waiting", "us", 72h),
                         peer("sound", "us", 720h)};
  auto& relay = cluster_.add("relay", Role::kRelay);
  for (const Peer& link : links) relay.peers.push_back(&link);
  cluster_.run(5s);
  EXPECT_EQ(main_.snapshot().other_expiring_keys,
            (std::map<std::string, UtcTime>{{"waiting", links[1].certificate.expires}}));
  relay.peers.clear();
  cluster_.run(2min);
  EXPECT_TRUE(main_.snapshot().other_expiring_keys.empty());
}

TEST_F(TelemetryTest, EachDaysRecordSaysWhoIsOwedTheFeed) {
  cluster_.plan =
      std::make_shared<Rights>(Rights{.hosts = {{"edge", Role::kEdge, "eu", "edge", {""}}}});
  cluster_.run(kTick);
  const UtcTime midnight = std::chrono::ceil<std::chrono::days>(*main_.status.date);
  cluster_.wrong_by = midnight - *main_.status.date - 5s;
  cluster_.run(10s);
  std::vector<Entry> claims;
  for (const NodeEntry& named : main_.record) {
    if (named.entry.says_who_is_owed() && named.entry.from >= midnight)
      claims.push_back(named.entry);
  }
  ASSERT_EQ(claims.size(), 2U);
  EXPECT_TRUE(claims[0].is_repeated && claims[0].is_planned);
  EXPECT_EQ(claims[1].kind, kRollCallEntry);
  EXPECT_EQ(claims[1].from, claims[0].from);
}

TEST_F(TelemetryTest, TwoHostsWithOneKeyAreNamedAndARestartIsNot) {
  cluster_.run(3s);
  edge_.restart();
  cluster_.run(10s);
  EXPECT_FALSE(view(main_, "edge").key_shared);
  cluster_.add("copy").status.name = "edge";
  cluster_.run(10s);
  EXPECT_TRUE(view(main_, "edge").key_shared);
  EXPECT_EQ(incidents(main_).size(), 2U);
}

TEST_F(TelemetryTest, ASiteMissesOnlyTheFramesThatBothHostsMissed) {
  auto& twin = cluster_.add("twin");
  edge_.status.site = twin.status.site = "oslo";
  Random random(5);
  std::uint64_t both_missed = 0;
  constexpr FrameNumber kFrames = 3000;
  for (FrameNumber number = 0; number < kFrames; ++number) {
    const Duration capture = number * 20ms + from_ms(random.between(0, 8));
    int misses = 0;
    for (Cluster::Member* host : {&edge_, &twin}) {
      if (number > 10 && number < kFrames - 10 && random.chance(0.2)) {
        host->miss(number);
        ++misses;
      } else {
        host->telemetry->observe_frame({.number = number,
                                        .capture = FeedTime{1h - 1s + capture},
                                        .capture_utc = UtcTime{1'800'000'000s + 1h - 1s + capture},
                                        .traits = {.span = 20ms}});
      }
    }
    both_missed += misses == 2 ? 1 : 0;
    if (number % 5 == 4) cluster_.run(kTick);
  }
  cluster_.run(15s);
  const SiteView site = main_.snapshot().sites.at(0);
  EXPECT_EQ(site.tally.frames_missed, both_missed);
  EXPECT_EQ(site.tally.frames_played, kFrames - both_missed);
}

TEST_F(TelemetryTest, TwinsThatChangeLeaderAtDifferentFramesCountEachOnceWhateverItsDate) {
  auto& twin = cluster_.add("twin");
  edge_.status.site = twin.status.site = "oslo";
  const std::vector<Duration> steps{0s, 15ms, -300ms, 5s, -5s, 500h, -500h};
  FrameNumber number = 0;
  for (Epoch epoch = 1; epoch <= steps.size(); ++epoch) {
    cluster_.wrong_by = steps[epoch - 1];
    for (int frame = 0; frame < 100; ++frame, ++number) {
      for (Cluster::Member* host : {&edge_, &twin}) {
        const Epoch played = host == &twin && frame < 20 && epoch > 1 ? epoch - 1 : epoch;
        const Duration capture = cluster_.now.time_since_epoch() - 1s;
        if (host == &edge_ && frame == 10) {
          host->miss(number);
          continue;
        }
        host->telemetry->observe_frame(
            {.epoch = played,
             .number = number,
             .capture = FeedTime{capture},
             .capture_utc = UtcTime{1'800'000'000s + capture + steps[played - 1]},
             .traits = {.span = kTick}});
      }
      cluster_.run(kTick);
    }
  }
  cluster_.run(15s);
  const SiteView site = main_.snapshot().sites.at(0);
  EXPECT_EQ(site.tally.frames_played, number);
  EXPECT_EQ(site.tally.frames_missed, 0U);
}

TEST_F(TelemetryTest, OneNodesFloodIsBoundedAndCannotSpeakForTheFeed) {
  cluster_.run(1s);
  cluster_.add("liar");
  const UtcTime date = *main_.status.date;
  for (std::uint32_t count = 0; count < 4000; ++count) {
    const NodeReport report{
        .boot = count / 10,
        .sequence = count,
        .summary = {.name = "liar", .given_site = fmt::format("site-{}", count)},
        .first_entry = count * 5,
        .entries = {{"noise", date, date},
                    {"noise", date, date},
                    {"noise", date, date},
                    {"noise", date + count % 1000 * 24h * 8, date + count % 1000 * 24h * 8},
                    {std::string(kOffAirEntry), date, date + 1h}}};
    main_.telemetry->handle_from_node(cluster_.now, {node_id("liar"), Role::kEdge},
                                      encode_message(TelemetryMessage::kReport, report));
  }
  cluster_.run(kTick);
  EXPECT_EQ(main_.snapshot().sites.size(), 2U);
  EXPECT_LE(incidents(main_).size(), 2000U);
  EXPECT_LT(main_.record.size(), 8192U);
  std::set<UtcTime> far_days;
  for (const NodeEntry& named : main_.record) {
    ASSERT_NE(named.entry.kind, kOffAirEntry);
    if (named.node == "liar" && named.entry.to != date) far_days.insert(named.entry.to);
  }
  EXPECT_LE(far_days.size(), 16U);
}

TEST_F(TelemetryTest, EveryOneOfThreeSourcesGetsTheWholeRecord) {
  const std::array standbys{&cluster_.add("second", Role::kSource),
                            &cluster_.add("third", Role::kSource)};
  cluster_.hop_loss = 0.1;
  const auto missed = miss_one_a_second(0, 200);
  cluster_.run(20s);
  for (const auto* standby : standbys) EXPECT_EQ(standby->gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, AStandbyKeepsUpWithThousandsOfEdgesAndIsNeverCalledSilent) {
  auto& backup = cluster_.add("backup", Role::kSource);
  std::vector<Cluster::Member*> edges{&edge_};
  while (edges.size() < 2375) edges.push_back(&cluster_.add(fmt::format("e{}", edges.size())));
  cluster_.hop_loss = 0.025;
  broadcast(28s, edges);
  EXPECT_TRUE(incidents(main_).empty());
  EXPECT_TRUE(incidents(backup).empty());
  for (Cluster::Member* source : {&main_, &backup}) {
    const ClusterSnapshot cluster = source->snapshot();
    EXPECT_EQ(std::ranges::count_if(cluster.sites,
                                    [](const SiteView& site) {
                                      return site.tally.frames_played == 200 &&
                                             site.tally.unrecorded == 0s;
                                    }),
              2375);
  }
}

TEST_F(TelemetryTest, ASourceThatWasAwayCatchesUpWhetherItFollowsOrLeads) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.hop_loss = 0.1;
  auto missed = miss_one_a_second(0, 100);
  for (const char* leader : {"backup", "main"}) {
    cluster_.leader.name = "backup";
    main_.cut_off = true;
    missed.merge(miss_one_a_second(missed.size(), 60));
    main_.restart();
    main_.record.clear();
    main_.cut_off = false;
    cluster_.leader.name = leader;
    cluster_.run(20s);
    EXPECT_EQ(main_.gaps_of("edge"), missed) << leader;
    EXPECT_EQ(backup.gaps_of("edge"), missed) << leader;
  }
}

TEST_F(TelemetryTest, SourcesCatchUpOnWhatAnotherCollectedBeforeItsRestart) {
  auto& backup = cluster_.add("backup", Role::kSource);
  auto& third = cluster_.add("third", Role::kSource);
  cluster_.hop_loss = 0.1;
  std::multiset<FrameNumber> missed;
  for (Cluster::Member* leader : {&main_, &backup}) {
    for (Cluster::Member* source : {&main_, &backup, &third}) source->cut_off = source != leader;
    cluster_.leader.name = leader->status.name;
    missed.merge(miss_one_a_second(missed.size(), 100));
    cluster_.run(40s);
    leader->restart();
  }
  edge_.restart();
  for (Cluster::Member* source : {&main_, &backup, &third}) source->cut_off = false;
  cluster_.run(30s);
  for (const Cluster::Member* source : {&main_, &backup, &third}) {
    const auto told = source->gaps_of("edge");
    EXPECT_EQ(std::set(told.begin(), told.end()), std::set(missed.begin(), missed.end()))
        << source->status.name;
  }
  const size_t lines = main_.gaps_of("edge").size();
  backup.restart();
  cluster_.run(30s);
  EXPECT_EQ(main_.gaps_of("edge").size(), lines) << "what it has is not written again";
}

TEST_F(TelemetryTest, ASourceThatRestartsWithItsDiskCopiesOnlyWhatItLacks) {
  auto& backup = cluster_.add("backup", Role::kSource);
  auto missed = miss_one_a_second(0, 60);
  for (int start = 0; start < 3; ++start) {
    cluster_.run(20s);
    backup.cut_off = true;
    missed.merge(miss_one_a_second(missed.size(), 20));
    backup.restart();
    backup.cut_off = false;
  }
  cluster_.run(20s);
  EXPECT_EQ(backup.gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, WhatALeaderCouldNotStoreIsToldAgainAfterItsRestart) {
  auto missed = miss_one_a_second(0, 5);
  const size_t stored = main_.record.size();
  main_.on_disk = stored;
  missed.merge(miss_one_a_second(5, 60));
  main_.on_disk.reset();
  main_.record.resize(stored);
  main_.restart();
  cluster_.run(20s);
  const auto told = main_.gaps_of("edge");
  EXPECT_EQ(std::set(told.begin(), told.end()), std::set(missed.begin(), missed.end()));
}

TEST_F(TelemetryTest, ALeaderWhoseDiskIsFarBehindLeavesEntriesWithTheirNodes) {
  main_.on_disk = 0;
  main_.is_far_behind = true;
  const auto missed = miss_one_a_second(0, 30);
  EXPECT_TRUE(main_.gaps_of("edge").empty());
  main_.on_disk.reset();
  cluster_.run(10s);
  EXPECT_EQ(main_.gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, WhatOnlyADeadLeaderHadIsToldAgain) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(3s);
  backup.cut_off = true;
  const auto missed = miss_one_a_second(0, 5);
  main_.cut_off = true;
  backup.cut_off = false;
  cluster_.leader.name = "backup";
  cluster_.run(5s);
  EXPECT_EQ(backup.gaps_of("edge"), missed);
}

TEST_F(TelemetryTest, ASiteThatNeverCameIsAbsentAndOwedItsFramesUntilThePlanDropsIt) {
  Rights plan{.hosts = {{"edge", Role::kEdge, "eu", "edge", {""}},
                        {"lima-1", Role::kEdge, "sa", "lima", {""}},
                        {"other", Role::kEdge, "sa", "other", {"another feed"}}}};
  cluster_.plan = std::make_shared<Rights>(plan);
  broadcast(30s, {&edge_});
  EXPECT_EQ(view(main_, "lima-1").standing, Standing::kAbsent);
  const std::vector<SiteView> sites = main_.snapshot().sites;
  ASSERT_EQ(sites.size(), 2U);
  EXPECT_EQ(sites[0].tally.frames_unrecorded, 0U);
  EXPECT_EQ(sites[1].name, "lima");
  EXPECT_NEAR(sites[1].tally.frames_unrecorded, 200, 3) << "all but its time to join";

  const Rights with_lima = plan;
  plan.hosts.erase(plan.hosts.begin() + 1);
  cluster_.plan = std::make_shared<Rights>(plan);
  broadcast(10s, {&edge_});
  EXPECT_THROW(view(main_, "lima-1"), std::out_of_range);
  EXPECT_EQ(main_.snapshot().sites.size(), 1U);
  cluster_.plan = std::make_shared<Rights>(with_lima);
  cluster_.run(kTick);
  EXPECT_LE(main_.snapshot().sites.at(1).tally.frames_unrecorded, 203U);
}

TEST(ClusterView, ATakerLeavesItOnceItsOutputIsGoneAndNoPlanHasIt) {
  const auto is_shown = [](const Rights& before, const Rights& after, bool has_left) {
    ClusterView view;
    for (const Rights* plan : {&before, &after}) {
      view.begin_turn({.date = UtcTime{1'800'000'000s},
                       .feed = "cup",
                       .self = node_id("main"),
                       .role = Role::kSource,
                       .leader = node_id("main"),
                       .roll = {.rights = std::make_shared<RightsIndex>(*plan),
                                .plan = std::make_shared<Rights>(*plan)}});
      view.take_report({.summary = {.name = "main", .role = Role::kSource}});
      if (has_left) view.take_report({.summary = {.name = "tv2@hub", .farewell = Farewell::kLeft}});
      view.end_turn();
    }
    return std::ranges::any_of(view.snapshot().nodes,
                               [](const NodeView& one) { return one.summary->name == "tv2@hub"; });
  };
  const Rights without{.hosts = {{"hub", Role::kEdge, "", "hub", {"cup"}}}};
  Rights with = without;
  with.hosts.push_back({"tv2@hub", Role::kEdge, "", "tv2", {"cup"}});
  for (const bool has_left : {false, true}) {
    EXPECT_TRUE(is_shown(with, with, has_left));
    EXPECT_FALSE(is_shown(with, without, has_left));
  }
  EXPECT_FALSE(is_shown(Rights::open_to_all(), Rights::open_to_all(), true));
}

TEST_F(TelemetryTest, AnEdgeThatHasLeftIsAbsentOnceThePlanGivesItTheFeedAgain) {
  cluster_.run(3s);
  edge_.telemetry->stop(cluster_.now, Farewell::kLeft);
  edge_.cut_off = true;
  cluster_.run(20s);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kLeft);
  cluster_.plan =
      std::make_shared<Rights>(Rights{.hosts = {{"edge", Role::kEdge, "eu", "edge", {""}}}});
  cluster_.run(1s);
  EXPECT_EQ(view(main_, "edge").standing, Standing::kAbsent);
}

TEST_F(TelemetryTest, APlannedRelayWithNoLinkIsAbsentUntilItGreetsOrThePlanDropsIt) {
  Rights plan{.hosts = {{"late", Role::kRelay}, {"dropped", Role::kRelay}}};
  cluster_.plan = std::make_shared<Rights>(plan);
  cluster_.run(6s);
  EXPECT_EQ(main_.snapshot().nodes.size(), 2U) << "it has time to appear";
  cluster_.run(6s);
  for (const char* name : {"late", "dropped"})
    EXPECT_EQ(view(main_, name).standing, Standing::kAbsent);
  const Peer link{.certificate = {.name = "late", .role = Role::kRelay},
                  .last_heard = cluster_.now};
  main_.peers = {&link};
  plan.hosts.pop_back();
  cluster_.plan = std::make_shared<Rights>(plan);
  cluster_.run(3s);
  for (const char* name : {"late", "dropped"})
    EXPECT_EQ(view(main_, name).standing, Standing::kLeft);
}

TEST_F(TelemetryTest, TwinsStayOneSiteWhenThePlanRenamesIt) {
  edge_.status.site = cluster_.add("twin").status.site = "north";
  cluster_.run(3s);
  cluster_.plan =
      std::make_shared<Rights>(Rights{.hosts = {{"edge", Role::kEdge, "eu", "nord", {""}},
                                                {"twin", Role::kEdge, "eu", "nord", {""}}}});
  cluster_.membership =
      std::make_shared<Membership>(Rights{.sites = {{"nord", {"edge", "twin"}}}}.membership());
  cluster_.run(3s);
  ASSERT_EQ(main_.snapshot().sites.size(), 1U);
  EXPECT_EQ(main_.snapshot().sites[0].name, "nord");
}

TEST_F(TelemetryTest, AHostThatIsCutOffIsOwedTheFeedAtTheSiteThatThePlanMovesItTo) {
  edge_.status.site = "oslo";
  cluster_.run(3s);
  edge_.cut_off = true;
  cluster_.run(10s);
  cluster_.plan =
      std::make_shared<Rights>(Rights{.hosts = {{"edge", Role::kEdge, "eu", "rome", {""}}}});
  cluster_.membership =
      std::make_shared<Membership>(Rights{.sites = {{"rome", {"edge"}}}}.membership());
  cluster_.run(kTick);
  EXPECT_TRUE(is_owed("rome"));
  EXPECT_FALSE(is_owed("oslo"));
  EXPECT_EQ(view(main_, "edge").standing, Standing::kSilent);
}

TEST_F(TelemetryTest, AFeedIsDroppedOnlyByItsLastSource) {
  const auto drops = [this] {
    cluster_.run(10s);
    main_.telemetry->stop(cluster_.now, Farewell::kLeft);
    main_.restart();
    return std::ranges::count(main_.record, kDroppedEntry,
                              [](const NodeEntry& named) { return named.entry.kind; });
  };
  auto& backup = cluster_.add("backup", Role::kSource);
  EXPECT_EQ(drops(), 0);
  backup.cut_off = true;
  EXPECT_EQ(drops(), 1);
}

TEST_F(TelemetryTest, AStandbySaysThatAFeedIsDroppedOnlyIfThePlanGivesItNoSource) {
  auto& backup = cluster_.add("backup", Role::kSource);
  const auto drops_by = [&](const std::vector<Rights::Host>& hosts) {
    cluster_.plan = std::make_shared<Rights>(Rights{
        .hosts = {{"main", Role::kSource, "", "", {""}}, {"backup", Role::kSource, "", "", {""}}}});
    cluster_.run(10s);
    cluster_.plan = std::make_shared<Rights>(Rights{.hosts = hosts});
    backup.telemetry->stop(cluster_.now, Farewell::kLeft);
    backup.restart();
    return std::ranges::count(backup.record, kDroppedEntry,
                              [](const NodeEntry& named) { return named.entry.kind; });
  };
  const Rights::Host moved{"backup", Role::kSource, "", "", {"another feed"}};
  EXPECT_EQ(drops_by({}), 0);
  EXPECT_EQ(drops_by({moved, {"main", Role::kSource, "", "", {""}}}), 0);
  EXPECT_EQ(drops_by({moved, {"new", Role::kSource, "", "", {""}}}), 0);
  EXPECT_EQ(drops_by({moved}), 1);
}

TEST(Collector, TakesLateEntriesOfAClosedFeedOnceAndLeavesThemWithTheEdge) {
  const Credentials source = test::test_credentials("main", Role::kSource);
  const Credentials edge = test::test_credentials("oslo", Role::kEdge);
  const Entry played{.kind = std::string(kPlayedEntry),
                     .from = test::kTestDate - 1s,
                     .to = test::kTestDate,
                     .frames = 30};
  Collector collector(1);
  const auto hand_in = [&](std::uint64_t first, std::vector<Entry> entries) {
    const LateEntries late{"cup", "oslo", "", 7, 0, first, std::move(entries)};
    return collector.collect(
        {.viewpoint = {.date = test::kTestDate,
                       .feed = "cup",
                       .self = node_id("main"),
                       .role = Role::kSource,
                       .roll = {.plan = std::make_shared<Rights>(Rights{.hosts = {{"oslo"}}})}},
         .parcels = {{.feed = "cup", .bytes = sign_parcel(edge, late)}},
         .credentials = source,
         .is_closed = true});
  };
  const auto receipt_in = [&](const Harvest& harvest) {
    return open_parcel<Receipt>(std::get<Parcel>(harvest.errands.at(0)).bytes, Role::kSource,
                                source.authority)
        .value()
        .second;
  };
  const Harvest first = hand_in(0, {played});
  ASSERT_EQ(first.entries.size(), 1U);
  EXPECT_EQ(first.entries[0].node, "oslo");
  EXPECT_EQ(first.entries[0].feed, "cup");
  const Harvest again = hand_in(0, {played});
  EXPECT_TRUE(again.entries.empty());
  EXPECT_EQ(receipt_in(again).next_entry, 1U);
  EXPECT_EQ(receipt_in(again).first_unstored, 0U);
  EXPECT_TRUE(hand_in(1, {}).errands.empty());
  EXPECT_EQ(receipt_in(hand_in(2, {})).next_entry, 1U) << "another source had the second";
}

TEST_F(TelemetryTest, AStandbyThatMissedAGoodbyeIsToldAgainButNotOnceTheEdgeIsBack) {
  auto& backup = cluster_.add("backup", Role::kSource);
  cluster_.run(5s);
  backup.cut_off = true;
  edge_.telemetry->stop(cluster_.now);
  edge_.cut_off = true;
  cluster_.run(2s);
  backup.cut_off = false;
  cluster_.run(3s);
  EXPECT_EQ(view(backup, "edge").standing, Standing::kStopped);
  edge_.restart();
  edge_.cut_off = false;
  cluster_.run(1s);
  EXPECT_TRUE(view(backup, "edge").answers());
}

TEST_F(TelemetryTest, ARightThatBeginsWhileTheSourceIsFrozenIsOwedFromThen) {
  cluster_.run(kTick);
  const UtcTime begins = *main_.status.date + 10s;
  cluster_.grants = {{"", {"*"}, {begins}}};
  cluster_.run(3s);
  cluster_.now += 20s;
  cluster_.run(kTick);
  EXPECT_EQ(owed().hull().from, begins);
}

TEST_F(TelemetryTest, RightsThatCameAndWentWhileTheSourceWasFrozenAreOnRecord) {
  cluster_.run(kTick);
  const UtcTime start = *main_.status.date;
  cluster_.grants = {{"", {"*"}, {start + 10s, start + 20s}},
                     {"", {"*"}, {start + 15s, start + 25s}},
                     {"", {"other"}, {start + 28s, start + 30s}},
                     {"", {"*"}, {start + 40s, start + 50s}}};
  cluster_.run(3s);
  cluster_.now += 60s;
  cluster_.run(kTick);
  EXPECT_EQ(owed(), Spans({{start + 10s, start + 25s - kLeavesEarly},
                           {start + 40s, start + 50s - kLeavesEarly}},
                          0s));
}

TEST_F(TelemetryTest, ARightThatIsGrantedWhileTheSourceIsFrozenIsOwedByItsDates) {
  cluster_.grants = {{"", {"other"}, {}}};
  cluster_.run(3s);
  const Span right{*main_.status.date + 10s, *main_.status.date + 20s};
  cluster_.grants.push_back({"", {"edge"}, {right.from, right.to + kLeavesEarly}});
  cluster_.now += 60s;
  cluster_.run(kTick);
  EXPECT_EQ(owed(), Spans(right));
}

TEST_F(TelemetryTest, AKilledEdgeIsBlamedForItsTimeDownAndAtMostOneReportMore) {
  broadcast(18s, {&edge_});
  edge_.cut_off = true;
  broadcast(9s, {});
  EXPECT_NEAR(main_.snapshot().sites.at(0).tally.frames_unrecorded, 101, 11);
  edge_.restart();
  edge_.cut_off = false;
  broadcast(30s, {&edge_});
  const FrameTally tally = main_.snapshot().sites.at(0).tally;
  EXPECT_NEAR(tally.frames_unrecorded, 101, 11);
  EXPECT_EQ(tally.frames_played + tally.frames_unrecorded, 500U);
  EXPECT_EQ(tally.losses.outages(), 1U);
}

TEST_F(TelemetryTest, AStalledTwinHoldsUpNoCountOfItsSitesLoss) {
  auto& twin = cluster_.add("twin");
  edge_.status.site = twin.status.site = "oslo";
  broadcast(5s, {&edge_, &twin});
  twin.status.state = NodeState::kStalled;
  twin.telemetry->observe({Severity::kError, "stall", "", {{"cause", std::string("cut off")}}});
  Random random(3);
  std::uint64_t missed = 0;
  broadcast(10min, {&edge_}, [&](Cluster::Member&) {
    const bool plays = !random.chance(0.3);
    missed += plays ? 0 : 1;
    return plays;
  });
  EXPECT_NEAR(main_.snapshot().sites.at(0).tally.frames_missed, missed, 30);
  broadcast(20s, {&edge_});
  const FrameTally tally = main_.snapshot().sites.at(0).tally;
  EXPECT_EQ(tally.frames_missed, missed);
  EXPECT_EQ(tally.unrecorded, 0s);
}

TEST(Shorten, CutsBetweenCharacters) { EXPECT_EQ(shorten("São Paulo", 5), "S..."); }

}  // namespace
}  // namespace lockstep
