#include "app/config/local_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "app/config/applied_plan.h"
#include "app/keys/key_file.h"
#include "core/base/codec.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class LocalFileTest : public testing::Test {
 protected:
  LocalFileTest() {
    save_credentials(folder.path() / "node.key", Authority{"cup", random_seed()}.admit(
                                                     "oslo", Role::kEdge, random_seed(), {}, {}));
    std::ofstream(file) << "key = 'node.key'\nallow_paths = '.'\njoin = '192.0.2.1:7000'\n";
    plan(R"(feeds.final.outputs = 'udp://127.0.0.1:6000'
feeds.news.outputs = 'udp://127.0.0.1:6001'
viewers = { listen = 'localhost:8080', open = true, delay = '1 s' }
status = { listen = 7081, others = '192.0.2.9:7080' })");
  }

  void plan(const std::string& settings) {
    applied.part.settings = "join = '192.0.2.1:7000'\n" + settings;
  }
  Config with(const std::string& text) {
    std::ofstream(local_file_beside(file)) << text;
    return applied.take_local_file(read_config(file));
  }
  static std::vector<int> ports(const Config& config, std::string_view feed) {
    std::vector<int> found;
    for (const StreamUrl& url : config.find_feed(feed)->outputs) found.push_back(url.port);
    return found;
  }

  lab::WorkFolder folder;
  std::filesystem::path file = folder.path() / "node.toml";
  AppliedPlan applied;
};

TEST_F(LocalFileTest, AStoredPlanThatGaveTwoOutputsOnePortLosesOnlyThose) {
  plan(R"(feeds.final.outputs = ['udp://127.0.0.1:6000', 'srt://:9000?streamid=final']
feeds.news.outputs = ['srt://:9000?latency=200', 'srt://:9001'])");
  const Config config = with("");
  EXPECT_THAT(ports(config, "final"), ElementsAre(6000));
  EXPECT_THAT(ports(config, "news"), ElementsAre(9001));
  EXPECT_THAT(applied.forbidden, HasSubstr("cannot both have port 9000"));
}

TEST_F(LocalFileTest, SuchAPlanStopsAnUpgradeUnlessThisFileReplacesOneOfThem) {
  plan("feeds.final.outputs = 'srt://:9000?streamid=final'\nchannel.outputs = 'srt://:9000'");
  const auto upgrade = [this] { applied.refuse_contested_ports(read_config(file)); };
  with("");
  EXPECT_THAT(upgrade, ThrowsMessage<std::runtime_error>(HasSubstr("both have port 9000")));
  with("channel.outputs = 'srt://:9001'");
  EXPECT_NO_THROW(upgrade());
}

TEST_F(LocalFileTest, WinsOverThePlanAndIsNotCompared) {
  const Config planned = with("");
  const Config config =
      with("lines = ['eth0', 'eth1']\nfeeds.final.outputs = 'udp://127.0.0.1:6100'");
  EXPECT_THAT(ports(config, "final"), ElementsAre(6100));
  EXPECT_THAT(ports(config, "news"), ElementsAre(6001));
  EXPECT_EQ(config.node.lines.size(), 2);
  EXPECT_EQ(config.settings, planned.settings);
  EXPECT_EQ(config.local.text(), "sets outputs, lines");
}

TEST_F(LocalFileTest, KeepsAnotherFeedOffItsDecoder) {
  const Config config = with("feeds.final.outputs = 'udp://127.0.0.1:6001'");
  EXPECT_THAT(ports(config, "news"), IsEmpty());
  EXPECT_EQ(config.local.text(), "sets outputs; leaves news with no output");
}

TEST_F(LocalFileTest, ItsViewersWaitForThePlansPort) {
  const std::string text = "viewers.tokens = 'only-for-this-test'";
  plan("");
  EXPECT_FALSE(with(text).viewers);
  EXPECT_THAT(with(text).local.text(), HasSubstr("nothing gives a listen yet"));
  plan("viewers = { listen = ':8080', open = true }");
  EXPECT_THAT(with(text).viewers->access.tokens, ElementsAre("only-for-this-test"));
}

