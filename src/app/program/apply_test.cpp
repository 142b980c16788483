// `lockstep apply` against real processes on loopback. Each host runs from a copy of its first
// folder, so whatever else it comes to know has reached it over the network.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "app/keys/files.h"
#include "core/base/utc_text.h"
#include "core/ts/test_stream.h"
#include "lab/deploy/work_folder.h"
#include "lab/real/child_process.h"
#include "lab/real/loopback.h"
#include "os/io/test_tools.h"
#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

std::vector<std::string> gaps_of(std::string_view feed, const std::string& log) {
  std::vector<std::string> found;
  std::istringstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    const auto gap = nlohmann::json::parse(line);
    if (gap["event"] == "gap" && gap["feed"] == feed) found.push_back(line);
  }
  return found;
}

class ApplyTest : public testing::Test {
 protected:
  ApplyTest() {
    fs::create_directories(path("desk"));
    ts::TestStream encoder({.picture_bytes = 500, .keyframe_bytes = 2000});
    std::ofstream clip(path("clip.ts"));
    while (encoder.time() < 4s) clip << text_of(encoder.next_frame());
    clip.close();
    command("plan cup.toml");
    for (const char* host : {"main", "north", "oslo", "rome"}) start(host);
    EXPECT_TRUE(grows("oslo/final.ts") && grows("rome/final.ts"));
  }

  [[nodiscard]] fs::path path(const std::string& file) const { return folder.path() / file; }
  void edit(std::string_view from, std::string_view to) {
    plan.replace(plan.find(from), from.size(), to);
  }

  /// Runs `lockstep ARGUMENTS` beside the plan, and returns what it printed.
  std::string command(const std::string& arguments, int exit_code = 0,
                      const std::string& desk = "desk") {
    std::ofstream(path(desk) / "cup.toml") << plan;
    lab::ChildProcess process(shell(desk, arguments + " >../said 2>&1"));
    EXPECT_EQ(process.wait(), exit_code) << arguments << ": " << text_in(path("said"));
    return text_in(path("said"));
  }
  void start(const std::string& host) {
    hosts.erase(host);
    if (!exists(path(host))) fs::copy(path("desk/hosts") / host, path(host));
    hosts.try_emplace(host, shell(host, "run node.toml 2>>log"));
  }
  /// Copies a host's folder to it, and reloads it.
  void push(const std::string& host) {
    fs::copy(path("desk/hosts") / host, path(host),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    command(fmt::format("reload ../{}/node.toml", host));
  }
  [[nodiscard]] bool grows(const std::string& file) const {
    const size_t before = text_in(path(file)).size();
    return eventually([&] { return text_in(path(file)).size() > before; });
  }
  /// Without a line that is still being written.
  [[nodiscard]] std::string log(const std::string& host) const {
    const std::string text = text_in(path(host) / "log");
    return text.substr(0, text.rfind('\n') + 1);
  }
  /// A node's log has a thread of its own, so a line can come after what it tells of.
  [[nodiscard]] bool comes_to_log(const std::string& host, const std::string& pattern) const {
    return eventually([&] { return testing::Value(log(host), ContainsRegex(pattern)); });
  }
  bool comes_to_match() {
    return eventually(
        [&] { return lab::ChildProcess(shell("desk", "apply cup.toml --check")).wait() == 0; });
  }
  /// A second operator's folder, with the plan, the list and alice's key.
  void open_second_desk() {
    fs::create_directories(path("second"));
    for (const char* file : {"cup.admitted", "alice.operator-key"}) {
      fs::copy(path("desk") / file, path("second") / file);
    }
  }

  lab::WorkFolder folder;
  lab::Loopback loopback;
  std::string plan =
      fmt::format(R"(name = "cup"
operators = ["alice"]
[feeds.final]
sources = "main"
input = "file:../clip.ts?loop=1"
outputs = "file:final.ts"
[every.source]
allow_paths = "."
status.listen = 0
[every.relay]
status.listen = 0
[every.edge]
status.listen = 0
allow_paths = "."
[sources]
main = {{ address = "{0}", listen = "{0}" }}
[relays]
north = {{ address = "{1}", listen = "{1}" }}
[edges]
oslo = {{ region = "europe", listen = "127.0.0.1:0" }}
rome = {{ region = "europe", listen = "127.0.0.1:0" }}
[[rights]]
feeds = "final"
to = "europe"
)",
                  loopback.next_host().to_string(), loopback.next_host().to_string());
  std::map<std::string, lab::ChildProcess> hosts;

