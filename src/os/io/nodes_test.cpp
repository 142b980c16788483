// Each kind of input and output, through a real source and a real edge.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>

#include "lab/excuses/gap_judge.h"
#include "os/io/test_tools.h"

namespace lockstep::io {
namespace {

using ts::joined;

const std::string kProgram = LOCKSTEP_BINARY_DIR "/lockstep";
const std::string kSecret = "latency=300&passphrase=correct-horse";

class Nodes : public testing::Test {
 protected:
  Nodes() {
    EXPECT_TRUE(Command(fmt::format("cd {0} && ({1} keys new cup && "
                                    "{1} keys admit cup.admitting-key source source && "
                                    "{1} keys admit cup.admitting-key edge edge) > keys.log 2>&1",
                                    folder_ / "", kProgram))
                    .succeeds());
  }

  void start_source(const std::string& input, const std::string& before = "exec") {
    source_.emplace(node("source", before,
                         fmt::format("listen = '127.0.0.1:{}'\ninput = '{}'\n", port_, input)));
  }

  void start_edge(const std::vector<std::string>& outputs) {
    edge_.emplace(
        node("edge", "exec",
             fmt::format("listen = '127.0.0.1:{}'\njoin = ['127.0.0.1:{}']\noutputs = ['{}']\n",
                         free_port(), port_, fmt::join(outputs, "', '"))));
  }

  [[nodiscard]] size_t count_in_log(const std::string& name, std::string_view text) const {
    const std::string log = text_in(folder_ / (name + ".log"));
    size_t count = 0;
    for (size_t at = 0; (at = log.find(text, at)) != std::string_view::npos; ++at) ++count;
    return count;
  }

  /// Plays a feed until the edge has locked and records it.
  bool warm_up(TestOutputs& encoder) {
    ts::TestStream stream({.picture_bytes = 500, .keyframe_bytes = 2000});
    return eventually([&] {
      encoder.play({stream.next_frame()}, 15ms);
      return !bytes_in_file(recording_).empty();
    });
  }

  /// Only frames that were due in a stall of the machine itself may be absent.
  bool ends_with(const Bytes& output, const std::vector<Bytes>& frames) {
    std::string_view rest = text_of(output);
    size_t absent = 0;
    for (size_t i = frames.size(); i-- > 0;) {
      if (rest.ends_with(text_of(frames[i]))) {
        rest.remove_suffix(frames[i].size());
      } else {
        ++absent;
      }
    }
    return 2 * absent < frames.size() &&
           absent <= gap_judge_.judge(text_in(folder_ / "edge.log"), Duration{1s} / 60).excused;
  }

  bool records(const std::vector<Bytes>& frames) {
    return eventually([&] { return ends_with(bytes_in_file(recording_), frames); });
  }

  TestFolder folder_;
  std::string recording_ = folder_ / "match.ts";
  std::vector<Bytes> frames_ = ts::TestStream({.first_dts = 900 * ts::kTicksPerSecond}).frames(30);

 private:
  std::string node(const std::string& name, const std::string& before,
                   const std::string& settings) {
    save_file(folder_ / (name + ".toml"),
              bytes_of(fmt::format("key = '{}.key'\n{}", name, settings)));
    return fmt::format("{0} {1} run {2}.toml > {2}.out 2> {2}.log", before, kProgram,
                       folder_ / name);
  }

