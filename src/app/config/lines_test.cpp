#include "app/config/lines.h"

#include <gmock/gmock.h>

#include <fstream>

#include "app/config/config.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class LinesConfigTest : public testing::Test {
 protected:
  LinesConfigTest() {
    fs::create_directories(folder);
    save_credentials(folder / "relay.key",
                     Authority{.feed = "cup"}.admit("relay", Role::kRelay, {}, {}, UtcTime{1h}));
  }
  ~LinesConfigTest() override { fs::remove_all(folder); }

  Config read(const std::string& text) const {
    std::ofstream(folder / "node.toml") << "key = 'relay.key'\njoin = 'source:7000'\n" << text;
    return read_config(folder / "node.toml");
  }

  fs::path folder = fs::temp_directory_path() / ("lockstep-lines-" + std::to_string(getpid()));
};

TEST_F(LinesConfigTest, TakesAddressesInterfacesAndTables) {
  const Config config = read(R"(lines = ["192.0.2.7", "2001:db8::7", "eth9",
      { interface = "wwan0", name = "lte", costly = true, downlink = "20 Mbps" }])");
  EXPECT_THAT(places_of(config.lines),
              testing::ElementsAre(LinePlace(HostPort{"192.0.2.7"}.numeric().value()),
                                   LinePlace(HostPort{"2001:db8::7"}.numeric().value()),
                                   LinePlace("eth9"), LinePlace("wwan0")));
  EXPECT_EQ(config.lines[2].settings.name, "eth9");
  EXPECT_EQ(config.lines[3].settings,
            (LineSettings{.name = "lte", .costly = true, .downlink_bps = 20e6}));
}

TEST_F(LinesConfigTest, NamesEachMistake) {
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {"lines = []", "1 to 4"},
           {"lines = ['a', 'b', 'c', 'd', 'e']", "1 to 4"},
           {"lines = ['eth0', 'eth0']", "earlier one"},
           {"lines = ['192.0.2.777']", "IP addresses"},
           {"lines = ['192.0.2.7:7000']", "no port"},
           {"lines = ['0.0.0.0']", "IP addresses"},
           {"lines = [{ name = 'a' }]", "either an address or an interface"},
           {"lines = [{ address = 'eth0' }]", "IP addresses"},
           {"lines = [{ interface = 'eth0', costy = true }]", "costly"},
           {"lines = ['eth0']\nlisten = '192.0.2.7:7000'", "port alone"},
           {"lines = ['eth0']\npublic_address = '192.0.2.7:7000'", "into its line"}}) {
    EXPECT_THAT([&] { read(text); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr(words)))
        << text;
  }
}

}  // namespace
}  // namespace lockstep