  [[nodiscard]] lab::Command shell(const std::string& place, const std::string& arguments) const {
    return {.words = {"sh", "-c",
                      fmt::format("cd '{}'; exec '" LOCKSTEP_BINARY_DIR "/lockstep' {}",
                                  path(place).string(), arguments)}};
  }
};

TEST_F(ApplyTest, AHostTakesItsPartOnceItsOwnFileIsBack) {
  edit("file:final.ts", "file:moved.ts");
  fs::rename(path("rome/node.toml"), path("aside"));
  EXPECT_THAT(command("apply cup.toml", 1), HasSubstr("node.toml"));
  fs::rename(path("aside"), path("rome/node.toml"));
  EXPECT_TRUE(grows("rome/moved.ts"));
  EXPECT_TRUE(comes_to_match());
}

TEST_F(ApplyTest, AReloadedPlanDoesNotMakeAnOperatorsPlanKnown) {
  open_second_desk();
  edit("file:final.ts", "file:moved.ts");
  command("apply cup.toml", 0, "second");
  edit("file:moved.ts", "file:final.ts");
  edit("[edges]\n", "[edges]\nlima = {}\n");
  command("plan cup.toml");
  push("north");
  EXPECT_TRUE(eventually(
      [&] { return command("history ../north/node.toml").ends_with("are in force\n"); }));
  EXPECT_THAT(command("apply cup.toml", 1), HasSubstr("does not know of the plan"));
}

TEST_F(ApplyTest, AddsAFeedAndASiteOnAirAndReachesAHostThatWasDown) {
  EXPECT_THAT(command("apply cup.toml --check"), HasSubstr("matches the plan"));
  hosts.erase("rome");
  fs::copy(path("clip.ts"), path("main/studio.ts"));
  plan += R"([[rights]]
feeds = "studio"
to = ["oslo", "rome", "lima"]
[feeds.studio]
sources = "main"
input = "file:studio.ts?loop=1"
outputs = "file:studio.ts"
)";
  edit("rome = {", "lima = { listen = '127.0.0.1:0' }\nrome = {");
  EXPECT_THAT(command("apply cup.toml --check", 1),
              AllOf(HasSubstr("studio is granted to lima, oslo, rome"),
                    HasSubstr("hosts added: lima"), HasSubstr("No answer: lima rome\n"),
                    ContainsRegex("Differs .its settings.*: main oslo\n")));
  EXPECT_FALSE(exists(path("desk/hosts/lima")));

  const size_t logged = log("oslo").size();
  EXPECT_THAT(command("apply cup.toml"),
              HasSubstr("In force, version " LOCKSTEP_VERSION ": main north oslo\n"));
  EXPECT_TRUE(grows("oslo/studio.ts"));
  EXPECT_THAT(gaps_of("final", log("oslo").substr(logged)), testing::IsEmpty());

  // The servers keep the parts, and the source its new key, through a restart.
  for (const char* host : {"main", "north", "rome", "lima"}) start(host);
  EXPECT_TRUE(grows("rome/studio.ts") && grows("lima/studio.ts") && comes_to_match());
  EXPECT_THAT(command("plan cup.toml --check"), HasSubstr("No host's files change"));
}

