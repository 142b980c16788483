// The program as an operator meets it: real processes on loopback, their logs and their signals.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "app/console/local_socket.h"
#include "app/keys/key_file.h"
#include "core/ts/test_stream.h"
#include "lab/deploy/work_folder.h"
#include "lab/real/child_process.h"
#include "lab/real/line_pipe.h"
#include "lab/real/loopback.h"
#include "lab/world/encoder.h"
#include "os/http/test_client.h"
#include "os/net/os_clock.h"
#include "os/net/test_disk.h"
#include "os/net/test_helpers.h"
#include "os/net/udp_receiver.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::string_view kLoopback = "127.0.0.1:0";

class Program {
 public:
  explicit Program(const fs::path& file)
      : process_({.words = {LOCKSTEP_BINARY_DIR "/lockstep", "run", file},
                  .errors = pipe_.write_end()}) {}

  /// A field of the next such line in the log.
  std::string await(std::string_view event, const std::string& field = "message") {
    const bool found = eventually([&] {
      pipe_.drain();
      while (seen_ < lines_.size()) {
        if (lines_[seen_++]["event"] == event) return true;
      }
      return false;
    });
    EXPECT_TRUE(found) << "no " << event << " in " << nlohmann::json(lines_).dump(1);
    return found ? lines_[seen_ - 1].value(field, "") : "";
  }

  void signal(int number) const { process_.signal(number); }
  std::optional<int> exit_code() {
    eventually([this] {
      const bool has_ended = process_.exit_code().has_value();
      pipe_.drain();
      return has_ended;
    });
    return process_.exit_code();
  }

 private:
  void take(std::string_view line) {
    nlohmann::json parsed = nlohmann::json::parse(line, nullptr, false);
    // Such as a sanitizer's report.
    ASSERT_TRUE(parsed.is_object()) << line;
    lines_.push_back(std::move(parsed));
  }

  std::vector<nlohmann::json> lines_;
  size_t seen_ = 0;
  lab::LinePipe pipe_{[this](auto line) { take(line); }};
  lab::ChildProcess process_;
};

struct Decoder {
  UdpSocket socket{*Address::parse(kLoopback)};
  UdpReceiver receiver{socket};

  [[nodiscard]] std::string url() const { return "udp://" + socket.address().to_string(); }

  /// Whether something comes from now on.
  bool is_fed() {
    while (receiver.next() != nullptr) {
    }
    return eventually([this] { return receiver.next() != nullptr; });
  }
};

/// A feed that a source plays from a file, and that an edge records.
struct RecordedFeed {
  static constexpr int kFramesPerSecond = 25;

  RecordedFeed(const fs::path& folder, std::uint64_t number)
      : name(fmt::format("feed-{}", number)), recording(folder / (name + "-out.ts")) {
    ts::TestStream stream({.frame_ticks = ts::kTicksPerSecond / kFramesPerSecond,
                           .picture_bytes = 500,
                           .keyframe_bytes = 20'000,
                           .keyframe_every = kFramesPerSecond,
                           .seed = number});
    frames = stream.frames(size_t{90} * kFramesPerSecond);
    std::ofstream clip(folder / (name + ".ts"));
    for (const Bytes& frame : frames) clip << text_of(frame);
  }

  [[nodiscard]] size_t recorded_bytes() const {
    return fs::exists(recording) ? fs::file_size(recording) : 0;
  }

  /// How much of the recording is left when the clip's frames are taken off its front, in order.
  /// An edge may skip frames.
  [[nodiscard]] size_t foreign_bytes() const {
    const std::string recorded = text_in(recording);
    std::string_view rest = recorded;
    for (const Bytes& frame : frames) {
      if (rest.starts_with(text_of(frame))) rest.remove_prefix(frame.size());
    }
    return rest.size();
  }

  std::string name;
  fs::path recording;
  std::vector<Bytes> frames;
};

