// What the link layer turns away.

#include <gmock/gmock.h>

#include <set>

#include "core/link/link_table.h"
#include "core/link/test_network.h"

namespace lockstep::test {
namespace {

using ::testing::HasSubstr;

constexpr Duration kYear = 24h * 365;

std::uint64_t dropped(const LinkHost& host) {
  const LinkCounters& counters = host.links.counters();
  return counters.dropped_forged + counters.dropped_malformed + counters.dropped_replayed +
         counters.dropped_stale + counters.handshakes_refused;
}

class GuardTest : public ::testing::Test {
 protected:
  /// The first datagram that `act` makes any host send, which goes nowhere.
  Datagram capture(const std::function<void()>& act) {
    std::optional<Datagram> first;
    network.tamper = [&](Datagram& datagram) {
      if (!first) first = datagram;
      return false;
    };
    act();
    network.run_for(0s);
    network.tamper = nullptr;
    return first.value();
  }

  bool connects(LinkHost& host) {
    host.dialling = {relay.address};
    network.run_for(2s);
    return relay.links.find(host.id()) != nullptr;
  }

  void expect_refused(LinkHost& host, const std::string& reason) {
    EXPECT_FALSE(connects(host));
    network.run_for(8s);
    for (const LinkHost* side : {&relay, &host}) {
      EXPECT_THAT(side->events,
                  ::testing::Contains(::testing::Field(&Event::message, HasSubstr(reason))));
      EXPECT_LE(side->events.size(), 5);
    }
    EXPECT_EQ(relay.links.find(host.id()), nullptr);
  }