TEST_F(ApplyTest, ReportsEachSitesAvailabilityInAMatch) {
  const UtcTime from = utc_now() + 2s;
  plan += fmt::format("[matches]\nsemi = {{ feeds = 'final', from = {}, until = {} }}\n",
                      utc_text(from), utc_text(from + 6s));
  command("apply cup.toml");
  const auto stop_at = [this](const char* host, UtcTime until) {
    eventually([&] { return utc_now() > until; });
    hosts.at(host).signal(SIGTERM);
    hosts.at(host).wait();
  };
  // On time, however long the next commands take.
  std::future<void> stopping_rome = std::async(std::launch::async, stop_at, "rome", from + 4s);
  command("grant cup.admitting-key ../main/node.toml semi oslo");
  EXPECT_THAT(command("withdraw cup.admitting-key ../main/node.toml semi oslo", 1),
              HasSubstr("not granted to oslo by that name alone"));
  stopping_rome.get();
  stop_at("oslo", from + 9s);
  const std::string said =
      command("report ../oslo/node.toml ../rome/node.toml --match semi --json");
  const auto sites = nlohmann::json::parse(said.substr(said.find('{'))).at("sites");
  ASSERT_EQ(sites.size(), 2);
  // The input is a looped file, which has the slate's column and is no part of availability.
  const auto percent_of = [](const nlohmann::json& site) {
    return 100 * site.at("slate_seconds").get<double>() / 6;
  };
  const auto share_of = [](const nlohmann::json& frames) { return frames.get<double>() / 3.6; };
  for (const auto& site : sites) {
    SCOPED_TRACE(site.dump());
    EXPECT_EQ(site.at("availability_percent"), 0);
    EXPECT_GE(percent_of(site), share_of(site.at("frames_played")) - 0.6);
    EXPECT_LE(percent_of(site), share_of(site.at("frames_played")) + 0.6);
  }
  EXPECT_GT(percent_of(sites[0]), 90);
  EXPECT_LT(percent_of(sites[1]), 70);
  EXPECT_THAT(command("report ../main/node.toml --match final", 1), HasSubstr("it has semi"));
}

TEST_F(ApplyTest, AHostRefusesEveryPathThatItsOwnFileDoesNotAllow) {
  fs::create_directory_symlink(folder.path(), path("oslo/link"));
  const std::string sound = plan;
  for (const std::string setting :
       {"feeds.final.outputs = 'file:../stolen.ts'", "feeds.final.outputs = 'file:link/stolen.ts'",
        "feeds.final.outputs = 'file:node.key'", "feeds.final.outputs = 'file:node.state/controls'",
        "feeds.final.outputs = '-'",
        "allow_paths = '..', feeds.final.outputs = 'file:../stolen.ts'"}) {
    plan = sound;
    edit("oslo = {", "oslo = { " + setting + ",");
    EXPECT_THAT(command("apply cup.toml", 1),
                ContainsRegex("Refused .its own file does not allow .*: oslo\n"))
        << setting;
  }
  EXPECT_FALSE(exists(path("stolen.ts")));
  EXPECT_TRUE(grows("oslo/final.ts"));
}

