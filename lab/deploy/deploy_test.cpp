#include "lab/deploy/deploy.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "app/config/config.h"
#include "lab/deploy/work_folder.h"

namespace lockstep::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class DeployTest : public testing::Test {
 protected:
  std::vector<Places> read(const std::string& text) {
    std::istringstream lines(text);
    return read_hosts(world, lines, "hosts");
  }

  const World world{parse_scenario(R"(
    latency_ms = 900
    [source]
    region = "na"
    uplink_mbps = 100
    [[region]]
    name = "na"
    relays = 1
    edges = 2
  )",
                                   "small", {}, Needs::kNodesOnly)};
  const std::string hosts =
      "# comment\r\nsource 192.0.2.1\r\nna-relay-0 relay.example.net:7100\n\n"
      "na-edge-0 2001:db8::1\nna-edge-1\t127.0.0.9 # here\n";
  WorkFolder folder;
};

TEST_F(DeployTest, WritesFilesThatTheProgramReads) {
  deploy(world, read(hosts), folder.path());

  const Config source = read_config(folder.path() / "source.toml");
  EXPECT_EQ(source.role(), Role::kSource);
  EXPECT_EQ(source.feeds.at(0).settings.latency, 900ms);
  EXPECT_EQ(source.node.uplink_bps, 100e6);
  EXPECT_EQ(read_config(folder.path() / "na-relay-0.toml").listen.to_string(), "[::]:7100");

  const Config edge = read_config(folder.path() / "na-edge-1.toml");
  EXPECT_EQ(edge.name(), "na-edge-1");
  EXPECT_EQ(edge.listen.to_string(), "127.0.0.9:7000");
  EXPECT_EQ(edge.feeds.at(0).outputs.size(), 1);
  EXPECT_THAT(edge.join,
              ElementsAre(HostPort{"192.0.2.1", 7000}, HostPort{"relay.example.net", 7100}));
  EXPECT_EQ(edge.credentials.authority, source.credentials.authority);
}

TEST_F(DeployTest, KeepsAFoldersAdmittingKeyAndSharesItWithNoOther) {
  const auto authority_after_deploying = [&](const std::filesystem::path& to) {
    deploy(world, read(hosts), to);
    return read_config(to / "source.toml").credentials.authority;
  };
  const PublicKey first = authority_after_deploying(folder.path());
  EXPECT_EQ(authority_after_deploying(folder.path()), first);
  EXPECT_NE(authority_after_deploying(folder.path() / "other"), first);
}

TEST_F(DeployTest, NodesOnOneHostGetPortsOfTheirOwn) {
  EXPECT_THAT(read("source a\nna-relay-0 a\nna-edge-0 a:7001\nna-edge-1 b\n"),
              ElementsAre(Places{{"a", 7000}}, Places{{"a", 7002}}, Places{{"a", 7001}},
                          Places{{"b", 7000}}));
}

TEST_F(DeployTest, ASecondAddressIsASecondLine) {
  deploy(world,
         read("source 192.0.2.1 198.51.100.1:7100\nna-relay-0 a\nna-edge-0 b\nna-edge-1 c\n"),
         folder.path());
  EXPECT_EQ(read_config(folder.path() / "source.toml").node.lines.size(), 2);
  EXPECT_THAT(read_config(folder.path() / "na-edge-0.toml").join,
              ElementsAre(HostPort{"192.0.2.1", 7100}, HostPort{"198.51.100.1", 7100},
                          HostPort{"a", 7000}));
}

TEST_F(DeployTest, GivesEachEdgeItsOwnFeedsAndEachTwinItsSite) {
  const World feeds(parse_scenario(R"(
    latency_ms = 900
    source = { region = "a" }
    region = [{ name = "a", relays = 0, edges = 1, twins = true }, { name = "b", relays = 0, edges = 1 }]
    extra_feed = [{ name = "one", regions = ["b"] }, { name = "two", regions = ["a"] }])",
                                   "feeds", {}, Needs::kNodesOnly));
  std::istringstream lines("source s\na-edge-0 e\na-twin-0 t\nb-edge-0 b\n");
  deploy(feeds, read_hosts(feeds, lines, "hosts"), folder.path());

  const Config source = read_config(folder.path() / "source.toml");
  EXPECT_EQ(source.feeds.size(), 3);
  EXPECT_FALSE(source.rights.empty());
  const Config twin = read_config(folder.path() / "a-twin-0.toml");
  EXPECT_EQ(twin.node.site, "a-edge-0");
  EXPECT_EQ(twin.feeds.size(), 2);
  EXPECT_THAT(source.priority, ElementsAre("main", "one", "two"));
  std::ostringstream text;
  text << std::ifstream(folder.path() / "a-twin-0.toml").rdbuf();
  EXPECT_THAT(text.str(), HasSubstr("udp://127.0.0.1:6002"));
}

TEST_F(DeployTest, NamesEachMistake) {
  const auto says = [](const char* text) {
    return ThrowsMessage<std::runtime_error>(HasSubstr(text));
  };
  EXPECT_THAT([&] { read("source a\n"); }, says("add a line `na-relay-0 ADDRESS`"));
  EXPECT_THAT([&] { read("source a\nsource b\n"); }, says("hosts:2: source is listed twice"));
  EXPECT_THAT([&] { read("source\n"); }, says("hosts:1: expected NAME ADDRESS"));
  EXPECT_THAT([&] { read("source a b\n"); }, says("hosts:1: two lines need two different IP"));
  EXPECT_THAT([&] { read("source a:99999\n"); }, says("hosts:1: expected NAME ADDRESS"));
}

}  // namespace
}  // namespace lockstep::lab
