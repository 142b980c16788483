// Real players and a real proxy against two edges' servers, with real video.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "app/viewers/viewer_server.h"
#include "core/hls/test_source.h"
#include "core/ts/framer.h"
#include "lab/deploy/work_folder.h"
#include "lab/real/child_process.h"
#include "lab/real/loopback.h"
#include "lab/viewers/shell.h"
#include "os/http/listener.h"
#include "os/http/server.h"
#include "os/http/test_client.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

using testing::HasSubstr;

const std::string kToken = "token-0123456789abcdef";
const std::string kSigningKey = "key-0123456789abcdef";
constexpr double kFps = 30;

/// Eighty seconds of H.264 with B-frames and AAC, cut into frames as a source cuts it.
class Clip final : FrameSink, EventSink {
 public:
  Clip() {
    const std::string file = output_of(
        "ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine -t 80 -threads 1 "
        "-c:v libx264 -preset ultrafast -bf 2 -g 30 -c:a aac -pes_payload_size 0 -f mpegts -");
    Framer(*this, *this).handle_bytes({}, {}, bytes_of(file));
    frames.pop_back();
  }

  /// After the first keyframe, turns each SPS and PPS into a unit of a type that decoders ignore.
  void send_codec_headers_once() {
    for (Frame& frame : frames | std::views::drop(10)) {
      for (const std::uint8_t head : {0x67, 0x68}) {
        const auto found = std::ranges::search(frame.bytes, Bytes{0, 0, 1, head});
        if (frame.traits.keyframe) frame.bytes.at(found.end() - 1 - frame.bytes.begin()) = 0x1e;
      }
    }
  }

  std::vector<Frame> frames;

 private:
  void begin_frame(LocalTime, LocalTime, bool) override { frames.emplace_back(); }
  void add_bytes(LocalTime, ByteView bytes, bool) override {
    std::ranges::copy(bytes, std::back_inserter(frames.back().bytes));
  }
  void end_frame(LocalTime, const FrameTraits& traits) override {
    frames.back().traits = {.keyframe = traits.keyframe, .span = from_seconds(1 / kFps)};
  }
  void report(Event) override {}
};

enum class Trouble : std::uint8_t {
  kNone,
  kFirstEdgeMissesAFrame,
  kEdgesMissAFrame,
  kEdgesAreCutOff,
  kFirstEdgeRestarts,
  kSecondEdgeRestarts,
  /// With one encoder, and no frame lost.
  kHandOver,
  kTakeover,
  kEncoderRestart
};

struct Edge {
  explicit Edge(const Address& address = kAnyLoopbackPort)
      : server({.listen = address,
                .access = {.tokens = {kToken}, .signing_keys = {kSigningKey}},
                .threads = 1}) {
    server.set_default_feed("feed");
  }

  ViewerServer server;
  ViewerFeed feed{server, "feed"};
};

void restart(std::optional<Edge>& edge) { edge.emplace(edge->server.address()); }

class Players : public testing::Test {
 protected:
  /// Plays the clip in real time, after a first five seconds at once. The troubles come three
  /// seconds apart once a browser plays.
  void start_feed(const std::vector<Trouble>& troubles = {}) {
    feed_ = std::jthread([this, troubles](const std::stop_token& stop) {
      const LocalTime zero = local_now() - 5s;
      size_t watched = 0;
      for (size_t next = 0; next < clip_.frames.size() && !stop.stop_requested(); ++next) {
        if (playing_) ++watched;
        const bool due = watched % 90 == 45 && watched / 90 < troubles.size();
        play_frame(zero, next, due ? troubles[watched / 90] : Trouble::kNone);
      }
    });
    wait_for_playlists();
  }

  void wait_for_playlists() {
    EXPECT_TRUE(eventually(
        [&] { return first_->feed.status().has_playlist && second_->feed.status().has_playlist; }));
  }

  [[nodiscard]] std::string url(const std::string& file) const {
    return fmt::format("http://{}/{}/{}", first_address_.to_string(), kToken, file);
  }

  [[nodiscard]] std::string name(std::uint64_t segment, std::optional<std::uint64_t> part) const {
    return source_.name(segment, part);
  }

  static bool has_browser() {
    return !output_of("test -d '" LOCKSTEP_SOURCE_DIR "/web/node_modules' && command -v chromium")
                .empty();
  }
  static bool has_nginx() { return std::filesystem::exists("/usr/sbin/nginx"); }

