#include <gmock/gmock.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "app/keys/admissions.h"
#include "app/keys/commands.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

auto fails_with(const char* text) { return ThrowsMessage<std::exception>(HasSubstr(text)); }

class KeysTest : public testing::Test {
 protected:
  KeysTest() {
    std::string pattern = testing::TempDir() + "keys-XXXXXX";
    fs::current_path(folder_ = mkdtemp(pattern.data()));
    run("new cup");
    run("admit cup.admitting-key edge oslo");
  }
  ~KeysTest() override {
    fs::current_path(folder_.parent_path());
    fs::remove_all(folder_);
  }

  static std::string run(const std::string& command) {
    CLI::App app;
    add_key_commands(app);
    testing::internal::CaptureStdout();
    try {
      app.parse("keys " + command);
    } catch (...) {
      testing::internal::GetCapturedStdout();
      throw;
    }
    return testing::internal::GetCapturedStdout();
  }

  static void load() { load_credentials("oslo.key"); }

 private:
  fs::path folder_;
};

TEST_F(KeysTest, ANameThatTheFolderDoesNotKnowIsRevokedOnlyWithItsKind) {
  EXPECT_THAT([] { run("revoke cup.admitting-key anna"); }, fails_with("write @anna"));
  EXPECT_FALSE(fs::exists("anna.revocation"));
  run("revoke cup.admitting-key @anna");
  EXPECT_EQ(load_revocation("@anna.revocation").subject, "@anna");
  run("revoke cup.admitting-key lima --host");
  EXPECT_EQ(load_revocation("lima.revocation").subject, "lima");
}

TEST_F(KeysTest, ASourcesKeyFileListsEveryServer) {
  run("admit cup.admitting-key source venue");
  const Credentials key = load_credentials("venue.key");
  EXPECT_THAT(run("admit cup.admitting-key relay north"), HasSubstr("venue.key now lists"));
  EXPECT_EQ(load_credentials("venue.key").secret, key.secret);
  run("admit cup.admitting-key relay south");
  run("admit cup.admitting-key edge south --replace");
  run("admit cup.admitting-key source venue --replace");
  const std::vector<AdmittedServer> both{{Role::kSource, "venue"}, {Role::kRelay, "north"}};
  EXPECT_EQ(load_key_notes("venue.key").servers, both);
}

