#include "app/program/plan_follower.h"

#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "app/keys/files.h"
#include "app/keys/key_file.h"
#include "app/program/node_commands.h"
#include "core/link/test_network.h"
#include "lab/deploy/work_folder.h"
#include "os/net/os_clock.h"
#include "os/net/test_helpers.h"

#ifdef __SANITIZE_THREAD__
// A future's result and the thread that catches its exception share that exception by a count in
// libstdc++, which TSan cannot see. So freeing it seems to race with the catcher's last read.
extern "C" const char* __tsan_default_suppressions() {
  return "race:std::__future_base::_Result_base::_Deleter\n";
}
#endif

namespace lockstep::test {
namespace {

/// An edge on a network in virtual time.
class Edge final : public TestHost, Platform {
 public:
  explicit Edge(TestNetwork& test_network) : TestHost(test_network, test_network.new_address()) {}

  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    host.handle_datagram(now, now, line, from, datagram);
  }
  LocalTime advance(LocalTime now) override {
    host.advance(now);
    return host.next_wake();
  }

  Host host{{}, test_credentials("oslo", Role::kEdge), {}, *this, network.now};

 private:
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    return post(line, to, size);
  }
  void report(Event /*event*/) override {}
  FrameOutput& output_for(const std::string& /*feed*/) override {
    throw std::logic_error("it has no feed");
  }
};

class PlanFollowerTest : public testing::Test, protected EventSink {
 protected:
  PlanFollowerTest() {
    save_credentials(folder.path() / "node.key", key_until(utc_now() - 1h));
    std::ofstream(file) << "key = 'node.key'\njoin = '192.0.2.1:7000'\n";
  }

  static Credentials key_until(UtcTime expires) {
    return test_authority().admit("oslo", Role::kEdge, seed_of("oslo"), expires - 24h, expires);
  }

  /// A relay that an edge hears for its first two seconds.
  enum class Relay : std::uint8_t { kNone, kJoined, kNoLongerJoined };

  /// Whether a host that starts with `applied`, and then hears nothing, gives it up.
  bool goes_back(AppliedPlan applied, Relay heard = Relay::kNone) {
    TestNetwork network;
    network.now = local_now();
    Edge edge(network);
    const LinkHost relay(network, "relay");
    HelperThreads helpers;
    PlanFollower follower(applied, read_config(file), edge.host, helpers, *this);
    network.now = local_now();
    if (heard != Relay::kNone) edge.host.set_join({relay.address});
    network.run_for(2s);
    EXPECT_EQ(edge.host.links().peers().empty(), heard == Relay::kNone);
    if (heard == Relay::kNoLongerJoined) edge.host.set_join({network.new_address()});
    network.loss = 1;
    for (int second = 0; second < 30; ++second, network.run_for(1s)) follower.tick(network.now);
    return follower.has_lost_set();
  }

  [[nodiscard]] std::optional<SealedPart> sealed(const std::string& settings, UtcTime at) const {
    const Certificate key = read_config(file).credentials.certificate;
    return SealedPart::from_pages(seal_part(encode(HostPart{settings, key}), key, seed_of("part"),
                                            Signer(test_authority()), at));
  }

  void store(ByteView applied) const {
    const std::filesystem::path state_dir = read_config(file).state_dir;
    std::filesystem::create_directories(state_dir);
    write_wrapped(AppliedPlan::file_in(state_dir), FileKind::kApplied, "", applied,
                  IfExists::kReplace);
  }

  void check() const {
    CLI::App app;
    add_node_commands(app);
    app.parse("check " + file.string());
  }

  lab::WorkFolder folder;
  std::filesystem::path file = folder.path() / "node.toml";

 private:
  void report(Event /*event*/) override {}
};

TEST_F(PlanFollowerTest, ACutUndoesOnlyAPartThatMayHaveCausedIt) {
  EXPECT_FALSE(goes_back({.fallback = HostPart{}}));
  EXPECT_TRUE(goes_back({.fallback = HostPart{}, .may_cut_off = true}));
}

