// Real processes on loopback, driven through the commands that an operator would type.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "lab/intruders/process_cluster.h"
#include "os/http/test_client.h"
#include "os/net/os_clock.h"

namespace lockstep::test {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

class ProcessTest : public ::testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"source", "north", "south", "oslo", "rome"}) cluster.start(name);
    ASSERT_TRUE(cluster.plays("oslo") && cluster.plays("rome"))
        << cluster.log("oslo") << cluster.log("rome");
    cluster.run_for(500ms);
    for (const char* name : {"north", "oslo", "rome"}) cluster.clear_log(name);
  }

  /// Most of the feed must come out, whatever the log says.
  bool keeps_up(const std::string& edge) {
    return cluster.eventually([&] {
      const size_t encoded = cluster.bytes_encoded();
      const size_t played = cluster.bytes_played(edge);
      cluster.run_for(500ms);
      return 4 * (cluster.bytes_played(edge) - played) > 3 * (cluster.bytes_encoded() - encoded);
    });
  }

  void expect_no_frame_lost(std::initializer_list<const char*> edges = {"oslo", "rome"}) {
    cluster.run_for(2s);
    for (const char* edge : edges) {
      EXPECT_TRUE(cluster.plays(edge) && keeps_up(edge) && cluster.is_genuine(edge));
      EXPECT_THAT(cluster.gaps(edge), ::testing::IsEmpty()) << cluster.log(edge);
    }
  }

  ProcessCluster cluster;
};

TEST_F(ProcessTest, EachControlTakesEffectWithoutLosingAFrame) {
  EXPECT_THAT(cluster.command("ban source.toml north"), HasSubstr("north is banned"));
  cluster.run_for(3s);
  cluster.clear_log("oslo");
  cluster.command("unban source.toml north");
  cluster.command("pin source.toml oslo north");
  EXPECT_TRUE(cluster.logs("oslo", "to north"));
  cluster.command("latency source.toml 1.5s");
  cluster.command("off-air source.toml");
  EXPECT_TRUE(cluster.logs("rome", "the feed is off air"));
  cluster.command("on-air source.toml");
  cluster.command("reload oslo.toml");
  EXPECT_THAT(cluster.command("controls rome.toml"),
              AllOf(HasSubstr("1500 ms"), Not(HasSubstr("pinned")), Not(HasSubstr("air"))));
  EXPECT_THAT(cluster.command("controls oslo.toml"), HasSubstr("pinned"));
  cluster.command("drain north.toml");
  EXPECT_TRUE(cluster.logs("oslo", "to south"));
  expect_no_frame_lost();

  EXPECT_THAT(cluster.command("ban source.toml nroth"), HasSubstr("check the spelling"));
  EXPECT_THAT(cluster.command("ban oslo.toml south", 1), HasSubstr("only a source"));
  EXPECT_THAT(cluster.command("latency source.toml 1500", 1), HasSubstr("needs a unit"));
  cluster.stop("rome");
  EXPECT_THAT(cluster.command("reload rome.toml", 1), HasSubstr("not running"));
}

TEST_F(ProcessTest, AReloadAddsAnOutputAndSwapsATokenWithoutLosingAFrame) {
  const std::string kept(16, 'k');
  const std::string withdrawn(16, 'w');
  const std::string added(16, 'a');
  const Address site = cluster.address_of("pest");
  const std::string original = text_in(cluster.path("pest.toml"));
  const auto write_file = [&](const std::string& output, const std::string& token) {
    std::string text = original;
    text.insert(text.find("outputs = [") + std::strlen("outputs = ["), output);
    std::ofstream(cluster.path("pest.toml")) << fmt::format(
        "{}[viewers]\nlisten = '{}'\ntokens = ['{}', '{}']\n", text, site.to_string(), kept, token);
  };
  const auto watch = [&](const std::string& token, int status) {
    TestClient viewer(site);
    viewer.ask("/" + token + "/live.ts");
    cluster.eventually([&] { return viewer.has_news(); });
    EXPECT_EQ(viewer.reply_head().status, status);
    return viewer;
  };
  write_file("", withdrawn);
  cluster.start("pest");
  ASSERT_TRUE(cluster.plays("pest"));
  TestClient staying = watch(kept, 200);
  TestClient leaving = watch(withdrawn, 200);
  watch(added, 401);
  cluster.clear_log("pest");

  write_file("'file:copy.ts', ", added);
  const LocalTime asked = local_now();
  cluster.command("reload pest.toml");
  RecordProperty("reload_ms", std::to_string(to_ms(local_now() - asked)));
  watch(withdrawn, 401);
  watch(added, 200);
  EXPECT_TRUE(cluster.logs("pest", "\"reloaded\""));
  expect_no_frame_lost({"pest"});
  constexpr size_t kTwoSeconds = 400'000;
  EXPECT_LT(leaving.read_to_end().size(), staying.read(kTwoSeconds).size());
  EXPECT_GT(file_size(cluster.path("copy.ts")), kTwoSeconds);
}

