#include "app/config/config.h"

#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "app/config/held_settings.h"
#include "app/config/setting_table.h"
#include "app/config/units.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

const std::string edge_file = "key = 'edge-1.key'\njoin = 'relay:7000'\n";
const std::string source_file = "key = 'source.key'\ninput = 'udp://127.0.0.1:5000'\n";

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() {
    fs::create_directories(folder);
    admit("source", Role::kSource);
    admit("relay-1", Role::kRelay);
    admit("edge-1", Role::kEdge);
  }
  ~ConfigTest() override { fs::remove_all(folder); }

  void admit(const std::string& name, Role role) const {
    save_credentials(folder / (name + ".key"),
                     Authority{.feed = "cup"}.admit(name, role, random_seed(), {}, UtcTime{1h}));
  }

  Config read(const std::string& text) const {
    std::ofstream(folder / "node.toml") << text;
    return read_config(folder / "node.toml");
  }

  std::string complaint(const std::string& text) const {
    try {
      read(text);
      return "accepted";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  fs::path folder = fs::temp_directory_path() / ("lockstep-config-" + std::to_string(getpid()));
};

TEST_F(ConfigTest, TheExamplesAreValid) {
  for (const Role role : {Role::kSource, Role::kRelay, Role::kEdge}) {
    const std::string name = std::string(to_string(role)) + ".toml";
    fs::copy_file(fs::path(LOCKSTEP_SOURCE_DIR) / "examples" / name, folder / name);
    EXPECT_EQ(read_config(folder / name).role(), role);
  }
}

TEST_F(ConfigTest, WarnsOfFillerOnlyOnATwin) {
  const std::string edge = edge_file + "outputs = ['rtp://a:2?pace=1&fill=1']\n";
  EXPECT_EQ(read(edge).feeds.at(0).outputs.at(0).caution, "");
  EXPECT_NE(read(edge + "site = 'oslo'").feeds.at(0).outputs.at(0).caution, "");
}

TEST_F(ConfigTest, ReadsUnitsAndPathsFromTheFilesFolder) {
  const Config config = read(source_file + R"(latency = "0.7 s"
    encoder_delay = "40ms"
    uplink = "1.5 Gbit/s"
    state_dir = "state"
    join = ["[2001:db8::1]:7000", "relay.example.net:7001"])");
  EXPECT_EQ(config.feeds.at(0).settings.latency, 700ms);
  EXPECT_EQ(config.feeds.at(0).settings.encoder_delay, 40ms);
  EXPECT_EQ(config.node.uplink_bps, 1.5e9);
  EXPECT_EQ(config.state_dir, folder / "state");
  EXPECT_EQ(config.listen, Address{.port = kDefaultPort});
  EXPECT_EQ(config.join,
            (std::vector<HostPort>{{"2001:db8::1", 7000}, {"relay.example.net", 7001}}));
}

TEST_F(ConfigTest, AStatusPortAloneStaysOnLoopback) {
  EXPECT_EQ(read(edge_file + "[status]\nlisten = 81").status.listen,
            Address::parse("127.0.0.1:81"));
  EXPECT_EQ(read(edge_file + "[status]\nlisten = ':81'").status.listen, Address{.port = 81});
}

TEST_F(ConfigTest, AFileSavedOnWindowsReadsTheSame) {
  const std::string text = "key = 'edge-1.key'\r\njoin = 'a:1'\r\nregion = \"asia\"\r\n";
  std::string wide = "\xff\xfe";
  for (const char letter : text) wide += {letter, '\0'};
  EXPECT_EQ(read("\xef\xbb\xbf" + text).node.region, "asia");
  EXPECT_EQ(read(wide).node.region, "asia");
}

TEST_F(ConfigTest, EachMistakeNamesItsLineAndItsCure) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {source_file + "latency = 1200", R"(as in latency = "1200 ms")"},
      {source_file + "latency = 1200 ms", "with straight quotes"},
      {source_file + "latency = '1200 s'", "ms to 10 s"},
      {source_file + "latncy = '1 s'", "did you mean latency?"},
      {source_file + "latency_ms = 1200", "did you mean latency?"},
      {source_file + "uplink = '100 MB/s'", R"(as in uplink = "1 Gbps")"},
      {source_file + "standby = 'yes'", "true or false"},
      {source_file + "packet_size = 9000", "from 1280 to 1500"},
      {source_file + "outputs = []", R"(not for the role "source")"},
      {source_file + "join = ['relay']", "HOST:PORT"},
      {source_file + "join = ['0.0.0.0:7000']", "HOST:PORT"},
      {source_file + "listen = 70000", "up to 65535"},
      {source_file + "key = 'other'", "Keep one of the two"},
      {source_file + "status = true", "must be a table"},
      {source_file + "status = { region = 'a' }", "move it to the top"},
      {source_file + "site = 'oslo'", R"(not for the role "source")"},
      {edge_file + "site = 'two words'", "letters, digits"},
      {edge_file + "latency = '1 s'", R"(not for the role "edge")"},
      {edge_file + "outputs = ['udp://a:1', 'udp://a:1']", "listed twice"},
      {edge_file + "[viewers]\nopen = true", "listen is missing"},
  };
  for (const auto& [text, cure] : cases) {
    EXPECT_THAT(complaint(text), AllOf(HasSubstr("node.toml:3: "), HasSubstr(cure))) << text;
  }
}