TEST_F(PlanFollowerTest, NorOneWithWhichTheHostHasReachedTheSet) {
  const AppliedPlan on_trial{.fallback = HostPart{}, .may_cut_off = true};
  EXPECT_FALSE(goes_back(on_trial, Relay::kJoined));
  EXPECT_TRUE(goes_back(on_trial, Relay::kNoLongerJoined));
}

TEST_F(PlanFollowerTest, AHostThatWentBackInVainCallsThePartsServersToo) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.take({.settings = "join = 'moved.example.net:7000'\n"});
  applied.may_cut_off = true;
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  {
    PlanFollower follower(applied, applied.config_over(own), edge.host, helpers, *this);
    follower.tick(local_now() + 11s);
    ASSERT_TRUE(follower.has_lost_set());
  }
  applied.go_back("it lost the set");
  applied = decode<AppliedPlan>(encode(applied)).value();
  const PlanFollower follower(applied, applied.config_over(own), edge.host, helpers, *this);
  EXPECT_EQ(follower.join(kLongAgo), own.join);
  EXPECT_THAT(follower.join(local_now() + 6s),
              testing::ElementsAre(own.join[0], HostPort{"moved.example.net", 7000}));
}

TEST_F(PlanFollowerTest, GoingBackAtARestartKeepsWhatReloadsHaveTakenUp) {
  const auto settings = [](int port, const std::string& token) {
    return "join = '192.0.2.1:7000'\nviewers = { listen = '127.0.0.1:" + std::to_string(port) +
           "', tokens = ['" + token + "'] }\n";
  };
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.part.settings = settings(8080, "the-token-that-leaked");
  const Config running = applied.config_over(own);
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  PlanFollower follower(applied, running, edge.host, helpers, *this);
  applied.take({.settings = settings(8081, "the-token-that-leaked")});
  const auto later = sealed(settings(8081, "the-token-that-is-new"), kTestDate);
  follower.note_reload(PlanFollower::read(file, applied, later), later, running);
  applied.go_back("the port is taken");
  EXPECT_EQ(applied.config_over(own).settings, meaning_of(settings(8080, "the-token-that-is-new")));
}

TEST_F(PlanFollowerTest, OnlyAPartThatTheOwnFileForbadeIsNewsAgainAfterAReload) {
  const Config own = read_config(file);
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  const auto is_news_again = [&](const std::string& setting) {
    AppliedPlan applied;
    applied.review(own);
    PlanFollower follower(applied, own, edge.host, helpers, *this);
    const auto part = sealed("join = '192.0.2.1:7000'\n" + setting, kTestDate);
    try {
      PlanFollower::read(file, applied, part);
      ADD_FAILURE() << setting << " is not refused";
    } catch (const BadPart& error) {
      follower.note_refusal(part.value(), error.what());
    }
    return PlanFollower::read(file, applied, std::nullopt).applied.version < part.value().version;
  };
  EXPECT_TRUE(is_news_again("outputs = ['/media/final.ts']"));
  EXPECT_FALSE(is_news_again("no_such_key = 1"));
}

TEST_F(PlanFollowerTest, APartThatComesBeforeTheFirstTickHasAWayBack) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  TestNetwork network;
  // However slowly this test runs, the relay was heard a moment ago.
  network.now = local_now() + 1h;
  Edge edge(network);
  const LinkHost relay(network, "relay");
  HelperThreads helpers;
  PlanFollower follower(applied, own, edge.host, helpers, *this);
  edge.host.set_join({relay.address});
  network.run_for(2s);
  const auto part = sealed("join = '192.0.2.1:7000'\nlisten = '127.0.0.2:7010'\n", kTestDate);
  follower.note_reload(PlanFollower::read(file, applied, part), part, own);
  EXPECT_TRUE(applied.fallback.has_value());
  EXPECT_TRUE(applied.may_cut_off);
}