  /// By the end the player must be showing frames, and must have loaded more than `parts`.
  nlohmann::json watch(const std::string& address, int seconds, int parts = -1) {
    const HttpServer page(kAnyLoopbackPort, [this](const HttpRequest& request) {
      if (request.path == "/playing") playing_ = true;
      return HttpResponse{.content_type = "text/html", .body = "<body>"};
    });
    auto seen = nlohmann::json::parse(
        output_of(fmt::format("node '{}/web/test/players.js' http://{}/ {} {}", LOCKSTEP_SOURCE_DIR,
                              page.address().to_string(), address, seconds)));
    fmt::print("{}\n", seen.dump());
    EXPECT_EQ(seen["fatal"], 0);
    EXPECT_EQ(seen["width"], 320);
    EXPECT_GT(seen["last_frames"], kFps);
    EXPECT_GT(seen["parts"], parts);
    EXPECT_GT(seen["audio_bytes"], 0);
    return seen;
  }

  /// Runs the shipped example, with only its addresses and paths changed. Returns its URL.
  std::string start_nginx() {
    const std::string here = folder_.path();
    const std::string listen = loopback_.next_host().to_string();
    std::string example = output_of("cat '" LOCKSTEP_SOURCE_DIR "/examples/nginx.conf'");
    for (const auto& [from, to] : std::map<std::string, std::string>{
             {"192.0.2.11:8080", first_address_.to_string()},
             {"192.0.2.12:8080", second_->server.address().to_string()},
             {"listen 443", "listen " + listen},
             {"/var/cache", here},
             {"/etc/ssl/lockstep", here}}) {
      boost::replace_all(example, from, to);
    }
    std::ofstream(here + "/nginx.conf")
        << "daemon off; master_process off; pid pid; events {} http {"
        << "client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t;"
        << "uwsgi_temp_path t; scgi_temp_path t;\n"
        << example << "}";
    output_of(
        fmt::format("cd '{}' && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 "
                    "-nodes -subj /CN=test -keyout key.pem -out certificate.pem 2>&1",
                    here));
    nginx_.emplace(
        Command{.words = {"/usr/sbin/nginx", "-p", here, "-c", "nginx.conf", "-e", "error.log"},
                .errors = STDERR_FILENO});
    EXPECT_TRUE(eventually([&] { return !output_of("curl -ks https://" + listen).empty(); }));
    return "https://" + listen + "/";
  }

  [[nodiscard]] std::string nginx_log() const {
    return output_of(fmt::format("cat '{}/error.log'", std::string(folder_.path())));
  }

  /// The kernel still takes its connections, as it does for a process that is stopped.
  void hang_first_edge() {
    first_.reset();
    hung_ = listen_tcp(first_address_, 1);
  }

  /// The kernel drops calls to a listener whose queue is full, so they time out as at a dead host.
  void lose_first_host_and_cut_off_second() {
    hang_first_edge();
    checked(listen(hung_.front().get(), 0), "listen");
    queued_.emplace(first_address_);
    second_->feed.note_stall(Cause::kCutOff);
  }

  void send_codec_headers_once() { clip_.send_codec_headers_once(); }

  /// Plays so many frames at once, of which the first edge misses one.
  void play_at_once(size_t frames, size_t missed,
                    Trouble trouble = Trouble::kFirstEdgeMissesAFrame) {
    for (size_t next = 0; next < frames; ++next) {
      play_frame(kLongAgo, next, next == missed ? trouble : Trouble::kNone);
    }
  }

 private:
  void sign(size_t index) {
    FrameTraits traits = clip_.frames.at(index).traits;
    traits.discontinuity = index == 0;
    newest_ = source_.sign(clip_.frames[index].bytes, traits);
  }

  void play_frame(LocalTime zero, size_t& next, Trouble trouble) {
    if (trouble == Trouble::kTakeover) {
      source_.cut_in(300ms);
      next += 9;
    } else if (trouble == Trouble::kEncoderRestart) {
      source_.restart_encoder(500ms);
      next = 0;
    } else if (trouble == Trouble::kEdgesAreCutOff) {
      for (const size_t end = next + 75; next < end; ++next) sign(next);
    } else if (trouble == Trouble::kHandOver) {
      source_.hand_over();
    } else if (trouble == Trouble::kFirstEdgeRestarts || trouble == Trouble::kSecondEdgeRestarts) {
      restart(trouble == Trouble::kFirstEdgeRestarts ? first_ : second_);
    }
    sign(next);
    sleep_until(zero + newest_.capture.time_since_epoch());
    const auto frame = std::make_shared<const Frame>(newest_);
    if (trouble == Trouble::kEdgesMissAFrame) return;
    if (trouble != Trouble::kFirstEdgeMissesAFrame) first_->feed.publish(frame);
    second_->feed.publish(frame);
  }

  Clip clip_;
  TestSource source_;
  Frame newest_;
  std::optional<Edge> first_{std::in_place};
  std::optional<Edge> second_{std::in_place};
  const Address first_address_ = first_->server.address();
  std::vector<FileDescriptor> hung_;
  std::optional<TestClient> queued_;
  WorkFolder folder_;
  Loopback loopback_;
  std::optional<ChildProcess> nginx_;
  std::atomic<bool> playing_ = false;
  std::jthread feed_;
};