TEST_F(ConfigTest, ReportsEveryMistakeAtOnce) {
  EXPECT_THAT(
      complaint("key = 'relay-1.key'\nzone = 1\nuplink = 5"),
      AllOf(HasSubstr("join is missing"), HasSubstr(":2: unknown"), HasSubstr(":3: uplink")));
  EXPECT_THAT(complaint("key = 'lost.key'"), AllOf(HasSubstr(":1: key"), HasSubstr("lost.key")));
  EXPECT_THROW(read_config(folder), std::runtime_error);
}

TEST_F(ConfigTest, NoComplaintQuotesASecret) {
  for (const char* line :
       {"outputs = ['srt://a:1?passphrase=hunter2']", "outputs = [srt://a:1?passphrase=hunter2]",
        "viewers = { listen = 80, tokens = ['hunter2'] }"}) {
    EXPECT_THAT(complaint(edge_file + line), AllOf(HasSubstr(":3: "), Not(HasSubstr("hunter2"))));
  }
}

TEST_F(ConfigTest, ReadsATableForEachFeed) {
  save_credentials(folder / "lyon.key",
                   Authority{.feed = "cup"}.admit_source("lyon", std::vector<std::string>{"a", "b"},
                                                         random_seed(), {}, UtcTime{1h}));
  const std::string source =
      "key = 'lyon.key'\nlatency = '900 ms'\n[feeds.a]\ninput = 'udp://127.0.0.1:1'\n";
  const Config config = read(source + "[feeds.b]\ninput = 'udp://127.0.0.1:2'\nlatency = '2 s'");
  ASSERT_EQ(config.feeds.size(), 2);
  EXPECT_EQ(config.find_feed("a")->settings.latency, 900ms);
  EXPECT_EQ(config.find_feed("b")->settings.latency, 2s);
  EXPECT_THAT(complaint(source + "[feeds.b]\ninput = 'udp://127.0.0.1:1'"),
              HasSubstr("listed twice"));
  EXPECT_THAT(complaint(source + "[feeds.b]"), HasSubstr("input"));
  EXPECT_THAT(complaint(source + "[feeds.c]\ninput = 'udp://127.0.0.1:2'"),
              HasSubstr("may not publish the feed c"));
  EXPECT_THAT(complaint(edge_file + "[feeds.'a b']"), HasSubstr("a feed's name has"));
  EXPECT_THAT(complaint(edge_file + "outputs = []\n[feeds.cup]"), HasSubstr("keep one of the two"));
  EXPECT_EQ(read(edge_file).feeds.at(0).settings.name, "cup");
  EXPECT_THAT(read(edge_file + "[feeds]").feeds, testing::IsEmpty());
}

TEST_F(ConfigTest, KnowsWhichChangesNeedARestart) {
  const Config running = read(edge_file);
  EXPECT_THAT(keys_needing_restart(running, read(edge_file + "outputs = 'udp://a:1'\nlisten = 9")),
              testing::ElementsAre("listen"));
}

TEST_F(ConfigTest, EveryKeyHasOneRowThatSaysWhenItTakesEffect) {
  std::set<std::string> keys;
  for (const std::string table : {"", "channel.", "viewers.", "status."}) {
    const std::string said = complaint(edge_file + table + "zzzzzzzzzzzz = 1");
    std::smatch list;
    ASSERT_TRUE(std::regex_search(said, list, std::regex("the keys here are (.*)"))) << said;
    std::istringstream words(std::regex_replace(list.str(1), std::regex(","), ""));
    for (std::string key; words >> key;) keys.insert(table + key);
  }
  for (const char* table : {"channel", "viewers", "status"}) keys.erase(table);
  std::vector<std::string> rows;
  for (const SettingRow& row : setting_rows()) rows.emplace_back(row.key);
  EXPECT_THAT(rows, testing::UnorderedElementsAreArray(keys));
}