  lab::GapJudge gap_judge_;
  std::string port_ = free_port();
  std::optional<Command> source_;
  std::optional<Command> edge_;
};

TEST_F(Nodes, EveryOutputAtOnceCarriesTheFeedBesideOneThatIsBroken) {
  const std::string in = "udp://127.0.0.1:" + free_port();
  std::vector<std::string> outputs{recording_, "-", folder_ / "missing/x.ts"};
  std::deque<TestInput> decoders;
  for (const auto& [scheme, ours, theirs] :
       std::vector<std::array<std::string, 3>>{{"udp", "", ""},
                                               {"rtp", "pace=1", ""},
                                               {"srt", kSecret, kSecret + "&mode=listener"},
                                               {"srt", kSecret + "&mode=listener", kSecret}}) {
    const std::string url = fmt::format("{}://127.0.0.1:{}?", scheme, free_port());
    outputs.push_back(url + ours);
    decoders.emplace_back(url + theirs);
  }
  start_source(in);
  start_edge(outputs);
  TestOutputs encoder({in});
  ASSERT_TRUE(decoders[2].logs("connected to") && decoders[3].logs("connected to"));
  ASSERT_TRUE(warm_up(encoder));
  encoder.play(frames_, 16ms);

  EXPECT_TRUE(records(frames_));
  EXPECT_TRUE(eventually([&] { return ends_with(bytes_in_file(folder_ / "edge.out"), frames_); }));
  for (TestInput& decoder : decoders) {
    EXPECT_TRUE(decoder.run_until([&] { return ends_with(joined(decoder.bytes()), frames_); }));
  }
  EXPECT_EQ(count_in_log("edge", "missing/x.ts: cannot open it"), 1);
  EXPECT_EQ(count_in_log("edge", "horse"), 0);
}

class NodesWithInput : public Nodes, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Inputs, NodesWithInput, testing::Values("udp", "rtp", "srt"),
                         [](const auto& scheme) { return scheme.param; });

TEST_P(NodesWithInput, TheEncoderStartsLateStopsAndRestarts) {
  const std::string port = free_port();
  start_source(fmt::format("{}://:{}", GetParam(), port));
  start_edge({recording_});
  ASSERT_TRUE(eventually([&] { return count_in_log("edge", "no input at the source") > 0; }));
  const std::string url = fmt::format("{}://127.0.0.1:{}", GetParam(), port);
  TestOutputs first({url});
  ASSERT_TRUE(warm_up(first));
  const size_t silences = count_in_log("edge", "no input at the source");
  first.play(frames_, 16ms);
  ASSERT_TRUE(records(frames_));
  ASSERT_TRUE(
      eventually([&] { return count_in_log("edge", "no input at the source") > silences; }));

  // The first is still connected.
  TestOutputs second({url});
  ASSERT_TRUE(second.logs("sending to"));
  const std::vector<Bytes> again = ts::TestStream({.video_type = 0x24, .seed = 2}).frames(30);
  second.play(again, 16ms);
  frames_.insert(frames_.end(), again.begin(), again.end());
  EXPECT_TRUE(records(frames_));
}

TEST_F(Nodes, StandardInputIsCarried) {
  const std::string pipe = folder_ / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), S_IRUSR | S_IWUSR), 0);
  start_source("-", "cat " + pipe + " |");
  start_edge({recording_});
  TestOutputs encoder({pipe});
  ASSERT_TRUE(warm_up(encoder));
  encoder.play(frames_, 16ms);
  EXPECT_TRUE(records(frames_));
}

TEST_F(Nodes, ALoopedFileIsCarriedAcrossItsSeam) {
  const Bytes clip = joined(frames_);
  save_file(folder_ / "clip.ts", clip);
  start_source("clip.ts?loop=1");
  start_edge({recording_});
  const Bytes twice = joined({clip, clip});
  EXPECT_TRUE(eventually([&] {
    const Bytes recorded = bytes_in_file(recording_);
    return text_of(recorded).find(text_of(twice)) != std::string_view::npos;
  }));
}

TEST_F(Nodes, ADamagedFrameIsReportedAtTheSourceAndSkippedAtTheEdge) {
  const std::string in = "udp://127.0.0.1:" + free_port();
  start_source(in);
  start_edge({recording_});
  TestOutputs encoder({in});
  ASSERT_TRUE(warm_up(encoder));
  frames_[10].erase(frames_[10].begin() + 1316, frames_[10].begin() + 2632);
  encoder.play(frames_, 16ms);
  frames_[10].clear();
  EXPECT_TRUE(records(frames_));
  EXPECT_EQ(count_in_log("source", "edges will skip 1 frame"), 1);
  EXPECT_TRUE(eventually([&] { return count_in_log("edge", "damaged") > 0; }));
}

}  // namespace
}  // namespace lockstep::io