TEST_F(PlanFollowerTest, APathThatIsNoLongerAllowedCostsOnlyItsOutput) {
  const std::string settings = "join = '192.0.2.2:7000'\noutputs = ['udp://127.0.0.1:6002'";
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.part.settings = settings + ", '/media/final.ts']\n";
  const Config config = applied.take_local_file(own);
  EXPECT_EQ(config.settings, meaning_of(*applied.part.settings));
  ASSERT_EQ(config.feeds.at(0).outputs.size(), 1);
  EXPECT_NE(config.feeds[0].outputs[0].transport, Transport::kFile);

  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  PlanFollower follower(applied, config, edge.host, helpers, *this);
  const auto names_it = testing::Contains(testing::HasSubstr("does not allow /media/final.ts"));
  EXPECT_THAT(follower.troubles(network.now), names_it);
  // A grant brings such a reload.
  EXPECT_EQ(PlanFollower::read(file, applied, std::nullopt).config.feeds.at(0).outputs.size(), 1);
  EXPECT_THROW(PlanFollower::read(file, applied, sealed(settings + ", '/b.ts']\n", kTestDate)),
               BadPart);

  std::ofstream(file, std::ios::app) << "allow_paths = ['/media']\n";
  const PlanFollower::Reading allowed = PlanFollower::read(file, applied, std::nullopt);
  follower.note_reload(allowed, std::nullopt, config);
  EXPECT_EQ(allowed.config.feeds.at(0).outputs.size(), 2);
  EXPECT_THAT(follower.troubles(network.now), testing::Not(names_it));
}

TEST_F(PlanFollowerTest, AStoredPlanWithTwoOutputsOnOnePortIsBlamedOnThatPort) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.part.settings =
      "join = '192.0.2.2:7000'\noutputs = ['srt://:9000?streamid=a', 'srt://:9000?latency=200']\n";
  const Config config = applied.take_local_file(own);
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  const PlanFollower follower(applied, config, edge.host, helpers, *this);
  using testing::HasSubstr;
  EXPECT_THAT(follower.troubles(network.now),
              testing::Contains(testing::AllOf(HasSubstr("leaves out both users of a port"),
                                               HasSubstr("cannot both have port 9000"),
                                               testing::Not(HasSubstr(HostPart::kLeavesOut)))));
  EXPECT_THAT(edge.host.control().desk().receipt().failure, HasSubstr("it leaves a file out"))
      << "`apply` of 0.4.0 looks for these words";
}

TEST_F(PlanFollowerTest, ASlateOrOnlyInputThatIsNoLongerAllowedStopsItsFeed) {
  save_credentials(folder.path() / "source.key",
                   test_authority().admit("main", Role::kSource, seed_of("main"), utc_now() - 1h,
                                          utc_now() + 1h));
  const std::string settings = "listen = '127.0.0.1:7000'\ninput = 'udp://127.0.0.1:5000'\n";
  std::ofstream(file) << "key = 'source.key'\n" << settings;
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  for (const char* feed : {"input = 'udp://127.0.0.1:5001'\nslate = '/media/clip.ts'\n",
                           "input = 'file:/media/clip.ts'\n"}) {
    applied.part.settings = std::string("listen = '127.0.0.1:7001'\n") + feed;
    const Config config = applied.take_local_file(own);
    EXPECT_THAT(config.feeds, testing::IsEmpty());
    EXPECT_THAT(applied.forbidden, testing::HasSubstr("does not allow /media/clip.ts"));
    EXPECT_THROW(std::ignore = applied.config_over(own), std::runtime_error);
  }
}