TEST_F(ProcessTest, AFeedIsAddedGrantedWithdrawnAndRemovedWhileAnotherRuns) {
  ts::TestStream encoder({.picture_bytes = 1000, .keyframe_bytes = 3000});
  std::ofstream clip(cluster.path("clip.ts"));
  while (encoder.time() < 4s) clip << text_of(encoder.next_frame());
  clip.close();
  const std::string source_file = text_in(cluster.path("source.toml"));
  const std::string oslo_file = text_in(cluster.path("oslo.toml"));
  std::ofstream(cluster.path("source.toml"))
      << source_file << "[feeds.studio]\ninput = 'file:clip.ts?loop=1'\n";
  EXPECT_THAT(cluster.command("reload source.toml", 1),
              HasSubstr("may not publish the feed studio"));
  cluster.command("keys admit cup.admitting-key source source --replace --feed cup --feed studio");
  cluster.command("reload source.toml");

  EXPECT_THAT(cluster.command("grant cup.admitting-key north.toml cup '*'"),
              HasSubstr("Every site still has every feed"));
  cluster.command("withdraw cup.admitting-key north.toml '*' '*'");
  std::ofstream(cluster.path("oslo.toml"))
      << oslo_file << "[feeds.studio]\noutputs = 'file:studio.ts'\n";
  cluster.command("reload oslo.toml");
  EXPECT_TRUE(cluster.logs("oslo", "no_right"));

  const auto recorded = [&] { return text_in(cluster.path("studio.ts")).size(); };
  cluster.command("trust cup.admitting-key south.toml europe oslo");
  EXPECT_THAT(cluster.command("controls south.toml"), HasSubstr("the clock of oslo is trusted"));
  cluster.command("site cup.admitting-key south.toml norway oslo");
  cluster.command("grant cup.admitting-key south.toml studio norway --until 2099-01-01");
  EXPECT_TRUE(cluster.eventually([&] { return recorded() > 0; })) << cluster.log("oslo");
  EXPECT_THAT(cluster.command("withdraw cup.admitting-key south.toml studio oslo", 1),
              HasSubstr("would still have studio"));
  EXPECT_THAT(cluster.command("site cup.admitting-key south.toml norway rome", 1),
              HasSubstr("studio is withdrawn from oslo"));
  cluster.command("grant cup.admitting-key new.rights studio oslo");
  EXPECT_THAT(cluster.command("rights south.toml new.rights", 1),
              HasSubstr("every feed is granted to every edge"));
  cluster.clear_log("oslo");
  cluster.command("withdraw cup.admitting-key south.toml studio norway");
  EXPECT_TRUE(cluster.logs("oslo", "no_right"));

  std::ofstream(cluster.path("source.toml")) << source_file;
  std::ofstream(cluster.path("oslo.toml")) << oslo_file;
  cluster.command("reload source.toml");
  cluster.command("reload oslo.toml");
  expect_no_frame_lost();
}

