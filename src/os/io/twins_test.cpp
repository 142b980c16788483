// Two real edges as the legs of an SMPTE ST 2022-7 pair. Real receivers are lenient, and merge legs
// whose headers differ, so the legs are also compared byte for byte.

#include <gmock/gmock.h>

#include <thread>

#include "core/input/rtp.h"
#include "os/io/test_nodes.h"

namespace lockstep::io {
namespace {

/// By sequence number, which does not wrap in so short a feed.
using Leg = std::map<std::uint16_t, Bytes>;

/// Pictures from one keyframe to the next. A restart leaves a far longer hole.
constexpr int kGroup = 10;

/// Passes a leg on to a receiver, and keeps a copy. A second output would not do for the copy,
/// since each output skips frames by itself when its host stalls.
class Tap {
 public:
  explicit Tap(const std::string& port) : receiver_("127.0.0.1:" + port) {}

  [[nodiscard]] std::string url() const { return "rtp://" + socket_.address(); }

  [[nodiscard]] Leg leg() const {
    const std::lock_guard lock(mutex_);
    return leg_;
  }
  [[nodiscard]] size_t count() const { return count_; }

 private:
  void run(const std::stop_token& stop) {
    for (; !stop.stop_requested(); sleep_until(local_now() + 1ms)) {
      for (const Bytes& datagram : std::span(socket_.received()).subspan(count_)) {
        socket_.send(receiver_, datagram, datagram.size());
        const std::lock_guard lock(mutex_);
        EXPECT_TRUE(leg_.emplace(parse_rtp(datagram).value().sequence, datagram).second);
        ++count_;
      }
    }
  }

  std::string receiver_;
  TestSocket socket_;
  mutable std::mutex mutex_;
  Leg leg_;
  std::atomic<size_t> count_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

/// The stream that two legs make together. They must be the same wherever both have a datagram.
Bytes merge(const std::array<Leg, 2>& legs) {
  Leg merged = legs[0];
  for (const auto& [sequence, datagram] : legs[1]) {
    EXPECT_EQ(merged.emplace(sequence, datagram).first->second, datagram) << sequence;
  }
  EXPECT_GT(legs[0].size() + legs[1].size() - merged.size(), 300) << "were compared";
  EXPECT_GT(merged.size(), std::max(legs[0].size(), legs[1].size()));
  // The last frame may be under way.
  merged.erase(std::prev(merged.end(), 50), merged.end());
  Bytes stream;
  for (const auto& [sequence, datagram] : merged) {
    stream.insert(stream.end(), datagram.begin() + sizeof(RtpHeader), datagram.end());
  }
  return stream;
}

/// Whether the leg that leads has no hole but that of its restart. While ffmpeg waits at one, it
/// queues both copies of what follows, and may go on repeating datagrams for good.
bool has_only_planned_hole(const std::array<Leg, 2>& legs, std::uint16_t last_before_kill) {
  const std::uint16_t back_at = legs[0].upper_bound(last_before_kill)->first;
  for (std::uint16_t next = legs[0].begin()->first; next < legs[0].rbegin()->first; ++next) {
    const size_t leads = next > last_before_kill && next < back_at ? 1 : 0;
    if (!legs.at(leads).contains(next)) return false;
  }
  return true;
}

class Twins : public testing::Test {
 protected:
  /// Sends one clip to both sources, as one encoder.
  void start_encoder(const std::vector<std::string>& inputs) {
    const std::string clip = nodes.folder / "clip.ts";
    ASSERT_TRUE(Command("ffmpeg -nostdin -v fatal -f lavfi -i testsrc2=s=320x180:r=50:d=60 -c:v "
                        "libx264 -preset ultrafast -b:v 1M -g " +
                        std::to_string(kGroup) + " " + clip)
                    .succeeds());
    ts::TestFramer framer;
    framer.send(bytes_in_file(clip));
    encoder_ = std::jthread([inputs, frames = framer.bytes()](const std::stop_token& stop) {
      TestOutputs outputs(inputs);
      const LocalTime start = local_now();
      for (size_t i = 0; i < frames.size() && !stop.stop_requested(); ++i) {
        sleep_until(start + (20ms * i));
        outputs.play({frames[i]}, 0s);
      }
    });
  }

  void start_twin(size_t index) {
    const std::string options = index == 0 ? "" : "?pace=1";
    // ffmpeg drops a second copy only once a later datagram has come, so one leg must trail.
    const std::string trailing = index == 0 ? "" : "?offset=60ms";
    nodes.start_edge(kEdges[index],
                     {to_gstreamer[index].url() + options, to_ffmpeg[index].url() + trailing});
  }

  /// Waits until each of these twins has sent a hundred more datagrams.
  bool play(const std::vector<size_t>& twins) {
    const std::array before{to_gstreamer[0].count(), to_gstreamer[1].count()};
    return eventually([&] {
      return std::ranges::all_of(
          twins, [&](size_t at) { return to_gstreamer[at].count() > before[at] + 100; });
    });
  }