TEST_F(PlanFollowerTest, AfterARevocationOnlyTheOperatorsAddressesAreAWayBack) {
  const auto settings = [](int port, const std::string& token) {
    return "join = '192.0.2.1:7000'\nviewers = { listen = '127.0.0.1:" + std::to_string(port) +
           "', tokens = ['" + token + "'] }\n";
  };
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.owners_settings = settings(8081, "the-token-of-the-owner");
  applied.part.settings = settings(8080, "the-token-of-the-thief");
  applied.drop_part(own);
  EXPECT_EQ(applied.part.settings, applied.owners_settings);
  applied.go_back("the port is taken");
  EXPECT_EQ(applied.config_over(own).settings,
            meaning_of(settings(8080, "the-token-of-the-owner")));
}

TEST_F(PlanFollowerTest, AWaitingAddressOrEncoderDelayRulesOutAnUpgrade) {
  const auto obstacle = [&](const std::string& held, const std::string& changed) {
    std::ofstream(file) << "key = 'node.key'\n" << held;
    const Config running = read_config(file);
    AppliedPlan applied = AppliedPlan::load(running);
    TestNetwork network;
    Edge edge(network);
    HelperThreads helpers;
    PlanFollower follower(applied, running, edge.host, helpers, *this);
    std::ofstream(file, std::ios::app) << changed;
    follower.note_reload(PlanFollower::read(file, applied, std::nullopt), std::nullopt, running);
    return follower.obstacle_to_upgrade();
  };
  const std::string join = "join = '192.0.2.1:7000'\n";
  EXPECT_EQ(obstacle(join, "listen = '127.0.0.1:7020'\n"), "listen");
  EXPECT_EQ(obstacle(join, "region = 'north'\n"), "");
  const std::vector<std::string> feeds{"final"};
  save_credentials(
      folder.path() / "other.key",
      test_authority().admit_source("venue", feeds, seed_of("venue"), utc_now(), utc_now() + 24h));
  std::filesystem::rename(folder.path() / "other.key", folder.path() / "node.key");
  EXPECT_THAT(obstacle("feeds.final.input = 'udp://127.0.0.1:5000'\n",
                       "feeds.final.encoder_delay = '300 ms'\n"),
              testing::EndsWith("encoder_delay"));
}

TEST_F(PlanFollowerTest, AFolderThatGivesErrorsIsNoFaultOfThePart) {
  // A link to itself gives an error even to root.
  std::filesystem::create_symlink("share", folder.path() / "share");
  std::ofstream(file, std::ios::app) << "allow_paths = ['share']\n";
  const Config own = read_config(file);
  const auto with_output = [&](const std::string& path) {
    AppliedPlan applied;
    applied.part.settings = "join = '192.0.2.1:7000'\noutputs = ['" + path + "']\n";
    return applied.config_over(own);
  };
  EXPECT_NO_THROW(with_output("share/final.ts"));
  EXPECT_THROW(with_output("share/../node.key"), std::runtime_error);
}

TEST_F(PlanFollowerTest, ARefusedPartStillRenewsTheKey) {
  const Certificate key = key_until(utc_now() + 20h).certificate;
  const auto pages = seal_part(encode(HostPart{"no_such_key = 1\n", key}), key, seed_of("part"),
                               Signer(test_authority()), kTestDate);
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  PlanFollower follower(applied, own, edge.host, helpers, *this);
  try {
    PlanFollower::read(file, applied, SealedPart::from_pages(pages));
  } catch (const BadPart& error) {
    ASSERT_NE(error.renewal, nullptr);
    follower.note_renewal(*error.renewal);
  }
  EXPECT_TRUE(follower.is_behind());
  EXPECT_EQ(PlanFollower::read(file, applied, std::nullopt).config.credentials.certificate, key);
}