TEST_F(ProcessTest, RevocationBitesWithinSecondsAndSurvivesRestarts) {
  cluster.command("keys revoke cup.admitting-key oslo");
  cluster.command("revoke south.toml oslo.revocation");
  cluster.run_for(2s);
  const size_t played = cluster.bytes_played("oslo");
  expect_no_frame_lost({"rome"});
  EXPECT_EQ(cluster.bytes_played("oslo"), played);

  for (const char* name : {"source", "north", "south", "oslo", "rome"}) cluster.stop(name);
  std::filesystem::remove_all(cluster.path("north.state"));
  cluster.clear_log("oslo");
  for (const char* name : {"source", "north", "south", "rome"}) cluster.start(name);
  EXPECT_TRUE(cluster.plays("rome"));
  cluster.start("oslo");
  EXPECT_TRUE(cluster.logs("oslo", "the key is revoked"));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.bytes_played("oslo"), played);
  EXPECT_THAT(cluster.command("controls north.toml"), HasSubstr("oslo"));

  cluster.command("keys admit cup.admitting-key edge oslo --replace");
  cluster.command("reload oslo.toml");
  EXPECT_TRUE(cluster.plays("oslo"));
}

TEST_F(ProcessTest, KeysAreReplacedAndTheDoctorVisitsWithoutAGap) {
  for (const auto& [role, name] :
       {std::pair{"source", "source"}, {"relay", "north"}, {"relay", "south"}, {"edge", "oslo"}}) {
    cluster.command(fmt::format("keys admit cup.admitting-key {} {} --replace", role, name));
    cluster.command(fmt::format("reload {}.toml", name));
    cluster.command(fmt::format("keys revoke cup.admitting-key {0} --keep {0}.key", name));
    cluster.command(fmt::format("revoke rome.toml {}.revocation", name));
  }
  // Its verdict on this machine's timers is not the test's business, so any exit code will do.
  EXPECT_THAT(cluster.command("doctor oslo.toml", std::nullopt),
              AllOf(HasSubstr("relay south at"), HasSubstr("is near enough"), HasSubstr("Locked")));
  expect_no_frame_lost();
}

TEST_F(ProcessTest, JunkAndAChildThatNaksEverythingCostNoFrameAndLittleLog) {
  VirtualNode& pest = cluster.start_in_memory("pest");
  cluster.tap("north", "pest").as_lower.rewrite = nak_everything;
  cluster.command("ban source.toml south");
  ASSERT_TRUE(cluster.eventually([&] { return pest.parent() == "north"; }));
  cluster.run_for(1s);
  cluster.clear_log("north");
  RecordProperty("junk_sent", std::to_string(cluster.flood("north", 100'000, 3s)));
  expect_no_frame_lost();
  EXPECT_THAT(cluster.log("north"), HasSubstr("packets_dropped"));
  EXPECT_LE(std::ranges::count(cluster.log("north"), '\n'), 5) << cluster.log("north");
}

TEST_F(ProcessTest, DamagedPacketsAreCountedAndARelayThatAltersFramesIsLeft) {
  cluster.start_in_memory("west");
  Tap& tap = cluster.tap("west", "oslo");
  Random random(1);
  cluster.command("pin source.toml oslo west");
  ASSERT_TRUE(cluster.logs("oslo", "to west"));
  cluster.on_wire = [&](Datagram& datagram) {
    if (datagram.to != cluster.address_of("oslo")) return;
    if (random.chance(0.1)) cluster.put_on_wire(datagram);
    if (random.chance(0.05)) datagram.bytes.back() ^= 1U;
    if (random.chance(0.05)) datagram.bytes.resize(random.below(kSealBytes));
  };
  std::map<std::string, int> counted{{"forged", 0}, {"replayed", 0}, {"malformed", 0}};
  EXPECT_TRUE(cluster.eventually([&] {
    for (const nlohmann::json& event : cluster.events("oslo", "packets_dropped")) {
      for (auto& [kind, count] : counted) count = std::max(count, event.value(kind, 0));
    }
    return std::ranges::all_of(counted, [](const auto& entry) { return entry.second > 0; });
  }));
  cluster.run_for(1s);
  tap.as_upper.rewrite = alter_frames;
  EXPECT_TRUE(cluster.logs("oslo", "do not verify")) << cluster.log("oslo");
  expect_no_frame_lost();
}

}  // namespace
}  // namespace lockstep::test