class ProgramTest : public testing::Test {
 protected:
  fs::path configure(const std::string& name, Role role, const std::string& rest) {
    save_credentials(folder.path() / (name + ".key"),
                     authority.admit(name, role, random_seed(), utc_now(), utc_now() + 2400h));
    fs::path file = folder.path() / (name + ".toml");
    std::ofstream(file) << fmt::format("key = '{}.key'\nrealtime = false\n{}\nstatus.listen = 0\n",
                                       name, rest);
    return file;
  }

  static std::string joining(const std::string& parent) {
    return fmt::format("listen = '{}'\njoin = '{}'\n", kLoopback, parent);
  }

  fs::path configure_source() {
    const lab::World world(
        lab::load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/storm.toml", {"feed.mbps=1"}));
    lab::Encoder encoder(world);
    std::ofstream clip(folder.path() / "clip.ts");
    for (int datagram = 0; datagram < 2000; ++datagram) clip << text_of(encoder.take());
    return configure("source", Role::kSource,
                     fmt::format("listen = '{}'\ninput = 'file:clip.ts?loop=1'", kLoopback));
  }

  lab::WorkFolder folder;
  Authority authority{.feed = "cup", .secret = random_seed()};
};

TEST_F(ProgramTest, AnEdgeWhoseOnlyOutputFailsIsUnhealthyAndIsCreditedNothing) {
  Program source(configure_source());
  const fs::path file = configure(
      "edge", Role::kEdge,
      joining(source.await("started", "listen")) + "outputs = 'file:no-such-folder/match.ts'");
  Program edge(file);
  const std::string url = edge.await("status_port", "url");
  const auto succeeds = [](const std::string& command) {
    return std::system(command.c_str()) == 0;
  };
  EXPECT_TRUE(eventually([&] {
    return succeeds(fmt::format(
        "curl -s -w '%{{http_code}}' {}health | tr -d '\\n' | grep -q no_output503", url));
  }));
  edge.signal(SIGTERM);
  EXPECT_EQ(edge.exit_code(), 0);
  EXPECT_TRUE(
      succeeds(fmt::format("'{}/lockstep' report '{}' | grep '^edge,0,.*,cup,sealed,0.000,'",
                           LOCKSTEP_BINARY_DIR, file.string())));
}

TEST_F(ProgramTest, PlaysReloadsAndStops) {
  Program source(configure_source());
  Program relay(configure("relay", Role::kRelay, joining(source.await("started", "listen"))));
  const std::uint16_t port = Address::parse(relay.await("started", "listen")).value().port;
  const auto configure_edge = [&](const std::string& output) {
    return configure("edge", Role::kEdge,
                     joining(fmt::format("localhost:{}", port)) + "outputs = '" + output + "'");
  };
  Decoder first;
  Program edge(configure_edge(first.url()));
  ASSERT_TRUE(first.is_fed());

  configure_edge("ftp://nowhere");
  edge.signal(SIGHUP);
  EXPECT_THAT(edge.await("reload_failed"), HasSubstr("edge.toml:5: "));
  EXPECT_TRUE(first.is_fed());

  Decoder second;
  configure_edge(second.url());
  edge.signal(SIGHUP);
  edge.await("reloaded");
  EXPECT_TRUE(second.is_fed());

  for (Program* program : {&edge, &relay, &source}) {
    program->signal(SIGTERM);
    EXPECT_EQ(program->exit_code(), 0);
  }
}

// A host calls on more threads only for much work. Under ThreadSanitizer these feeds are that.
TEST_F(ProgramTest, ManyFeedsStayWholeAndInOrderOnSeveralThreads) {
  std::vector<RecordedFeed> feeds;
  std::vector<std::string> names;
  std::string inputs;
  std::string outputs;
  for (std::uint64_t number = 1; number <= 8; ++number) {
    const std::string& name = names.emplace_back(feeds.emplace_back(folder.path(), number).name);
    inputs += fmt::format("feeds.{0}.input = 'file:{0}.ts'\n", name);
    outputs += fmt::format("feeds.{0}.outputs = 'file:{0}-out.ts'\n", name);
  }
  // A slow host may shed feeds, so this only gives them their chance.
  const auto play_on = [&] {
    std::vector<size_t> wanted;
    for (const RecordedFeed& feed : feeds) wanted.push_back(feed.recorded_bytes() + 100'000);
    eventually([&] {
      return std::ranges::equal(feeds, wanted, std::greater{}, &RecordedFeed::recorded_bytes);
    });
  };
  const auto stop = [](Program& node) {
    node.signal(SIGTERM);
    EXPECT_EQ(node.exit_code(), 0);
  };
  const std::string threads = "threads = 4\n";
  const fs::path file = configure("source", Role::kSource,
                                  fmt::format("listen = '{}'\n", kLoopback) + threads + inputs);
  save_credentials(
      folder.path() / "source.key",
      authority.admit_source("source", names, random_seed(), utc_now(), utc_now() + 2400h));
  Program source(file);
  const std::string joining_source = joining(source.await("started", "listen")) + threads;
  Program first(configure("first", Role::kRelay, joining_source));
  Program edge(configure("edge", Role::kEdge,
                         joining(first.await("started", "listen")) + threads + outputs));
  play_on();

  Program second(configure("second", Role::kRelay, joining_source));
  second.await("started");
  stop(first);
  play_on();
  for (Program* node : {&edge, &second, &source}) stop(*node);
  for (const RecordedFeed& feed : feeds) EXPECT_EQ(feed.foreign_bytes(), 0) << feed.name;
  // That sanitizer can make every frame late.
#ifndef __SANITIZE_THREAD__
  EXPECT_GT(feeds.front().recorded_bytes(), 0);
#endif
}

TEST_F(ProgramTest, AReloadChangesARunningFeedsInputAndLatency) {
  const fs::path file = configure_source();
  const auto rewrite = [&](std::string_view input, std::string_view latency) {
    std::ofstream(file) << fmt::format(
        "key = 'source.key'\nrealtime = false\nlisten = '{}'\ninput = '{}'\nlatency = '{}'\n"
        "status.listen = 0\n",
        kLoopback, input, latency);
  };
  rewrite("file:no-such-clip.ts", "1200 ms");
  Program source(file);
  const std::string url = source.await("status_port", "url");
  Decoder decoder;
  Program edge(
      configure("edge", Role::kEdge,
                joining(source.await("started", "listen")) + "outputs = '" + decoder.url() + "'"));
  EXPECT_EQ(edge.await("stall", "cause"), "no input at the source");

  rewrite("file:clip.ts?loop=1", "700 ms");
  source.signal(SIGHUP);
  EXPECT_TRUE(decoder.is_fed());
  EXPECT_EQ(std::system(
                fmt::format("curl -s {}status.json | grep -q '\"latency_ms\": *700'", url).c_str()),
            0);

  // An input that is delivering is replaced too.
  rewrite("file:no-such-clip.ts", "700 ms");
  source.signal(SIGHUP);
  EXPECT_EQ(edge.await("stall", "cause"), "no input at the source");
}

TEST_F(ProgramTest, ARelayThatListsNoFeedsIsHealthyInASetOfNamedFeeds) {
  const fs::path file = configure(
      "source", Role::kSource,
      fmt::format("listen = '{}'\nfeeds.final.input = 'file:no-such-clip.ts'", kLoopback));
  save_credentials(folder.path() / "source.key",
                   authority.admit_source("source", std::vector<std::string>{"final"},
                                          random_seed(), utc_now(), utc_now() + 2400h));
  Program source(file);
  Program relay(configure("relay", Role::kRelay, joining(source.await("started", "listen"))));
  const std::string url = relay.await("status_port", "url");
  EXPECT_TRUE(eventually([&] {
    return std::system(fmt::format("curl -sf {}health | grep -q idle", url).c_str()) == 0;
  }));
}

TEST_F(ProgramTest, AnEdgesOnlyFeedAlsoAnswersUrlsThatNameNone) {
  lab::Loopback loopback;
  const Address site = loopback.next_host();
  Program edge(configure(
      "edge", Role::kEdge,
      joining(loopback.next_host().to_string()) +
          fmt::format("feeds.final = {{}}\nviewers = {{listen = '{}', open = true, threads = 1}}",
                      site.to_string())));
  edge.await("started");
  // A feed that is served, but has yet to play, has no playlist.
  const auto status_of = [&](const char* path) { return TestClient(site).get(path).status; };
  EXPECT_TRUE(eventually([&] { return status_of("/feeds/final/live.m3u8") == 503; }));
  EXPECT_EQ(status_of("/live.m3u8"), 503);
  EXPECT_EQ(status_of("/feeds/cup/live.m3u8"), 404);
}

TEST_F(ProgramTest, RefusesAnotherNodesKeyOnReload) {
  Program node(configure("node", Role::kEdge, joining("127.0.0.1:9")));
  node.await("started");
  configure("node", Role::kRelay, joining("127.0.0.1:9"));
  node.signal(SIGHUP);
  EXPECT_THAT(node.await("reload_failed"), HasSubstr("node.key"));
}

TEST_F(ProgramTest, TakesCommandsWheneverItsStateFolderCanBeUsed) {
  const fs::path state = folder.path() / "state";
  // It can be deleted no more than an old socket on a read-only disk.
  fs::create_directories(state / "control.sock");
  Program node(configure("node", Role::kEdge, joining("127.0.0.1:9") + "state_dir = 'state'"));
  EXPECT_THAT(node.await("state_unusable"), HasSubstr("Is a directory"));
  const auto answers = [&] {
    try {
      return ask_node(state, {}), true;
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  for (const fs::path& gone : {state / "control.sock", state / "control.sock", state}) {
    fs::rename(gone, folder.path() / "gone");
    EXPECT_TRUE(eventually(answers)) << gone;
    fs::remove_all(folder.path() / "gone");
  }
}

// A named pipe that nobody writes to holds its reader as a dead disk does.
TEST_F(ProgramTest, AReloadThatHangsIsGivenUpAndHoldsUpNoOther) {
  const fs::path file = configure("node", Role::kEdge, joining("127.0.0.1:9"));
  Program node(file);
  node.await("started");
  fs::rename(file, folder.path() / "kept");
  ASSERT_EQ(mkfifo(file.c_str(), S_IRUSR | S_IWUSR), 0);
  node.signal(SIGHUP);
  EXPECT_THAT(node.await("reload_failed"), HasSubstr("does not answer"));
  fs::rename(folder.path() / "kept", file);
  node.signal(SIGHUP);
  node.await("reloaded");
  node.signal(SIGTERM);
  EXPECT_EQ(node.exit_code(), 0);
}

TEST_F(ProgramTest, PlaysAndStopsWhileTheDiskOfItsStateDoesNotAnswer) {
  const HungDisk disk(folder.path() / "share");
  if (!disk) GTEST_SKIP() << "needs root and FUSE";
  // The edge is meant to end without joining its threads.
  setenv("TSAN_OPTIONS", "report_thread_leaks=0", 0);
  Program source(configure_source());
  Decoder decoder;
  Program edge(configure("edge", Role::kEdge,
                         joining(source.await("started", "listen")) +
                             "state_dir = 'share/state'\noutputs = '" + decoder.url() + "'"));
  EXPECT_THAT(edge.await("state_unusable"), HasSubstr("does not answer"));
  EXPECT_TRUE(decoder.is_fed());
  edge.signal(SIGTERM);
  EXPECT_THAT(edge.await("stop_cut_short"), HasSubstr("state folder"));
  EXPECT_EQ(edge.exit_code(), 0);
}

TEST_F(ProgramTest, SaysWhyItCannotStart) {
  const Decoder squatter;
  const std::string taken = squatter.socket.address().to_string();
  Program relay(
      configure("relay", Role::kRelay, fmt::format("listen = '{0}'\njoin = '{0}'", taken)));
  EXPECT_THAT(relay.await("failed"), HasSubstr(taken));
  EXPECT_EQ(relay.exit_code(), 1);
}

}  // namespace
}  // namespace lockstep