void expect_ffmpeg_decodes(const std::string& input) {
  const std::string frames =
      output_of(fmt::format("ffmpeg -nostdin -v warning -analyzeduration 1M -i {} -an -frames:v "
                            "90 -f framecrc - 2>&1 | grep -v '^#'",
                            input));
  EXPECT_THAT(frames, testing::MatchesRegex("(0,[ ,0-9xa-f]*\n){90}")) << input;
}

TEST_F(Players, FfmpegDecodesBothFormatsWithoutAnError) {
  start_feed();
  for (const char* file : {"live.m3u8", "live.ts"}) expect_ffmpeg_decodes(url(file));
}

TEST_F(Players, ViewersWhoJoinLateGetCodecHeadersThatCameOnce) {
  send_codec_headers_once();
  start_feed();
  for (const char* file : {"live.m3u8", "live.ts"}) expect_ffmpeg_decodes(url(file));
  if (has_browser()) watch(url("live.m3u8"), 3);
}

TEST_F(Players, TheExamplePackagerMakesFragmentedMp4ThatPlaysAsDashAndHls) {
  const WorkFolder folder;
  const std::string out = folder.path();
  start_feed();
  ChildProcess packager(
      {.words = {LOCKSTEP_SOURCE_DIR "/examples/package-dash.sh", url("live.ts"), out},
       .errors = STDERR_FILENO});
  sleep_until(local_now() + 9s);
  // It writes a finished manifest when it is told to stop.
  packager.signal(SIGTERM);
  packager.wait();
  for (const char* file : {"/manifest.mpd", "/master.m3u8"}) {
    expect_ffmpeg_decodes(out + file);
    EXPECT_THAT(output_of("ffprobe -v error -show_entries stream=codec_tag_string " + out + file),
                testing::AllOf(HasSubstr("avc1"), HasSubstr("mp4a")));
  }
}

TEST_F(Players, HlsJsPlaysPartsNearTheLiveEdge) {
  if (!has_browser()) GTEST_SKIP() << "needs chromium, and npm ci --prefix web";
  start_feed();
  watch(url("live.m3u8"), 5, 15);
}

TEST_F(Players, HlsJsPlaysOnThroughAGapATakeoverAndARestart) {
  if (!has_browser()) GTEST_SKIP() << "needs chromium, and npm ci --prefix web";
  start_feed({Trouble::kFirstEdgeMissesAFrame, Trouble::kTakeover, Trouble::kEncoderRestart});
  watch(url("live.m3u8"), 15);
}

TEST_F(Players, HlsJsPlaysOnAfterItsEdgeWasCutOff) {
  if (!has_browser()) GTEST_SKIP() << "needs chromium, and npm ci --prefix web";
  start_feed({Trouble::kEdgesAreCutOff});
  watch(url("live.m3u8"), 10);
}

TEST_F(Players, MpegtsJsPlaysOnThroughAGapAndATakeover) {
  if (!has_browser()) GTEST_SKIP() << "needs chromium, and npm ci --prefix web";
  start_feed({Trouble::kFirstEdgeMissesAFrame, Trouble::kTakeover});
  watch(url("live.ts"), 10);
}

TEST_F(Players, HlsJsPlaysThroughNginxWhichAlternatesBetweenEdges) {
  if (!has_browser() || !has_nginx())
    GTEST_SKIP() << "needs nginx, chromium and npm ci --prefix web";
  const std::string proxy = start_nginx();
  start_feed({Trouble::kFirstEdgeMissesAFrame, Trouble::kTakeover});
  watch(proxy + kToken + "/live.m3u8", 12, 15);
}

// Whether it ever waits depends on the machine as well, so bench/failover.py counts that.
TEST_F(Players, HlsJsMeetsNoErrorOrHoleInATakeoverAndARestartOfEachTwin) {
  if (!has_browser() || !has_nginx())
    GTEST_SKIP() << "needs nginx, chromium and npm ci --prefix web";
  const std::string proxy = start_nginx();
  start_feed({Trouble::kHandOver, Trouble::kFirstEdgeRestarts, Trouble::kSecondEdgeRestarts});
  const auto seen = watch(proxy + kToken + "/live.m3u8", 11);
  EXPECT_EQ(seen["discontinuities"], 0);
  EXPECT_EQ(seen["holes"], 0);
  EXPECT_THAT(seen["errors"].dump(),
              testing::Not(testing::ContainsRegex("fragGap|LoadError|ParsingError")));
  EXPECT_THAT(nginx_log(), testing::Not(HasSubstr(kToken)));
}