TEST_F(PlanFollowerTest, APartThatACutUndidIsTakenAgainOnceItsServerAnswers) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  TestNetwork network;
  network.now = local_now();
  Edge edge(network);
  const LinkHost former(network, "former");
  const LinkHost moved(network, "moved");
  HelperThreads helpers;
  const auto hear = [&](const LinkHost& relay, PlanFollower& follower) {
    edge.host.links().dial(network.now, relay.address, Urgency::kBackground);
    network.run_for(2s);
    follower.tick(network.now);
  };
  {
    applied.fallback = HostPart{};
    PlanFollower follower(applied, own, edge.host, helpers, *this);
    AppliedPlan next = applied;
    next.version = kTestDate;
    next.take({.settings = "join = '" + moved.address.to_string() + "'\n"});
    follower.note_reload({next.config_over(own), next}, SealedPart{}, own);
    network.loss = 1;
    edge.host.set_join({moved.address});
    for (LocalTime at = network.now; !follower.has_lost_set(); at += 1s) {
      ASSERT_LT(at, network.now + 1h);
      follower.tick(at);
    }
  }
  applied.go_back("it lost the set");
  edge.host.set_join({former.address});
  network.loss = 0;
  PlanFollower follower(applied, own, edge.host, helpers, *this);
  hear(former, follower);
  EXPECT_EQ(applied.version, kTestDate);
  hear(moved, follower);
  EXPECT_EQ(applied.version, UtcTime{});
}

TEST_F(PlanFollowerTest, APlanThatWasStoredWithoutAGivenUpJoinOpens) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.take({.settings = "join = '192.0.2.2:7000'\n"});
  Bytes stored = encode(applied);
  stored.resize(stored.size() -
                encode(applied.given_up_join, applied.granted, applied.records_kept).size());
  std::filesystem::create_directories(own.state_dir);
  write_wrapped(AppliedPlan::file_in(own.state_dir), FileKind::kApplied, "", stored,
                IfExists::kReplace);
  EXPECT_EQ(AppliedPlan::load(own).part.settings, applied.part.settings);
}