TEST_F(KeysTest, AdmitsANodeInAPrivateFile) {
  const Certificate certificate = load_credentials("oslo.key").certificate;
  EXPECT_EQ(certificate.feed, "cup");
  EXPECT_EQ(certificate.role, Role::kEdge);
  EXPECT_EQ(certificate.expires - certificate.issued, 24h * 365);
  for (const char* file : {"oslo.key", "cup.admitting-key"}) {
    EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_THAT(run("show oslo.key cup.admitting-key"), HasSubstr("edge oslo of the set cup"));
}

TEST_F(KeysTest, NeverOverwritesAKeyByAccident) {
  const std::string before = text_in("cup.admitting-key") + text_in("oslo.key");
  for (const char* command : {"new cup", "admit cup.admitting-key edge oslo",
                              "admit cup.admitting-key edge rome -o oslo.key --replace",
                              "admit cup.admitting-key edge rome -o cup.admitting-key --replace",
                              "revoke cup.admitting-key oslo -o oslo.key"}) {
    EXPECT_THROW(run(command), std::runtime_error) << command;
  }
  EXPECT_EQ(text_in("cup.admitting-key") + text_in("oslo.key"), before);
  EXPECT_EQ(std::distance(fs::directory_iterator("."), {}), 3) << "two keys and their dates";
}

TEST_F(KeysTest, RevokesAllKeysOrAllButTheNewOne) {
  const UtcTime first = load_credentials("oslo.key").certificate.issued;
  run("admit cup.admitting-key edge oslo --replace");
  const Credentials second = load_credentials("oslo.key");
  run("revoke cup.admitting-key oslo --keep oslo.key");
  EXPECT_TRUE(load_revocation("oslo.revocation").is_genuine(second));
  EXPECT_GE(load_revocation("oslo.revocation").version, first);
  EXPECT_LT(load_revocation("oslo.revocation").version, second.certificate.issued);
  run("revoke cup.admitting-key oslo");
  EXPECT_GE(load_revocation("oslo.revocation").version, second.certificate.issued);
}

TEST_F(KeysTest, ADateThatIsBehindMissesNoKeyAndSpoilsNone) {
  // As if this machine's date had been a day later when rome was admitted, and its key has left.
  const UtcTime tomorrow = load_credentials("oslo.key").certificate.issued + 24h;
  KeyDates("cup.admitting-key").note("rome", tomorrow, {});
  run("revoke cup.admitting-key rome");
  EXPECT_GE(load_revocation("rome.revocation").version, tomorrow);
  run("admit cup.admitting-key edge rome -o new.key");
  const UtcTime issued = load_credentials("new.key").certificate.issued;
  EXPECT_GT(issued, load_revocation("rome.revocation").version);
  run("revoke cup.admitting-key rome");
  EXPECT_GE(load_revocation("rome.revocation").version, issued);

  save_credentials("lima.key", load_authority("cup.admitting-key")
                                   .admit("lima", Role::kEdge, random_seed(), tomorrow, tomorrow));
  run("revoke cup.admitting-key lima");
  EXPECT_GE(load_revocation("lima.revocation").version, tomorrow);
}

TEST_F(KeysTest, RevokesAnOperatorUnderEitherName) {
  Admissions{.operators = {{.name = "@anna"}}}.save("cup.admitted");
  for (const std::string name : {"anna", "@anna"}) {
    run("revoke cup.admitting-key " + name);
    EXPECT_EQ(load_revocation(name + ".revocation").subject, "@anna");
  }
}

TEST_F(KeysTest, AFileWithASpareIsReplacedWhenNoNewFileCanBeMade) {
  write_wrapped_with_spare("memory", FileKind::kMemory, "", Bytes(300, 1));
  // A draft's name would be too long, which fails as a full disk does.
  const std::string name(NAME_MAX - strlen(".spare"), 'm');
  fs::rename("memory", name);
  EXPECT_ANY_THROW(write_wrapped_with_spare(name, FileKind::kMemory, "", Bytes(300, 2)));
  fs::rename("memory.spare", name + ".spare");
  for (const size_t size : {310, 20, 0, 300}) {
    const Bytes content(size, 3);
    write_wrapped_with_spare(name, FileKind::kMemory, "", content);
    EXPECT_EQ(read_wrapped(name, FileKind::kMemory), content);
  }
}

TEST_F(KeysTest, RefusesBadArguments) {
  for (const char* rest : {"edge ../up", "edge 'a b'", "viewer a", "edge a --days 0",
                           "edge a --days nan", "edge a --days 1e9"}) {
    EXPECT_THROW(run(std::string("admit cup.admitting-key ") + rest), CLI::ParseError) << rest;
  }
}

TEST_F(KeysTest, NamesWhatIsWrongWithAFile) {
  EXPECT_THAT([] { load_credentials("cup.admitting-key"); }, fails_with("node key is needed"));
  EXPECT_THAT([] { load_credentials("none.key"); }, fails_with("No such file"));
  const std::string good = text_in("oslo.key");
  for (size_t size = 0; size + 1 < good.size(); ++size) {
    std::ofstream("oslo.key") << good.substr(0, size);
    EXPECT_THAT(load, fails_with("oslo.key"));
  }
  std::ofstream("oslo.key") << "lockstep node key, format 2\n";
  EXPECT_THAT(load, fails_with("format"));
  std::ofstream("oslo.key") << good;
  fs::permissions("oslo.key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(load, fails_with("chmod 600"));
}

TEST_F(KeysTest, ReadsAFileSavedOnWindowsOrPastedFromATerminal) {
  const std::string original = text_in("oslo.key");
  for (const char* line_end : {"\r\n", "\r", "  \n", "\n  "}) {
    std::string text = "\xef\xbb\xbf";
    for (const char letter : original) text += letter == '\n' ? line_end : std::string{letter};
    std::ofstream("oslo.key") << text;
    EXPECT_EQ(load_credentials("oslo.key").certificate.name, "oslo");
  }
}

}  // namespace
}  // namespace lockstep