TEST_F(ConfigTest, WhatWaitsForARestartIsNeitherInForceNorInTheFallback) {
  const Config running = read(source_file);
  for (const char* change :
       {"region = 'eu'", "listen = 9", "tcp_listen = 443", "lines = ['192.0.2.1']",
        "public_address = '192.0.2.1:7000'", "uplink = '1 Gbps'", "downlink = '1 Gbps'",
        "trusted_clock = true", "realtime = false", "threads = 2", "status.listen = 9",
        "status.names = ['wall']", "status.others = ['192.0.2.1:7080']"}) {
    const ConfigInForce in_force(running, read(source_file + change));
    EXPECT_THAT(in_force.waiting, testing::SizeIs(1)) << change;
    EXPECT_THAT(keys_needing_restart(running, in_force.config), testing::IsEmpty()) << change;
    const Config fallback = read(settings_until_restart(source_file, source_file + change));
    EXPECT_THAT(keys_needing_restart(running, fallback), testing::IsEmpty()) << change;
  }
}

TEST_F(ConfigTest, ALatencyWaitsWithTheEncoderDelayThatItGoesWith) {
  const Config running = read(source_file + "latency = '2 s'\nencoder_delay = '1 s'");
  const ConfigInForce both(running, read(source_file + "latency = '600 ms'"));
  EXPECT_THAT(both.waiting, testing::ElementsAre("latency", "encoder_delay"));
  EXPECT_EQ(both.config.feeds.at(0).settings, running.feeds.at(0).settings);
  const ConfigInForce alone(running, read(source_file + "latency = '3 s'\nencoder_delay = '1 s'"));
  EXPECT_THAT(alone.waiting, testing::IsEmpty());
  EXPECT_EQ(alone.config.feeds.at(0).settings.latency, 3s);
}

TEST(Units, TakeAPastedNoBreakSpace) { EXPECT_EQ(parse_duration("1200\u00a0ms"), 1200ms); }