TEST_F(PlanFollowerTest, LongTextsAreStoredWhole) {
  const Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  applied.local_text = std::string(75'000, '#');
  const Bytes whole = encode(applied);
  store(ByteView(whole).first(whole.size() - encode(applied.records_kept).size()));
  EXPECT_EQ(AppliedPlan::load(own).local_text, applied.local_text) << "as 0.3.0 stored it";
  const HostPart part{std::string(140'000, '#')};
  applied.take(HostPart::from_bytes(part.bytes()).value());
  store(applied.bytes());
  EXPECT_EQ(AppliedPlan::load(own).part.settings, part.settings);
  EXPECT_EQ(AppliedPlan::load(own).local_text, applied.local_text);
}

TEST_F(PlanFollowerTest, AStoredPlanThatCannotBeReadAtFirstIsTakenUpLater) {
  const Config own = read_config(file);
  const AppliedPlan stored{.version = kTestDate, .part = {"join = '192.0.2.2:7000'\n"}};
  std::filesystem::create_directories(own.state_dir);
  // Not even root can read through a loop of links.
  std::filesystem::create_symlink("applied", AppliedPlan::file_in(own.state_dir));
  AppliedPlan applied = AppliedPlan::load(own);
  TestNetwork network;
  Edge edge(network);
  HelperThreads helpers;
  PlanFollower follower(applied, own, edge.host, helpers, *this);
  store(stored.bytes());
  EXPECT_TRUE(eventually([&] { return follower.wants_reload(local_now()); }));
  EXPECT_EQ(applied.part.settings, stored.part.settings);

  const LocalTime now = local_now();
  EXPECT_TRUE(follower.note_hindrance(now, std::nullopt, "the file is away"));
  EXPECT_FALSE(follower.note_hindrance(now, std::nullopt, "the file is away"));
  EXPECT_THAT(follower.troubles(now), testing::Contains(testing::HasSubstr("the file is away")));
  EXPECT_FALSE(follower.wants_reload(now));
  EXPECT_TRUE(follower.wants_reload(now + 2s));
}

TEST_F(PlanFollowerTest, OnlyAChangeOfMeaningInTheOwnFileSetsAnAppliedPlanAside) {
  AppliedPlan applied = AppliedPlan::load(read_config(file));
  applied.version = kTestDate;
  applied.take({.settings = "join = '192.0.2.2:7000'\n"});
  const auto after = [&](const std::string& text) {
    std::ofstream(file) << text;
    return PlanFollower::read(file, applied, std::nullopt).applied;
  };
  for (const char* same :
       {"allow_paths = ['a']\n\nkey = 'node.key'\njoin = '192.0.2.1:7000'\n",
        "join=\"192.0.2.1:7000\" # north\r\n allow_paths=[\r\n'a',\r\n]\r\nkey='node.key'"}) {
    EXPECT_EQ(after(same).part.settings, applied.part.settings);
  }
  const AppliedPlan edited = after("key = 'node.key'\njoin = '192.0.2.3:7000'\n");
  EXPECT_EQ(edited.part.settings, std::nullopt);
  EXPECT_TRUE(edited.is_just_set_aside);
}

TEST_F(PlanFollowerTest, GoingBackToOlderSettingsKeepsRecordsNoShorter) {
  const std::string join = "join = '192.0.2.1:7000'\n";
  const auto write_own = [&](const std::string& text) {
    std::ofstream(file) << "key = 'node.key'\n" << join << text;
  };
  const auto after = [&](const AppliedPlan& applied, const std::optional<SealedPart>& part) {
    store(PlanFollower::read(file, applied, part).applied.bytes());
    return AppliedPlan::load(read_config(file));
  };
  const auto part = [&](const char* days, UtcTime at) {
    return sealed(join + "keep_records = '" + days + " d'" + std::string(HostPart::kForced), at);
  };
  write_own("keep_records = '30 d'\n");
  const AppliedPlan longer = after({}, part("400", kTestDate));
  ASSERT_EQ(longer.records_kept.planned, 400 * 24h);
  EXPECT_EQ(after(longer, part("30", kTestDate - 1h)).records_kept.planned, 400 * 24h)
      << "an earlier part, as when the later one's operator is revoked";
  EXPECT_EQ(after(longer, part("60", kTestDate + 1h)).records_kept.planned, 60 * 24h);
  write_own("keep_records = '30 d'\nregion = 'north'\n");
  EXPECT_EQ(after(longer, {}).part.settings, std::nullopt);
  EXPECT_EQ(after(longer, {}).records_kept.planned, 400 * 24h);
  write_own("keep_records = '20 d'\n");
  EXPECT_EQ(after(longer, {}).records_kept.planned, 0s);
}

TEST_F(PlanFollowerTest, OnlyAForcedPartReplacesAnEdgesEditedFile) {
  const std::string planned = "join = '192.0.2.1:7000'\n";
  const std::string edited = "join = '192.0.2.3:7000'\n";
  const std::string next = "join = '192.0.2.2:7000'\n";
  std::string checksum = checksum_comment(meaning_of(planned));
  const auto runs_by = [&](const std::string& own, const std::string& sent) {
    std::ofstream(file) << "key = 'node.key'\nplanned_at = 1" << checksum << "\n" << own;
    return PlanFollower::read(file, AppliedPlan::load(read_config(file)), sealed(sent, kTestDate))
        .config.settings;
  };
  EXPECT_EQ(runs_by(planned, next), meaning_of(next));
  EXPECT_EQ(runs_by(edited, next), meaning_of(edited));
  EXPECT_EQ(runs_by(edited, next + std::string(HostPart::kForced)), meaning_of(next));

  // A file of 0.2.0 has none.
  checksum.clear();
  const std::string unsure = next + std::string(HostPart::kReplaces);
  EXPECT_EQ(runs_by(planned, unsure + checksum_of(meaning_of(planned))), meaning_of(next));
  EXPECT_EQ(runs_by(edited, unsure + checksum_of(meaning_of(planned))), meaning_of(edited));
  EXPECT_EQ(runs_by(edited, unsure), meaning_of(edited));
  EXPECT_EQ(runs_by(edited, next + std::string(HostPart::kForced)), meaning_of(next));
}

TEST_F(PlanFollowerTest, ASourceRunsWithAKeyThatHasLostAFeedOfItsOldFile) {
  const std::string kept = "feeds.final.input = 'udp://127.0.0.1:5000'\n";
  std::ofstream(file) << "key = 'node.key'\nplanned_at = 1\n"
                      << kept << "feeds.news.input = 'udp://127.0.0.1:5001'\n";
  const std::vector<std::string> feeds{"final"};
  const Credentials key =
      test_authority().admit_source("venue", feeds, seed_of("venue"), utc_now(), utc_now() + 24h);
  save_credentials(folder.path() / "node.key", key);
  Config own = read_config(file);
  AppliedPlan applied = AppliedPlan::load(own);
  EXPECT_THROW(check(), std::runtime_error);
  EXPECT_THROW(PlanFollower::read(file, applied, std::nullopt), std::runtime_error);

  EXPECT_THAT(applied.leave_out_lost_feeds(own), testing::ElementsAre(testing::HasSubstr("news")));
  EXPECT_EQ(applied.config_over(own).feeds.size(), 1) << "with an empty disk";
  applied.take({kept, key.certificate, key.feeds});
  EXPECT_EQ(PlanFollower::read(file, applied, std::nullopt).config.feeds.size(), 1);
}

TEST_F(PlanFollowerTest, AFileThatSaysWhatALaterPartSaysDoesNotSetItAside) {
  AppliedPlan applied = AppliedPlan::load(read_config(file));
  applied.version = kTestDate;
  applied.take({.settings = "join = '192.0.2.2:7000'\n"});
  std::ofstream(file) << "key = 'node.key'\nplanned_at = 1\n" << *applied.part.settings;
  applied.review(read_config(file));
  EXPECT_NE(applied.part.settings, std::nullopt);
  std::ofstream(file) << "key = 'node.key'\nplanned_at = 1\njoin = '192.0.2.3:7000'\n";
  applied.review(read_config(file));
  EXPECT_EQ(applied.part.settings, std::nullopt);
}

TEST_F(PlanFollowerTest, APlanMayNameOtherFilesInAStateFolderThatIsAllowedByName) {
  std::filesystem::create_directories(folder.path() / "var");
  std::filesystem::create_directory_symlink("var", folder.path() / "node.state");
  const auto may_write = [&](const std::string& allowed, const std::string& path) {
    const std::string join = "join = '192.0.2.1:7000'\n";
    std::ofstream(file) << "key = 'node.key'\nallow_paths = '" << allowed << "'\n" << join;
    const AppliedPlan applied{.part = {.settings = join + "outputs = 'file:" + path + "'\n"}};
    try {
      return !applied.config_over(read_config(file)).feeds.empty();
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  EXPECT_TRUE(may_write("var", "var/final.ts"));
  EXPECT_TRUE(may_write("var/media", "var/media/final.ts"));
  EXPECT_FALSE(may_write(".", "var/final.ts"));
  for (const char* own : {"var", "var/applied", "var/controls.Ab12Cd", "var/control.sock",
                          "var/as-run/a.ts", "node.state/memory", "var/media/../clocks"}) {
    EXPECT_FALSE(may_write("var", own)) << own;
  }
}

TEST_F(PlanFollowerTest, CheckRefusesAnExpiredKeyAndARenewalOutlastsTheStateFolder) {
  EXPECT_THAT([&] { check(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("expired at")));
  AppliedPlan applied = AppliedPlan::load(read_config(file));
  applied.take({.certificate = key_until(utc_now() + 20h).certificate});
  applied.go_back("the part's settings were wrong");
  std::ignore = PlanFollower::read(file, applied, std::nullopt);
  EXPECT_NO_THROW(check());
}

}  // namespace
}  // namespace lockstep::test