TEST_F(LocalFileTest, ReplacesSingleKeysButAllOfWhoMayWatch) {
  const Config config =
      with("viewers = { listen = ':9000', tokens = 'only-for-this-test' }\nstatus.others = []");
  EXPECT_EQ(config.viewers->listen.port, 9000);
  EXPECT_EQ(config.listen_names.viewers, std::nullopt);
  EXPECT_EQ(config.viewers->access.delay, 1s);
  EXPECT_FALSE(config.viewers->access.open);
  EXPECT_EQ(config.status.listen->port, 7081);
  EXPECT_THAT(config.status.others, IsEmpty());
}

TEST_F(LocalFileTest, CanForbidThePlansOutputsWithoutRefusingThePlan) {
  *applied.part.settings += "\nfeeds.studio.outputs = 'file:../not-allowed.ts'";
  const Config config =
      with("allow_plan_outputs = false\nfeeds.final.outputs = 'udp://127.0.0.1:6100'");
  EXPECT_THAT(ports(config, "final"), ElementsAre(6100));
  EXPECT_THAT(ports(config, "news"), IsEmpty());
  EXPECT_THAT(ports(config, "studio"), IsEmpty());
  EXPECT_FALSE(config.viewers || config.status.listen);
  EXPECT_THAT(config.status.others, IsEmpty());
}

TEST_F(LocalFileTest, MayNameAnyFileButThePlanMayNotNameIt) {
  EXPECT_NO_THROW(with("feeds.final.outputs = 'file:../own.ts'"));
  plan("outputs = 'file:local.toml'");
  EXPECT_THAT(with("").feeds.at(0).outputs, testing::IsEmpty());
  EXPECT_THAT(applied.forbidden, HasSubstr("node's own files"));
  EXPECT_THAT([&] { std::ignore = applied.config_over(read_config(file)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("node's own files")));
}

TEST_F(LocalFileTest, WaitsForAFeedOfAPlanAndAddsOneWithoutAPlan) {
  const std::string text = "feeds.studio.outputs = 'udp://127.0.0.1:6100'";
  EXPECT_EQ(with(text).find_feed("studio"), nullptr);
  EXPECT_THAT(with(text).local.text(), HasSubstr("studio, which is no feed here yet"));
  plan("feeds.studio.outputs = []");
  EXPECT_THAT(ports(with(text), "studio"), ElementsAre(6100));
  applied.part = {};
  EXPECT_THAT(ports(with(text), "studio"), ElementsAre(6100));
}

TEST_F(LocalFileTest, NamesEachMistake) {
  for (const auto& [text, complaint] : std::map<std::string, std::string>{
           {"join = '192.0.2.2:7000'", "local.toml:1: unknown key \"join\""},
           {"[feeds.final]\nlatency = '1 s'", "local.toml:2: unknown key \"latency\""},
           {"outputs = 'udp://127.0.0.1:6100'", "such as [feeds.final]"},
           {"feeds.final.outputs = udp://", "straight quotes"},
           {"feeds.a.outputs = 'udp://127.0.0.1:1'\nfeeds.b.outputs = 'udp://127.0.0.1:1'",
            "listed twice"}}) {
    EXPECT_THAT([&] { with(text); }, ThrowsMessage<BadLocalFile>(HasSubstr(complaint)));
  }
}

TEST_F(LocalFileTest, TheLastGoodOneIsStoredAndHoldsUntilTheFileIsMendedOrGone) {
  with("feeds.final.outputs = 'udp://127.0.0.1:6100'");
  applied = decode<AppliedPlan>(encode(applied)).value();
  EXPECT_THAT(ports(with("feeds.final.outputs = 6"), "final"), ElementsAre(6100));
  EXPECT_THROW(applied.require_good_local_file(), BadLocalFile);
  std::filesystem::remove(local_file_beside(file));
  EXPECT_THAT(ports(applied.take_local_file(read_config(file)), "final"), ElementsAre(6000));
  EXPECT_NO_THROW(applied.require_good_local_file());
}

TEST_F(LocalFileTest, ANodesOwnFileMayBearThatName) {
  std::filesystem::rename(file, local_file_beside(file));
  EXPECT_EQ(read_local_text(local_file_beside(file)), "");
}

}  // namespace
}  // namespace lockstep