  TestNetwork network;
  LinkHost relay{network, "relay"};
  LinkHost edge{network, "edge", Role::kEdge};
};

TEST_F(GuardTest, EveryFlippedBitAndTruncationIsDroppedAndCounted) {
  ASSERT_TRUE(connects(edge));
  const Datagram genuine =
      capture([&] { edge.links.send(network.now, relay.id(), Bytes(40, 0x10)); });
  const std::uint64_t before = dropped(relay);
  for (size_t bit = 0; bit < genuine.bytes.size() * 8; ++bit) {
    Datagram flipped = genuine;
    flipped.bytes[bit / 8] ^= 1U << (bit % 8);
    network.inject(flipped);
  }
  for (size_t size = 0; size < genuine.bytes.size(); ++size) {
    Datagram cut = genuine;
    cut.bytes.resize(size);
    network.inject(cut);
  }
  network.run_for(15ms);
  EXPECT_TRUE(relay.messages.empty());
  EXPECT_EQ(dropped(relay) - before, genuine.bytes.size() * 9);

  network.inject(genuine);
  network.inject(genuine);
  network.run_for(15ms);
  EXPECT_EQ(relay.messages.size(), 1);
  EXPECT_EQ(relay.links.counters().dropped_replayed, 1);
}

TEST_F(GuardTest, ReplayingAWholeConversationAchievesNothing) {
  std::vector<Datagram> recording;
  network.tamper = [&](Datagram& datagram) {
    return !recording.emplace_back(datagram).bytes.empty();
  };
  ASSERT_TRUE(connects(edge));
  edge.links.send(network.now, relay.id(), Bytes(40, 0x10));
  network.run_for(10s);
  network.tamper = nullptr;
  for (Datagram& datagram : recording) {
    network.inject(datagram);
    datagram.from = network.new_address();
    network.inject(datagram);
  }
  network.run_for(1s);
  EXPECT_EQ(relay.messages.size(), 1);
  EXPECT_EQ(relay.ups + edge.ups, 2);
  EXPECT_EQ(relay.links.find(edge.id())->address, edge.address);
}

TEST_F(GuardTest, ACopyThatWinsTheRaceDoesNotDivertTheLink) {
  ASSERT_TRUE(connects(edge));
  const Address racer = network.new_address();
  network.tamper = [&](Datagram& datagram) {
    if (datagram.from == edge.address) network.inject({racer, datagram.to, datagram.bytes, 1ms});
    return true;
  };
  for (int i = 0; i < 100; ++i) {
    edge.links.send(network.now, relay.id(), Bytes(40, 0x10));
    network.run_for(10ms);
  }
  EXPECT_EQ(relay.links.find(edge.id())->address, edge.address);
}

TEST_F(GuardTest, NoAnswerIsLargerThanItsRequestEvenWithTheLongestNames) {
  const std::string longest(kMaxNameBytes, 'n');
  const Credentials credentials =
      Authority{longest, seed_of("a")}.admit(longest, Role::kRelay, seed_of("b"), {}, {});
  Endpoint endpoint(credentials, longest, seed_of("c"), relay, relay, Presence::kMember);
  endpoint.admission.set_host_date({}, {});
  EXPECT_LE(sizeof(wire::Header) + NoiseHandshake::kResponseOverhead +
                endpoint.hello(network.now, 1, 0).size(),
            wire::kInitiationBytes);

  const Datagram initiation = capture([&] { edge.links.dial(network.now, relay.address, {}); });
  const Address victim = network.new_address();
  for (size_t size = 0; size <= initiation.bytes.size(); ++size) {
    size_t answered = 0;
    network.tamper = [&](Datagram& datagram) {
      answered += datagram.to == victim ? datagram.bytes.size() : 0;
      return false;
    };
    for (const auto& sample : {initiation.bytes, Bytes(size, 0xca)}) {
      network.inject({victim, relay.address, {sample.begin(), sample.begin() + size}});
      network.run_for(size == initiation.bytes.size() ? 10s : 1ms);
      EXPECT_LE(std::exchange(answered, 0), size);
    }
  }
}

TEST_F(GuardTest, AFloodOfInitiationsIsBoundedAndANodeStillGetsIn) {
  LinkHost insider(network, "insider", Role::kEdge);
  Datagram flood = capture([&] { insider.links.dial(network.now, relay.address, {}); });
  size_t responses = 0;
  network.tamper = [&](Datagram& datagram) {
    responses += wire::PacketType{datagram.bytes[0]} == wire::PacketType::kResponse ? 1 : 0;
    return true;
  };
  for (int step = 0; step < 1000; ++step) {
    for (int i = 0; i < 20; ++i) {
      flood.from = network.new_address();
      network.inject(flood);
    }
    if (step == 500) edge.dialling = {relay.address};
    network.run_for(1ms);
  }
  EXPECT_LT(responses, 1300);
  EXPECT_NE(relay.links.find(edge.id()), nullptr);
}

TEST_F(GuardTest, JunkCostsTheLogALineInTenSeconds) {
  for (int step = 0; step < 30'000; ++step) {
    Bytes junk(network.random.below(64));
    for (std::uint8_t& byte : junk) byte = network.random.next();
    network.inject({network.new_address(), relay.address, junk});
    network.run_for(1ms);
  }
  EXPECT_EQ(dropped(relay), 30'000);
  EXPECT_EQ(relay.events.size(), 3);
}

TEST_F(GuardTest, AnotherFeedIsNamedAtBothEnds) {
  LinkHost host(network, Authority{"league", seed_of("x")}.admit("e", Role::kEdge, {}, {}, {}));
  expect_refused(host, "different feeds");
}

TEST_F(GuardTest, AnotherAdmittingKeyIsNamedAtBothEnds) {
  LinkHost host(network, Authority{"cup", seed_of("x")}.admit("e", Role::kEdge, {}, {}, {}));
  expect_refused(host, "same admitting key");
}

TEST_F(GuardTest, AnotherVersionIsNamedAtBothEnds) {
  network.tamper = [](Datagram& datagram) {
    if (datagram.bytes.size() == wire::kInitiationBytes) ++datagram.bytes[12];
    return true;
  };
  expect_refused(edge, "different versions");
}

TEST_F(GuardTest, AnEdgeCannotPromoteItself) {
  Credentials forged = test_credentials("climber", Role::kEdge);
  forged.certificate.role = Role::kRelay;
  LinkHost host(network, forged);
  expect_refused(host, "same admitting key");
  edge.dialling = {host.address};
  network.run_for(2s);
  EXPECT_EQ(edge.ups, 0);
}

TEST_F(GuardTest, ACopiedCertificateIsUselessWithoutItsSecret) {
  Credentials copied = test_credentials("victim", Role::kSource);
  copied.secret = seed_of("guess");
  LinkHost host(network, copied);
  EXPECT_FALSE(connects(host));
}

TEST_F(GuardTest, RevocationEndsTheLinkAndALaterKeyIsWelcome) {
  ASSERT_TRUE(connects(edge));
  relay.links.revoke(network.now, edge.id(), kTestDate);
  network.run_for(0s);
  EXPECT_EQ(relay.downs, 1);
  expect_refused(edge, "revoked");
  edge.links.replace_credentials(network.now,
                                 test_credentials("edge", Role::kEdge, kTestDate + 1s));
  EXPECT_TRUE(connects(edge));
}

TEST_F(GuardTest, AFullTableRefusesStrangersButNotItsOwnMembers) {
  Endpoint endpoint(relay.links.credentials(), "region", seed_of("full"), relay, relay,
                    Presence::kMember);
  LinkTable table(endpoint, relay);
  wire::Hello hello{.certificate = edge.links.credentials().certificate};
  for (int member = 0; !table.objection(network.now, hello, edge.address); ++member) {
    ASSERT_LE(member, 8192);
    table.install(
        network.now,
        {.lease{endpoint.indexes, endpoint.secrets}, .hello = hello, .started = network.now}, true,
        false);
    hello.certificate.name = std::to_string(member);
  }
  EXPECT_EQ(table.objection(network.now, hello, edge.address), wire::Reason::kFull);
  const wire::Hello restarted{.certificate = edge.links.credentials().certificate, .boot = 1};
  EXPECT_EQ(table.objection(network.now, restarted, edge.address), std::nullopt);
}

TEST_F(GuardTest, TwoMachinesWithOneKeyAreNamed) {
  LinkHost twin(network, edge.links.credentials());
  edge.dialling = twin.dialling = {relay.address};
  network.run_for(20s);
  EXPECT_GT(relay.count_events("duplicate_node"), 0);
}

TEST_F(GuardTest, OfTwoHostsWithOneKeyTheFirstKeepsItsLinkUntilItEnds) {
  std::optional<LinkHost> first(std::in_place, network, edge.links.credentials());
  const auto talk_for = [&](Duration span) {
    for (const LocalTime end = network.now + span; network.now < end; network.run_for(10ms)) {
      if (first) first->links.send(network.now, relay.id(), Bytes(10, 0x10));
      edge.links.send(network.now, relay.id(), Bytes(20, 0x10));
    }
  };
  ASSERT_TRUE(connects(*first));
  edge.dialling = {relay.address};
  talk_for(200ms);
  const int ups = relay.ups;
  relay.messages.clear();
  talk_for(1min);
  EXPECT_EQ(relay.ups, ups);
  EXPECT_EQ(relay.messages, std::vector(6000, Bytes(10, 0x10)));
  EXPECT_FALSE(first->links.is_name_taken(network.now));
  EXPECT_TRUE(edge.links.is_name_taken(network.now));

  first.reset();
  talk_for(20s);
  EXPECT_EQ(relay.links.find(edge.id())->address, edge.address);
  EXPECT_FALSE(edge.links.duplicate(network.now));
}

TEST_F(GuardTest, OnlyTheFewMarksOfAKeysNamePassForIt) {
  const PublicKey& authority = edge.links.credentials().authority;
  Certificate certificate = edge.links.credentials().certificate;
  for (const std::string mark : {"~2", "~3", "~4", "~1", "~", "~2~2", "2"}) {
    certificate.name = edge.links.credentials().certificate.name + mark;
    EXPECT_EQ(certificate.is_signed_by(authority), mark == "~2" || mark == "~3") << mark;
  }
}

TEST_F(GuardTest, QuickRestartsAreNotTakenForTwoHosts) {
  network.loss = 0.1;
  network.tamper = [&](Datagram& datagram) {
    datagram.delay += network.random.below(100) * 1ms;
    return true;
  };
  for (int restart = 0; restart < 200; ++restart) {
    LinkHost host(network, edge.links.credentials());
    host.dialling = {relay.address};
    network.run_for((50 + network.random.below(400)) * 1ms);
  }
  EXPECT_TRUE(connects(edge));
  EXPECT_EQ(relay.count_events("duplicate_node"), 0);
}

/// While it is frozen, what it is sent waits in its socket.
class FreezingHost : public LinkHost {
 public:
  using LinkHost::LinkHost;

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    waiting_.push_back({now, line, from, Bytes(datagram.begin(), datagram.end())});
  }
  LocalTime advance(LocalTime now) override {
    if (now < frozen_until) return frozen_until;
    for (auto& [arrived, line, from, bytes] : std::exchange(waiting_, {})) {
      links.handle_datagram(now, arrived, line, from, bytes);
    }
    return LinkHost::advance(now);
  }

  LocalTime frozen_until = kLongAgo;

 private:
  struct Waiting {
    LocalTime arrived;
    LineIndex line;
    Address from;
    Bytes bytes;
  };
  std::vector<Waiting> waiting_;
};

TEST_F(GuardTest, ARestartWhileAServerIsFrozenIsNotTakenForTwoHosts) {
  FreezingHost server(network, "server");
  std::optional<LinkHost> host(std::in_place, network, edge.links.credentials());
  host->dialling = {server.address};
  network.run_for(1s);
  server.frozen_until = network.now + 4s;
  ASSERT_NE(server.links.find(edge.id()), nullptr);
  host->links.send(network.now, server.id(), Bytes(10, 0x10));
  network.run_for(500ms);
  host.emplace(network, edge.links.credentials());
  // A run's age counts from when it first meets anyone.
  host->dialling = {relay.address, server.address};
  network.run_for(6s);
  EXPECT_EQ(server.count_events("duplicate_node"), 0);
  EXPECT_FALSE(host->links.is_name_taken(network.now));
  EXPECT_EQ(server.links.find(edge.id())->address, host->address);
}

TEST_F(GuardTest, AKeyWarnsAMonthAheadAndThenExpires) {
  for (LinkHost* host : {&relay, &edge}) {
    host->links.set_host_date(network.now, kTestDate + kYear - (24h * 30) - 5s);
  }
  ASSERT_TRUE(connects(edge));
  EXPECT_EQ(edge.count_events("key_expiring"), 0);
  network.run_for(1min);
  EXPECT_EQ(edge.count_events("key_expiring"), 1);

  LinkHost late(network, test_credentials("late", Role::kEdge, kTestDate - (24h * 30) + 70s));
  relay.links.set_date(network.now, kTestDate + kYear - (24h * 30) + 60s);
  EXPECT_TRUE(connects(late));
  network.run_for(12s);
  expect_refused(late, "expired");
}

TEST_F(GuardTest, ARefusedKeyGetsAllItsNoticesHoweverManyThoughSomeAreLost) {
  struct Host : LinkHost {
    using LinkHost::LinkHost;
    [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& /*refused*/) const override {
      std::vector<Bytes> all;
      for (const std::uint32_t page : notices) all.push_back(encode(page));
      return all;
    }
    void handle_notice(LocalTime /*now*/, ByteView notice) override {
      notices.insert(decode<std::uint32_t>(notice).value());
    }
    std::set<std::uint32_t> notices;
  };
  network.loss = 0.05;
  for (const std::uint32_t count : {1, 33, 64, 65, 300}) {
    Host server(network, "server");
    Host refused(network, "refused", Role::kEdge);
    for (std::uint32_t page = 0; page < count; ++page) server.notices.insert(page);
    server.links.revoke(network.now, refused.id(), kTestDate);
    refused.dialling = {server.address};
    EXPECT_TRUE(network.run_until([&] { return refused.notices == server.notices; }, 2min))
        << count;
  }
}

TEST_F(GuardTest, ASourceCannotKeepItsKeyAliveBySettingItsDateBack) {
  // The first ended before the relay's key was made. Only the hosts' dates show the second's end.
  for (const UtcTime issued : {kTestDate - (2 * kYear), kTestDate - (kYear / 2)}) {
    LinkHost source(network, test_credentials("source", Role::kSource, issued));
    for (LinkHost* host : {&relay, &edge}) {
      host->links.set_host_date(network.now, issued + (2 * kYear));
      host->links.set_date(network.now, issued);
    }
    source.links.set_host_date(network.now, issued);
    if (issued + kYear > kTestDate) edge.dialling = {relay.address};
    source.dialling = {relay.address};
    network.run_for(10s);
    EXPECT_EQ(relay.links.find(source.id()), nullptr);
    EXPECT_TRUE(relay.links.is_expired_source(source.links.credentials().certificate));
  }
}

TEST_F(GuardTest, AKeyThatWasMadeInAWrongYearEndsNoSourcesKey) {
  LinkHost source(network, "source", Role::kSource);
  LinkHost site(network, test_credentials("site", Role::kEdge, kTestDate + (2 * kYear)));
  for (LinkHost* host : {&source, &site}) host->links.set_host_date(network.now, kTestDate);
  site.dialling = {source.address};
  network.run_for(5s);
  EXPECT_NE(site.links.find(source.id()), nullptr);
}

TEST_F(GuardTest, AWrongDateCountsOnceWhenItsHostRestarts) {
  const UtcTime wrong = kTestDate + (2 * kYear);
  const Address address = network.new_address();
  edge.links.set_host_date(network.now, kTestDate);
  edge.links.set_date(network.now, wrong);
  for (int boot = 1; boot <= 2; ++boot) {
    LinkHost source(network, test_credentials("source", Role::kSource), address);
    source.links.set_host_date(network.now, wrong);
    source.dialling = {edge.address};
    network.run_for(3s);
    EXPECT_EQ(edge.ups, boot);
  }
}

TEST_F(GuardTest, AnExpiredOrRevokedKeyReplacesNoneButCanBeReplacedByAnyGoodOne) {
  const auto key = [](Duration issued, Duration expires) {
    return test_authority().admit("edge", Role::kEdge, seed_of("edge"), kTestDate + issued,
                                  kTestDate + expires);
  };
  const Credentials first = edge.links.credentials();
  edge.links.set_host_date(network.now, kTestDate + 1h);
  EXPECT_THROW(edge.links.replace_credentials(network.now, key(1s, 2s)), std::invalid_argument);
  edge.links.replace_credentials(network.now, key(1s, 1h + 5s));
  network.run_for(10s);
  edge.links.replace_credentials(network.now, first);
  edge.links.revoke(network.now, edge.id(), kTestDate + 2s);
  EXPECT_THROW(edge.links.replace_credentials(network.now, key(2s, kYear)), std::invalid_argument);
}

TEST_F(GuardTest, OneWrongDateEndsNoKey) {
  const UtcTime wrong = kTestDate + (kYear * 10);
  // A wrong host; a wrong source; and the source itself, which has both wrong.
  for (const auto& [host_date, source_date] :
       {std::pair{wrong, kTestDate}, std::pair{kTestDate, wrong}, std::pair{wrong, wrong}}) {
    LinkHost server(network, "server");
    LinkHost child(network, "child");
    server.links.set_host_date(network.now, host_date);
    server.links.set_date(network.now, source_date);
    child.links.set_host_date(network.now, kTestDate);
    child.links.set_date(network.now, source_date);
    child.dialling = {server.address};
    network.run_for(10s);
    EXPECT_EQ(server.ups + child.ups, 2);
    EXPECT_EQ(server.downs + child.downs, 0);
  }
}

TEST_F(GuardTest, KeysAreRenewedLongBeforeACounterCouldRepeat) {
  Endpoint endpoint(edge.links.credentials(), "", seed_of("c"), edge, edge, Presence::kMember);
  LinkAgreement agreement{.lease = IndexLease(endpoint.indexes, endpoint.secrets),
                          .our_issue = kTestDate};
  Link link(endpoint, relay.id(), agreement);
  Session& session = link.add_session(network.now, std::move(agreement), true, false);
  EXPECT_FALSE(link.needs_new_keys(network.now));
  session.counts[0].sent = wire::Counter::kLastNumber / 10;
  EXPECT_TRUE(link.needs_new_keys(network.now));
  session.counts[0].sent = wire::Counter::kLastNumber - 1;
  EXPECT_TRUE(link.send(network.now, Bytes{0x10}, {}));
  EXPECT_FALSE(link.send(network.now, Bytes{0x10}, {}));
}

TEST(ReplayWindow, AgreesWithASetOfEveryCounterSeen) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    ReplayWindow window;
    std::set<std::uint64_t> seen;
    std::uint64_t next = 0;
    for (int step = 0; step < 20'000; ++step) {
      const std::uint64_t reach = random.chance(0.01) ? 9000 : 100;
      const std::uint64_t counter = random.chance(0.3)
                                        ? next + random.below(reach)
                                        : next - std::min(next, random.below(reach * 45));
      const bool expected = !seen.contains(counter) && counter + ReplayWindow::kReach >= next;
      ASSERT_EQ(window.is_new(counter), expected) << seed << " " << step;
      if (!expected) continue;
      window.note_seen(counter);
      seen.insert(counter);
      next = std::max(next, counter + 1);
    }
  }
}

}  // namespace
}  // namespace lockstep::test