TEST_F(Players, NginxSharesItsCacheAmongSignedTokensAndChecksEach) {
  if (!has_nginx()) GTEST_SKIP() << "needs nginx";
  const std::string proxy = start_nginx();
  play_at_once(100, 100);
  wait_for_playlists();
  const auto head = [&](const std::string& claim, const std::string& key = kSigningKey) {
    return output_of(fmt::format(
        "curl -ks -m 3 -D - -o /dev/null {0}{1}~$(printf {1} | openssl dgst -sha256 -hmac {2} -r | "
        "cut -c -64)/feeds/feed/{3}",
        proxy, claim, key, name(1, 0)));
  };
  EXPECT_THAT(head("feed~4000000000"), HasSubstr("x-cache: MISS"));
  EXPECT_THAT(head("feed,other~4000000001"), HasSubstr("x-cache: HIT"));
  EXPECT_THAT(head("other~4000000000"), HasSubstr("HTTP/2 401"));
  EXPECT_THAT(head("feed~1"), HasSubstr("HTTP/2 401"));
  EXPECT_THAT(head("feed~4000000000", kToken), HasSubstr("HTTP/2 401"));
  EXPECT_THAT(output_of("curl -ks -m 3 -D - -X OPTIONS " + proxy + "live.m3u8"),
              HasSubstr("access-control-allow-headers"));
}

TEST_F(Players, NginxGivesThePlaylistOfTheEdgeThatHasMissedNothing) {
  if (!has_nginx()) GTEST_SKIP() << "needs nginx";
  const std::string proxy = start_nginx();
  play_at_once(100, 32);
  const auto playlist = [](const std::string& address) {
    return output_of("curl -ks '" + address + "'");
  };
  const std::string whole = "live.m3u8?_HLS_msn=1&";
  ASSERT_TRUE(eventually([&] { return playlist(url(whole)).find("GAP") != std::string::npos; }));
  wait_for_playlists();
  // Each query makes a new entry in the cache, so one of these starts at the edge with the gap.
  for (const char* query : {"a", "b", "c"}) {
    EXPECT_THAT(playlist(fmt::format("{}{}/{}{}", proxy, kToken, whole, query)),
                testing::AllOf(HasSubstr("#EXTINF"), testing::Not(HasSubstr("GAP"))));
  }
}

TEST_F(Players, NginxPassesOverAnEdgeThatTakesRequestsAndAnswersNone) {
  if (!has_nginx()) GTEST_SKIP() << "needs nginx";
  const std::string proxy = start_nginx();
  // Both have a gap, so the first pass finds nothing.
  play_at_once(100, 32, Trouble::kEdgesMissAFrame);
  wait_for_playlists();
  hang_first_edge();
  for (const char* query : {"?a", "?b", "?c"}) {
    EXPECT_THAT(output_of(fmt::format("curl -ks -m 15 {}{}/live.m3u8{}", proxy, kToken, query)),
                HasSubstr("#EXTINF"));
  }
}

TEST_F(Players, NginxLeavesAStreamWithAnEdgeThatIsCutOffIfTheOtherIsDead) {
  if (!has_nginx()) GTEST_SKIP() << "needs nginx";
  const std::string proxy = start_nginx();
  play_at_once(100, 0, Trouble::kNone);
  wait_for_playlists();
  const std::string ask = fmt::format("curl -ksI -m 15 {}{}/live.ts", proxy, kToken);
  // This takes the first edge's turn, so the next request tries that one last.
  EXPECT_THAT(output_of(ask), HasSubstr("HTTP/2 200"));
  lose_first_host_and_cut_off_second();
  EXPECT_THAT(output_of(ask), HasSubstr("HTTP/2 200"));
}

TEST_F(Players, NginxCachesKeepsTheTokenRuleAndFindsAPartAtAnotherEdge) {
  if (!has_nginx()) GTEST_SKIP() << "needs nginx";
  const std::string proxy = start_nginx();
  play_at_once(100, 32);
  wait_for_playlists();
  const auto head = [](const std::string& arguments) {
    return output_of("curl -ks -m 3 -D - -o /dev/null " + arguments);
  };
  const std::string bearer = "-H 'Authorization: Bearer " + kToken + "' ";
  EXPECT_THAT(head(url(name(1, 0))), HasSubstr(" 404 "));
  const std::string with_token = bearer + proxy;
  // Each query makes a new entry in the cache, so one of these starts at the edge that lacks it.
  for (const std::string& file : {name(1, 0) + "?a", name(1, 0) + "?b", name(1, std::nullopt)}) {
    EXPECT_THAT(head(with_token + file), HasSubstr("HTTP/2 200"));
    EXPECT_THAT(head(with_token + file), HasSubstr("x-cache: HIT"));
    EXPECT_THAT(head(proxy + file), HasSubstr("HTTP/2 401"));
  }
  start_feed();
  EXPECT_THAT(head(with_token + "live.ts"), HasSubstr("video/mp2t"));
}

}  // namespace
}  // namespace lockstep::lab