TEST_F(ApplyTest, ASecretReachesItsHostAlone) {
  edit("oslo = {", "oslo = { viewers = { listen = '127.0.0.1:0', tokens = '{file:token}' },");
  EXPECT_THAT(command("apply cup.toml", 1), HasSubstr("cannot read a secret from the file token"));
  std::ofstream(path("desk/token")) << "only-for-this-test\n";
  EXPECT_THAT(command("apply cup.toml --json"),
              ContainsRegex(R"("name": "oslo",\s*"state": "restart",\s*"detail": ".viewers)"));
  const auto holds_it = [&](const std::string& file, FileKind kind) {
    return exists(path(file)) &&
           text_of(read_wrapped(path(file), kind)).find("only-for-this-test") != std::string::npos;
  };
  EXPECT_TRUE(eventually([&] { return holds_it("oslo/node.state/applied", FileKind::kApplied); }));
  EXPECT_FALSE(holds_it("north/node.state/controls", FileKind::kControls));
  start("oslo");
  EXPECT_TRUE(comes_to_match());
}

TEST_F(ApplyTest, AHostThatCannotStartOrLosesTheSetGoesBackAndSaysSo) {
  const UdpSocket taken(loopback.next_host());
  edit(R"(rome = { region = "europe", listen = "127.0.0.1:0" })",
       fmt::format("rome = {{ region = 'europe', listen = '{}' }}", taken.address().to_string()));
  edit(R"(listen = "127.0.0.1:0")", "lines = 'no-such-line'");
  EXPECT_THAT(command("apply cup.toml"), ContainsRegex("Restart .listen.*: rome\n"));
  EXPECT_TRUE(eventually([&] {
    return exists(path("oslo/node.state/applied")) && exists(path("rome/node.state/applied"));
  }));
  start("oslo");
  start("rome");
  EXPECT_TRUE(comes_to_log("oslo", "went back"));
  EXPECT_TRUE(grows("oslo/final.ts") && grows("rome/final.ts"));
  EXPECT_THAT(command("apply cup.toml --check", 1),
              AllOf(ContainsRegex("lost the set with it, so it went back.*: oslo\n"),
                    ContainsRegex("in use, so it went back.*: rome\n")));
}

TEST_F(ApplyTest, UndoesNeitherACommandsRightsNorAnotherOperatorsPlan) {
  open_second_desk();
  command("withdraw alice.operator-key ../main/node.toml final europe", 0, "second");
  EXPECT_THAT(command("grant alice.operator-key ../main/node.toml final olso", 1, "second"),
              HasSubstr("did you mean oslo?"));
  command("grant alice.operator-key ../main/node.toml final oslo", 0, "second");
  EXPECT_THAT(command("apply cup.toml"),
              HasSubstr("  final is granted to oslo\n  final is withdrawn from europe\n"));
  EXPECT_THAT(command("controls ../main/node.toml"),
              testing::EndsWith("is oslo, rome\nthe feed final is granted to oslo\n"));
  edit(R"(to = "europe")", R"(to = "rome")");
  EXPECT_THAT(command("apply cup.toml", 1),
              AllOf(HasSubstr("withdrawn from europe"), HasSubstr("final is granted to rome")));
  edit(R"(to = "rome")", R"(to = "oslo")");
  command("apply cup.toml");

  command("apply cup.toml", 0, "second");
  edit("file:final.ts", "file:second.ts");
  command("apply cup.toml", 0, "second");
  EXPECT_TRUE(grows("oslo/second.ts"));
  EXPECT_TRUE(comes_to_log("oslo", "plan_applied.*@alice"));
  edit("file:second.ts", "file:first.ts");
  EXPECT_THAT(command("apply cup.toml", 1), ContainsRegex("Differs .its settings.*: oslo rome\n"));
  command("apply cup.toml --force");
  EXPECT_TRUE(grows("oslo/first.ts"));
}

TEST_F(ApplyTest, AServerWithAnEmptyDiskDoesNotUndoAGrantWithItsFilesTable) {
  open_second_desk();
  command("grant alice.operator-key ../main/node.toml final rome", 0, "second");
  edit(R"(to = "europe")", R"(to = "oslo")");
  command("plan cup.toml");
  hosts.erase("north");
  fs::remove_all(path("north"));
  start("north");
  EXPECT_TRUE(comes_to_log("north", "are kept"));
  for (const char* server : {"main", "north"}) {
    EXPECT_THAT(command(fmt::format("controls ../{}/node.toml", server)),
                ContainsRegex("final is granted to .*rome"));
  }
}

TEST_F(ApplyTest, APlanFromAFolderThatMissedANewFeedAndARevocationUndoesOnlyTheFeed) {
  fs::copy(path("desk"), path("second"), fs::copy_options::recursive);
  const std::string earlier = plan;
  fs::copy(path("clip.ts"), path("main/studio.ts"));
  plan += "[feeds.studio]\nsources = 'main'\ninput = 'file:studio.ts?loop=1'\n";
  edit("rome = {", "# rome = {");
  command("apply cup.toml");
  plan = earlier;
  edit("file:final.ts", "file:second.ts");
  EXPECT_THAT(command("apply cup.toml --force", 0, "second"),
              HasSubstr(": main north oslo\nNo answer: rome\n"));
  EXPECT_TRUE(grows("oslo/second.ts"));
  EXPECT_TRUE(comes_to_log("rome", "revoked"));
}

TEST_F(ApplyTest, UndoesNoPushedFileAndRefusesToKeepAnOperatorWhoHasLeft) {
  open_second_desk();
  const std::string earlier = plan;
  edit("file:final.ts", "file:pushed.ts");
  command("plan cup.toml");
  push("oslo");
  plan = earlier;
  EXPECT_THAT(command("apply cup.toml", 0, "second"), ContainsRegex("Own file[^\n]*: oslo\n"));
  EXPECT_TRUE(grows("oslo/pushed.ts"));
  std::ofstream(path("north/node.toml"), std::ios::app) << "priority = 'final'\n";
  command("reload ../north/node.toml");
  EXPECT_THAT(command("apply cup.toml", 1, "second"), HasSubstr("a change to the file of north"));
  edit(R"(["alice"])", "[]");
  EXPECT_THAT(command("apply cup.toml --force", 1, "second"), HasSubstr("alice has left the plan"));
}

TEST_F(ApplyTest, AnEditFromBeforeTheFirstApplyHoldsUntilItIsForced) {
  std::string text = text_in(path("oslo/node.toml"));
  std::ofstream(path("oslo/node.toml")) << text.replace(text.find("final.ts"), 5, "own");
  command("reload ../oslo/node.toml");
  edit("file:final.ts", "file:moved.ts");
  for (int run = 0; run < 2; ++run)
    EXPECT_THAT(command("apply cup.toml"), ContainsRegex("Own file[^\n]*: oslo\n"));
  EXPECT_TRUE(grows("oslo/own.ts") && grows("rome/moved.ts"));
  command("apply cup.toml --force");
  EXPECT_TRUE(grows("oslo/moved.ts"));
}

TEST_F(ApplyTest, ASitesLocalFileOutlastsAPlanAMistakeAndARestart) {
  std::ofstream(path("oslo/local.toml")) << "feeds.final.outputs = 'file:own.ts'\n";
  command("reload ../oslo/node.toml");
  EXPECT_THAT(command("apply cup.toml --check"), HasSubstr("local.toml (sets outputs): oslo\n"));
  std::ofstream(path("oslo/local.toml")) << "feeds.final.ouputs = 'file:other.ts'\n";
  EXPECT_THAT(command("reload ../oslo/node.toml", 1), HasSubstr("local.toml:1: unknown key"));
  edit("file:final.ts", "file:moved.ts");
  EXPECT_THAT(command("apply cup.toml"), HasSubstr(": main north oslo rome\n"));
  EXPECT_TRUE(grows("oslo/own.ts") && grows("rome/moved.ts"));
  hosts.at("oslo").signal(SIGTERM);
  hosts.at("oslo").wait();
  start("oslo");
  EXPECT_TRUE(grows("oslo/own.ts"));
  EXPECT_FALSE(exists(path("oslo/moved.ts")));
}

TEST_F(ApplyTest, WhatARevokedOperatorHasAppliedEnds) {
  edit("file:final.ts", "file:owner.ts");
  command("apply cup.toml");
  open_second_desk();
  const std::string sound = plan;
  edit("file:owner.ts", "file:alice.ts");
  command("apply cup.toml", 0, "second");
  EXPECT_TRUE(grows("oslo/alice.ts"));
  plan = sound;
  edit(R"(["alice"])", "[]");
  command("plan cup.toml");
  push("main");
  EXPECT_TRUE(grows("oslo/owner.ts"));
}

TEST_F(ApplyTest, AHostThatLosesItsDiskComesBackWithAllThatWasApplied) {
  edit("oslo = {", "oslo = { downlink = '100 Mbps',");
  EXPECT_THAT(command("apply cup.toml"), ContainsRegex("Restart .downlink.*: oslo\n"));
  hosts.erase("oslo");
  fs::remove_all(path("oslo/node.state"));
  start("oslo");
  EXPECT_TRUE(comes_to_match());
}

TEST_F(ApplyTest, ASourceThatLosesItsDiskAirsNothingOfItsFormerInput) {
  constexpr std::array<ts::Pid, 2> kPids{0x200, 0x201};
  const std::array ports{loopback.next_host().to_string(), loopback.next_host().to_string()};
  const auto encode_to = [&](const std::stop_token& stop, size_t which) {
    const ts::Pid pid = kPids.at(which);
    ts::TestStream stream(
        {.video_pid = pid, .pcr_pid = pid, .picture_bytes = 500, .keyframe_bytes = 2000});
    const io::TestSocket socket;
    for (const LocalTime began = local_now(); !stop.stop_requested();) {
      socket.send(ports.at(which), stream.next_frame());
      std::this_thread::sleep_for(began + stream.time() - local_now());
    }
  };
  const std::array encoders{std::jthread(encode_to, 0), std::jthread(encode_to, 1)};
  const auto has_aired = [&](size_t which, size_t since) {
    const std::string aired = text_in(path("oslo/final.ts"));
    const ByteView bytes = bytes_of(aired);
    for (size_t at = since - (since % 188); at + 188 <= bytes.size(); at += 188) {
      if (((bytes[at + 1] % 32) * 256) + bytes[at + 2] == kPids.at(which)) return true;
    }
    return false;
  };
  edit("file:../clip.ts?loop=1", "udp://" + ports[0]);
  command("plan cup.toml");
  push("main");
  edit(ports[0], ports[1]);
  command("apply cup.toml");
  ASSERT_TRUE(eventually([&] { return has_aired(1, 0); }));
  hosts.erase("main");
  const size_t at_loss = text_in(path("oslo/final.ts")).size();
  fs::remove_all(path("main/node.state"));
  start("main");
  EXPECT_TRUE(comes_to_match());
  // By then, what it sent before it matched has been played.
  std::this_thread::sleep_for(1500ms);
  const size_t at_match = text_in(path("oslo/final.ts")).size();
  EXPECT_TRUE(eventually([&] { return has_aired(1, at_match); }));
  EXPECT_FALSE(has_aired(0, at_loss));
}

TEST_F(ApplyTest, ASitesEditOfItsViewersHidesNoRestartThatThePlanNeeds) {
  edit("oslo = {", "oslo = { viewers = { listen = '127.0.0.1:0', open = true, threads = 1 },");
  command("apply cup.toml");
  start("oslo");
  ASSERT_TRUE(comes_to_match());
  std::ofstream(path("oslo/local.toml")) << "viewers.max_connections = 9\n";
  command("reload ../oslo/node.toml");
  command("apply cup.toml --check");
  edit("threads = 1", "threads = 2");
  EXPECT_THAT(command("apply cup.toml"), ContainsRegex("Restart ..viewers.*: oslo\n"));
}

TEST_F(ApplyTest, AChannelThatAPlanAddsPlaysWithoutARestart) {
  edit("oslo = {", "oslo = { channel = { feed = 'final', outputs = 'file:channel.ts' },");
  command("apply cup.toml");
  EXPECT_TRUE(grows("oslo/channel.ts"));
}

TEST_F(ApplyTest, ARestoredFolderRevokesAnOperatorWhoWasAddedSince) {
  fs::copy(path("desk"), path("second"), fs::copy_options::recursive);
  const std::string earlier = plan;
  edit(R"(["alice"])", "['alice', 'temp']");
  command("apply cup.toml");
  plan = earlier;
  EXPECT_THAT(command("keys revoke cup.admitting-key temp", 1, "second"), HasSubstr("@temp"));
  command("keys revoke cup.admitting-key temp --host", 0, "second");
  EXPECT_THAT(command("revoke ../main/node.toml temp.revocation", 1, "second"),
              HasSubstr("temp is an operator"));
  EXPECT_THAT(command("apply cup.toml", 1, "second"), HasSubstr("the operator temp is revoked"));
  command("apply cup.toml --force", 0, "second");
  EXPECT_THAT(command("withdraw temp.operator-key ../main/node.toml final europe", 1),
              HasSubstr("revoked"));
}

TEST_F(ApplyTest, OnlyTheAdmittingKeyAppliesANewPublicKey) {
  open_second_desk();
  const std::string made = command("keys make");
  const std::string line = made.substr(made.find("public_key"));
  edit("oslo = {", "oslo = { " + line.substr(0, line.find('\n')) + ",");
  EXPECT_THAT(command("apply cup.toml", 1, "second"), HasSubstr("oslo has a new public_key"));
  command("apply cup.toml --check", 1, "second");
  fs::remove(path("desk/hosts/rome/node.key"));
  EXPECT_THAT(command("apply cup.toml"), HasSubstr("key files of rome are missing"));
  EXPECT_THAT(command("controls ../main/node.toml"),
              AllOf(HasSubstr("keys of oslo"), Not(HasSubstr("keys of rome"))));
}

TEST_F(ApplyTest, AnOperatorAdmitsNoHostAndCanBeRevoked) {
  open_second_desk();
  const std::string sound = plan;
  edit("rome = {", "lima = {}\nrome = {");
  EXPECT_THAT(command("apply cup.toml", 1, "second"), HasSubstr("no edge lima is admitted"));
  plan = sound;
  edit("file:final.ts", "file:alice.ts");
  command("apply cup.toml", 0, "second");
  plan = sound;
  edit(R"(["alice"])", "[]");
  EXPECT_THAT(command("apply cup.toml --force"), HasSubstr("alice's key is revoked"));
  EXPECT_TRUE(grows("oslo/final.ts"));
  EXPECT_THAT(command("apply cup.toml --force", 1, "second"), HasSubstr("revoked"));
  EXPECT_THAT(log("oslo"), Not(HasSubstr("no_right")));
}

TEST_F(ApplyTest, RevokesAnOperatorOnlyOnceThePlanIsInTheLog) {
  hosts.erase("main");
  edit(R"(["alice"])", "[]");
  EXPECT_THAT(command("apply cup.toml", 1), HasSubstr("nothing was changed"));
  EXPECT_THAT(log("north"), Not(HasSubstr("keys of @alice")));
  start("main");
  const size_t before = log("north").size();
  command("apply cup.toml");
  EXPECT_TRUE(comes_to_log("north", "keys of @alice"));
  ASSERT_TRUE(
      eventually([&] { return log("north").find("are in force", before) != std::string::npos; }));
  const size_t at = log("north").rfind(R"("entry": )", log("north").find("are in force", before));
  const std::string entry = log("north").substr(at, log("north").find(',', at) + 1 - at);
  ASSERT_TRUE(comes_to_log("main", entry) && comes_to_log("main", "keys of @alice"));
  // The server that has the entry first tells the other of the revocation, which can outrun it.
  const auto has_entry_first = [&](const std::string& host) {
    return log(host).find(entry) < log(host).find("keys of @alice");
  };
  EXPECT_TRUE(has_entry_first("north") || has_entry_first("main"));
}

TEST_F(ApplyTest, HearsAHostThatHasSharedItsKey) {
  fs::copy(path("desk/hosts/oslo"), path("copy"));
  start("copy");
  ASSERT_TRUE(comes_to_log("copy", "oslo~2"));
  hosts.erase("oslo");
  EXPECT_TRUE(comes_to_match());
}

TEST_F(ApplyTest, UndoesNoWithdrawalThatIsGivenWhileItWaitsForAHost) {
  hosts.erase("rome");
  edit(R"(to = "europe")", R"(to = ["oslo", "rome"])");
  std::ofstream(path("desk/cup.toml")) << plan;
  lab::ChildProcess applying(shell("desk", "apply cup.toml >/dev/null 2>&1"));
  std::this_thread::sleep_for(1s);
  // It fails if the plan has come first.
  const int code =
      lab::ChildProcess(shell("desk", "withdraw cup.admitting-key ../main/node.toml final europe"))
          .wait();
  applying.wait();
  const std::string rights = command("controls ../main/node.toml");
  EXPECT_EQ(rights.find("no feed is granted") != std::string::npos, code == 0) << rights;
}

TEST_F(ApplyTest, AHostsOwnFileHoldsAgainOnceItIsChangedAndMissingKeysShutNobodyOut) {
  edit("file:final.ts", "file:applied.ts");
  command("apply cup.toml");
  EXPECT_TRUE(grows("oslo/applied.ts"));
  edit("file:applied.ts", "file:pushed.ts");
  command("plan cup.toml");
  for (const std::string host : {"oslo", "rome"}) {
    fs::copy(path("desk/hosts") / host, path(host),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }
  command("reload ../oslo/node.toml");
  // With an empty disk it is sent the earlier part again.
  hosts.erase("rome");
  fs::remove_all(path("rome/node.state"));
  start("rome");
  EXPECT_TRUE(grows("oslo/pushed.ts") && grows("rome/pushed.ts") && comes_to_match());

  fs::remove_all(path("desk/hosts"));
  edit("file:pushed.ts", "file:last.ts");
  command("apply cup.toml");
  EXPECT_TRUE(grows("oslo/last.ts") && grows("rome/last.ts"));
}

}  // namespace
}  // namespace lockstep