TEST(Units, RefuseWhatTheyWouldHaveToGuess) {
  for (const char* text : {"", "12", "1,2 s", "-1 s", "nan s", "1e99 s", "1 m", "9999999999 d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  for (const char* text : {"100", "100 MB", "100 MBps", "1,000 kbps", "Mbps"}) {
    EXPECT_FALSE(parse_bit_rate(text)) << text;
  }
}

TEST_F(ConfigTest, RefusesOneDestinationUnderTwoSpellings) {
  const auto outputs = [this](const std::string& list) {
    return complaint(edge_file + "outputs = [" + list + "]");
  };
  for (const char* list : {"'match.ts', './match.ts'", "'./a//match.ts', 'file:a/./match.ts'",
                           "'udp://:6000', 'rtp://127.0.0.1:6000?ttl=3'"}) {
    EXPECT_THAT(outputs(list), HasSubstr("listed twice")) << list;
  }
  EXPECT_EQ(outputs("'rtp://239.1.1.1:6?interface=red', 'rtp://239.1.1.1:6?interface=blue', "
                    "'srt://cdn:9?streamid=a', 'srt://cdn:9?streamid=b', 'a.ts', 'b.ts'"),
            "accepted");
}

TEST_F(ConfigTest, RefusesTwoInputsOrOutputsThatCannotBothHaveTheirPort) {
  save_credentials(folder / "lyon.key",
                   Authority{.feed = "cup"}.admit_source("lyon", std::vector<std::string>{"a", "b"},
                                                         random_seed(), {}, UtcTime{1h}));
  using Pairs = std::vector<std::pair<std::string, std::string>>;
  const auto inputs = [this](const std::string& one, const std::string& other) {
    return complaint("key = 'lyon.key'\nfeeds.a.input = '" + one + "'\nfeeds.b.input = '" + other +
                     "'");
  };
  const auto outputs = [this](const std::string& one, const std::string& other) {
    return complaint(edge_file + "feeds.a.outputs = '" + one + "'\nchannel.outputs = '" + other +
                     "'");
  };
  const Pairs listeners{{"srt://:9000?latency=120", "srt://:9000?latency=200"},
                        {"srt://:9000?streamid=a", "srt://:9000?streamid=a&latency=200"},
                        {"srt://:9000?streamid=a", "srt://:9000?streamid=b&ttl=9"},
                        {"srt://:9000?streamid=a", "srt://:9000"},
                        {"srt://:9000?passphrase=0123456789", "srt://:9000"},
                        {"srt://[::]:9000?open=1", "srt://192.0.2.1:9000?mode=listener"},
                        {"srt://localhost:9000?mode=listener", "rist://@127.0.0.1:9000"},
                        {"srt://:9000", "srt://192.0.2.1:1?localport=9000"}};
  for (const auto& [one, other] : listeners) {
    EXPECT_THAT(inputs(one, other), HasSubstr("cannot both have port 9000")) << other;
    EXPECT_THAT(outputs(other, one), HasSubstr("cannot both have port 9000")) << other;
  }
  for (const auto& [one, other] : Pairs{{"udp://192.0.2.1@:9000", "udp://192.0.2.2@:9000"},
                                        {"udp://:9000?reuse=1", "rtp://:9000?reuse=1"},
                                        {"rtp://:8996?fec=1", "udp://:9000"},
                                        {"udp://239.1.1.1:9000", "udp://:9000?open=1"},
                                        {"rist://@:9000?profile=0", "srt://:9001"}}) {
    EXPECT_THAT(inputs(one, other), HasSubstr("cannot both have port 900")) << other;
  }
  EXPECT_THAT(outputs("udp://a:1?localport=9000", "rtp://b:2?localport=9000"),
              HasSubstr("cannot both have port 9000"));

  for (const auto& [one, other] :
       Pairs{{"udp://127.0.0.1:9000", "udp://127.0.0.2:9000"},
             {"udp://239.1.1.1:9000", "udp://239.1.1.2:9000"},
             {"udp://192.0.2.1@232.1.1.1:9000", "udp://192.0.2.2@232.1.1.1:9000"},
             {"udp://:9000?interface=red&open=1", "udp://:9000?interface=blue&open=1"},
             {"udp://0.0.0.0:9000?open=1", "udp://[::1]:9000"},
             {"rtp://:9000?fec=1", "udp://:9001"},
             {"srt://:9000?streamid=a", "srt://:9000?streamid=b"},
             {"srt://a:9000?streamid=a", "srt://:9000"}}) {
    EXPECT_EQ(inputs(one, other), "accepted") << other;
  }
  EXPECT_EQ(outputs("srt://a:1?localport=9000", "srt://b:1?localport=9000"), "accepted");
  EXPECT_EQ(outputs("udp://a:1?localport=9&reuse=1", "udp://b:1?localport=9&reuse=1"), "accepted");
}

TEST_F(ConfigTest, RefusesAKeyThatIsTooDeepToParse) {
  std::string key = "a";
  for (int part = 0; part < 100'000; ++part) key += part % 2 == 0 ? ".a" : ". \"=\"";
  for (const std::string& text : {key + " = 1", "[" + key + "]", "x = { " + key + " = 1 }",
                                  "x = { y = '''z'''', " + key + " = 1 }"}) {
    EXPECT_THAT(complaint(edge_file + text), HasSubstr(":3: a key may have 12 parts"));
  }
  const std::string dots(50, '.');
  EXPECT_EQ(complaint(edge_file + "# it's " + dots + "\nstate_dir = \"\\\"" + dots + "\""),
            "accepted");
}

TEST_F(ConfigTest, ReadingLooksUpNoName) {
  const Config config =
      read(source_file + "listen = 'own.invalid:7000'\npublic_address = 'far.invalid:7000'\n" +
           "status.listen = 'wall.invalid:80'");
  EXPECT_EQ(config.public_name.value().host, "far.invalid");
  EXPECT_EQ(config.node.public_address, std::nullopt);

  const std::string local = source_file + "listen = 'localhost:7000'";
  Config running = read(local);
  running.look_up_listen_names();
  EXPECT_EQ(running.listen, Address::parse("127.0.0.1:7000"));
  EXPECT_THAT(keys_needing_restart(running, read(local)), testing::IsEmpty());
  EXPECT_THAT(keys_needing_restart(running, read(source_file + "listen = 'own.invalid:7000'")),
              testing::ElementsAre("listen"));
}

}  // namespace
}  // namespace lockstep
