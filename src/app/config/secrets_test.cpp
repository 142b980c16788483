#include "app/config/secrets.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace lockstep {
namespace {

namespace fs = std::filesystem;

TEST(Secrets, AFileWithATokenOrPasswordInAWebAddressIsMadePrivate) {
  const fs::path file = testing::TempDir() + "secrets-" + std::to_string(getpid()) + ".toml";
  for (const auto& [url, is_secret] : {std::pair{"http://oslo:8080/0123456789abcdef/live.ts", true},
                                       {"https://oslo/0123456789abcdef/feeds/a/live.m3u8", true},
                                       {"http://desk:word@oslo/live.ts", true},
                                       {"http://oslo:8080/live.ts", false},
                                       {"http://oslo/feeds/a/live.ts", false},
                                       {"http://oslo:7080", false}}) {
    std::ofstream(file) << "status.monitors = { oslo = '" << url << "' }\n";
    fs::permissions(file, fs::perms::others_read, fs::perm_options::add);
    EXPECT_EQ(keep_secrets_private(file).has_value(), is_secret) << url;
    EXPECT_EQ((fs::status(file).permissions() & fs::perms::others_read) == fs::perms::none,
              is_secret)
        << url;
  }
  fs::remove(file);
}

}  // namespace
}  // namespace lockstep