  /// The MD5 of each picture that ffmpeg has decoded into this file.
  [[nodiscard]] std::vector<std::string> pictures(const std::string& file) const {
    std::vector<std::string> sums;
    std::istringstream lines(text_in(nodes.folder / file));
    for (std::string line; std::getline(lines, line) && !lines.eof();) {
      if (!line.starts_with('#')) sums.push_back(line.substr(line.rfind(' ')));
    }
    return sums;
  }

  static constexpr std::array kEdges{"first", "second"};
  TestNodes nodes{{"source", "standby-source", kEdges[0], kEdges[1]}};
  std::array<std::string, 2> gstreamer_ports{free_port(), free_port()};
  std::string ffmpeg_port = std::to_string(free_pair());
  std::array<Tap, 2> to_gstreamer{Tap(gstreamer_ports[0]), Tap(gstreamer_ports[1])};
  std::array<Tap, 2> to_ffmpeg{Tap(ffmpeg_port), Tap(ffmpeg_port)};

 private:
  std::jthread encoder_;
};

TEST_F(Twins, SendTheSameDatagramsAfterALateJoinAGapATakeoverAndARestart) {
  const auto leg_from = [](const std::string& port) {
    return "udpsrc address=127.0.0.1 buffer-size=2000000 port=" + port +
           " caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T,payload=33 ! "
           "f.";
  };
  const Command gstreamer(fmt::format(
      "exec gst-launch-1.0 -q funnel name=f ! rtpjitterbuffer latency=500 ! "
      "rtpmp2tdepay ! filesink buffer-mode=unbuffered location={} {} {}",
      nodes.folder / "merged.ts", leg_from(gstreamer_ports[0]), leg_from(gstreamer_ports[1])));
  const std::string decode =
      "exec ffmpeg -nostdin -v fatal -threads 1 {} -fps_mode passthrough -flush_packets 1 -f "
      "framemd5 {}";
  const Command ffmpeg(
      fmt::format(fmt::runtime(decode),
                  "-analyzeduration 200000 -max_delay 500000 -i 'rtp://127.0.0.1:" + ffmpeg_port +
                      "?localaddr=127.0.0.1'",
                  nodes.folder / "merged.md5"));

  const std::vector inputs{"rtp://127.0.0.1:" + free_port(), "rtp://127.0.0.1:" + free_port()};
  nodes.start("source", fmt::format("input = '{}'", inputs[0]));
  // A standby that starts well before its source leads, and then the kill is no takeover.
  ASSERT_TRUE(eventually([&] { return nodes.count_in_log("source", "leading from") > 0; }));
  nodes.start("standby-source", fmt::format("input = '{}'\nstandby = true", inputs[1]));
  for (const std::string& port : {gstreamer_ports[0], gstreamer_ports[1], ffmpeg_port}) {
    const std::string bound = fmt::format(":{:04X} 00000000:0000", std::stoi(port));
    ASSERT_TRUE(
        eventually([&] { return text_in("/proc/net/udp").find(bound) != std::string::npos; }));
  }
  ASSERT_NO_FATAL_FAILURE(start_encoder(inputs));
  start_twin(0);
  ASSERT_TRUE(play({0}));
  start_twin(1);
  ASSERT_TRUE(play({0, 1}));
  nodes.freeze(kEdges[1], 100ms);
  ASSERT_TRUE(play({0, 1}));
  nodes.kill("source");
  ASSERT_TRUE(eventually([&] { return nodes.count_in_log(kEdges[1], "playing from frame") == 2; }));
  ASSERT_TRUE(play({0, 1}));
  nodes.kill(kEdges[0]);
  ASSERT_TRUE(play({1}));
  const std::uint16_t last_before_kill = to_ffmpeg[0].leg().rbegin()->first;
  start_twin(0);
  ASSERT_TRUE(play({0, 1}));

  const std::array legs{to_ffmpeg[0].leg(), to_ffmpeg[1].leg()};
  ASSERT_TRUE(has_only_planned_hole(legs, last_before_kill));
  const Bytes stream = merge({to_gstreamer[0].leg(), to_gstreamer[1].leg()});

  // A receiver may have been slower to start than the first twin.
  const std::string_view most = text_of(stream).substr(stream.size() / 8);
  EXPECT_TRUE(eventually(
      [&] { return text_in(nodes.folder / "merged.ts").find(most) != std::string::npos; }));

  save_file(nodes.folder / "legs.ts", merge(legs));
  EXPECT_TRUE(Command(fmt::format(fmt::runtime(decode), "-i " + nodes.folder / "legs.ts",
                                  nodes.folder / "legs.md5"))
                  .succeeds());
  std::vector<std::string> expected = pictures("legs.md5");
  ASSERT_GT(expected.size(), 200);
  expected = {expected.begin() + 50, expected.end() - 1};
  // At each end of the restart's hole ffmpeg takes a datagram twice, which can spoil a group.
  EXPECT_TRUE(eventually([&] {
    const std::vector<std::string> decoded = pictures("merged.md5");
    const auto is_absent = [&](const std::string& sum) {
      return std::ranges::count(decoded, sum) == 0;
    };
    return std::ranges::count_if(expected, is_absent) <= 2 * kGroup;
  }));
}

}  // namespace
}  // namespace lockstep::io
