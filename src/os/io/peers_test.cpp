// Inputs and outputs against the real ffmpeg and srt-live-transmit.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "os/io/srt_socket.h"
#include "os/io/srt_tuning.h"
#include "os/io/test_tools.h"
#include "os/io/writer.h"

#ifdef __SANITIZE_THREAD__
// Debian's libsrt is not built for ThreadSanitizer, so its own calls are ignored.
// Our callbacks on its threads are still checked.
extern "C" const char* __tsan_default_suppressions() { return "called_from_lib:libsrt\n"; }
#endif

namespace lockstep::io {
namespace {

using testing::IsEmpty;

const std::string kFfmpeg = "ffmpeg -nostdin -v fatal ";
const std::string kSecrets = "passphrase=correct-horse&streamid=match-1";

std::string with_port(const std::string& url, const std::string& port) {
  return fmt::format(fmt::runtime(url), port);
}

std::string encoder(const std::string& options, const std::string& url) {
  return fmt::format("{} -re -f lavfi -i testsrc2=s=160x90:r=50 -f lavfi -i sine -g 10 {} '{}'",
                     kFfmpeg, options, url);
}

struct Pairing {
  std::string name;
  std::string ours;
  /// For ffmpeg; as an encoder it has its options before a "|".
  std::string theirs;
};

void PrintTo(const Pairing& pairing, std::ostream* out) { *out << pairing.name; }

std::string name_of(const testing::TestParamInfo<Pairing>& pairing) { return pairing.param.name; }

class FromFfmpeg : public testing::TestWithParam<Pairing> {};

INSTANTIATE_TEST_SUITE_P(
    Peers, FromFfmpeg,
    testing::Values(
        Pairing{"UdpH264", "udp://:{}",
                "-c:v libx264 -bf 2 -rc-lookahead 2 -sc_threshold 0 -f mpegts|udp://127.0.0.1:{}"},
        Pairing{"UdpHevc", "udp://:{}",
                "-c:v libx265 -tune zerolatency -x265-params log-level=none -f "
                "mpegts|udp://127.0.0.1:{}?pkt_size=1264"},
        Pairing{"UdpInterlacedPadded", "udp://:{}",
                "-flags +ildct+ilme -muxrate 2M -f mpegts|udp://127.0.0.1:{}?pkt_size=188"},
        Pairing{"Rtp", "rtp://:{}", "-f rtp_mpegts|rtp://127.0.0.1:{}"},
        Pairing{"SrtListener", "srt://127.0.0.1:{}?mode=listener&" + kSecrets,
                "-f mpegts|srt://127.0.0.1:{}?" + kSecrets},
        Pairing{"SrtCaller", "srt://127.0.0.1:{}?pbkeylen=32&" + kSecrets,
                "-f mpegts|srt://127.0.0.1:{}?mode=listener&" + kSecrets}),
    name_of);

TEST_P(FromFfmpeg, FramesArriveWholeAndDecode) {
  const std::string port = free_port();
  const std::string theirs = with_port(GetParam().theirs, port);
  const size_t bar = theirs.find('|');
  TestInput input(with_port(GetParam().ours, port));
  const Command ffmpeg(encoder(theirs.substr(0, bar), theirs.substr(bar + 1)));
  ASSERT_TRUE(input.run_until([&] { return input.having(&FrameTraits::keyframe).size() > 4; }));
  EXPECT_THAT(input.having(&FrameTraits::damaged), IsEmpty());

  const std::vector<size_t> keyframes = input.having(&FrameTraits::keyframe);
  const std::vector<Bytes> frames = input.bytes();
  const TestFolder folder;
  save_file(folder / "got.ts",
            ts::joined({frames.begin(), frames.begin() + static_cast<int>(keyframes[4])}));
  EXPECT_TRUE(Command(kFfmpeg + "-xerror -i " + folder / "got.ts" + " -an -f null -").succeeds());
}

class ToFfmpeg : public testing::TestWithParam<Pairing> {};

INSTANTIATE_TEST_SUITE_P(
    Peers, ToFfmpeg,
    testing::Values(Pairing{"Udp", "udp://127.0.0.1:{}", "udp://127.0.0.1:{}?localaddr=127.0.0.1"},
                    Pairing{"Rtp", "rtp://127.0.0.1:{}", "rtp://127.0.0.1:{}?localaddr=127.0.0.1"},
                    Pairing{"SrtListener", "srt://127.0.0.1:{}?mode=listener&" + kSecrets,
                            "srt://127.0.0.1:{}?" + kSecrets},
                    Pairing{"SrtCaller", "srt://127.0.0.1:{}?" + kSecrets,
                            "srt://127.0.0.1:{}?mode=listener&" + kSecrets}),
    name_of);

TEST_P(ToFfmpeg, ItDecodesPictures) {
  const TestFolder folder;
  ASSERT_TRUE(Command(kFfmpeg + "-f lavfi -i testsrc2=s=160x90:r=50:d=20 " + folder / "clip.ts")
                  .succeeds());
  ts::TestFramer clip;
  clip.send(bytes_in_file(folder / "clip.ts"));

  const std::string port = free_port();
  TestOutputs test({with_port(GetParam().ours, port)});
  Command ffmpeg(fmt::format("{} -analyzeduration 500000 -i '{}' -frames:v 30 -f rawvideo {}",
                             kFfmpeg, with_port(GetParam().theirs, port), folder / "pictures"));
  for (size_t i = 0; i < clip.cuts.size() && !ffmpeg.ended(); ++i)
    test.play({clip.cuts[i].bytes}, 15ms);
  ASSERT_TRUE(ffmpeg.succeeds());
  EXPECT_EQ(std::filesystem::file_size(folder / "pictures"), 30 * 160 * 90 * 3 / 2);
}

class ThroughSrtLiveTransmit : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(Peers, ThroughSrtLiveTransmit, testing::Bool(),
                         [](const auto& ours) { return ours.param ? "WeListen" : "WeCall"; });

TEST_P(ThroughSrtLiveTransmit, EveryBytePasses) {
  const auto url = [](const std::string& port, bool listens) {
    return fmt::format("srt://127.0.0.1:{}?mode={}&latency=500&{}", port,
                       listens ? "listener" : "caller", kSecrets);
  };
  const std::string out = free_port();
  const std::string in = free_port();
  TestOutputs test({url(out, GetParam())});
  TestInput input(url(in, GetParam()));
  const Command relay(fmt::format("srt-live-transmit -q -ll fatal '{}' '{}'", url(out, !GetParam()),
                                  url(in, !GetParam())));
  ASSERT_TRUE(test.logs("sending to") && input.logs("connected to"));
  const std::vector<Bytes> frames = ts::TestStream().frames(60);
  test.play(frames);
  EXPECT_TRUE(input.receives(ts::joined(frames)));
}

TEST(SrtInput, AMessageThatASmallMssSplitsIsNoLoss) {
  const std::string udp = "udp://127.0.0.1:" + free_port();
  const std::string srt = "srt://127.0.0.1:" + free_port() + "?latency=500";
  TestOutputs encoder({udp});
  TestInput input(srt + "&mode=listener");
  const Command relay(fmt::format("srt-live-transmit -q -ll fatal '{}' '{}&mss=1200'", udp, srt));
  ASSERT_TRUE(input.logs("connected to"));
  ts::TestStream stream;
  ASSERT_TRUE(input.run_until([&] {
    encoder.play({stream.next_frame()}, 15ms);
    return input.cuts.size() > 30;
  }));
  // It may have joined in the middle of the first.
  EXPECT_THAT(input.having(&FrameTraits::damaged), testing::Each(0));
}

TEST(SrtOutput, FitsWholePacketsIntoItsPeersMss) {
  const std::string srt = "srt://127.0.0.1:" + free_port() + "?latency=500";
  TestOutputs test({srt + "&mode=listener"});
  TestSocket decoder;
  const Command relay(
      fmt::format("srt-live-transmit -q -ll fatal '{}&mss=1200' udp://{}", srt, decoder.address()));
  ASSERT_TRUE(test.logs("sending to"));
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  test.play(frames);
  ASSERT_TRUE(eventually([&] { return ts::joined(decoder.received()) == ts::joined(frames); }));
  EXPECT_EQ(decoder.received().front().size(), 6 * ts::kPacketBytes);
}

TEST(SrtOutput, CannotKnowWhatAReceiverGotThatAsksForNoRepairs) {
  for (const std::string arq : {"never", "onreq"}) {
    const std::string srt = "srt://127.0.0.1:" + free_port() + "?latency=200";
    TestOutputs test({srt + "&mode=listener"});
    const std::string filter = "&packetfilter=fec,cols:10,rows:1,arq:" + arq;
    const TestInput receiver(srt + filter);
    ASSERT_TRUE(test.logs("sending to"));
    test.play(ts::TestStream().frames(10));
    std::vector<FrameFate> fates;
    ASSERT_TRUE(
        eventually([&] { return !(fates = test.outputs.take_deliveries()[0].frames).empty(); }));
    EXPECT_EQ(fates.front().is_unknown, arq == "never");
    EXPECT_EQ(test.events.count("tells of no loss"), arq == "never" ? 1 : 0);
  }
}

TEST(SrtOutput, DoesNotCountAFrameAsSentToAListenerThatHasGone) {
  const std::string url = "srt://127.0.0.1:" + free_port();
  std::optional<TestInput> listener(url + "?mode=listener");
  ASSERT_TRUE(listener->logs("listening on"));
  ts::EventCollector events;
  Worker worker(Worker::Kind::kOutput, url, events);
  const auto writer = open_srt_writer(parse_output_url(url).value(), worker);
  ASSERT_TRUE(listener->logs("connected to"));
  listener.reset();
  const Frame frame{.bytes = ts::TestStream().next_frame()};
  const Piece whole{frame.bytes, local_now()};
  EXPECT_THROW(eventually([&] { return writer->send(whole) == 0; }), std::runtime_error);
}

TEST(SrtOutput, NamesAReceiverForWhichLibsrtDropsPackets) {
  const std::string url = "srt://127.0.0.1:" + free_port();
  TestOutputs test({url + "?mode=listener"});
  const lab::ChildProcess receiver({.words = {"srt-live-transmit", url, "file://con"}});
  ASSERT_TRUE(test.logs("sending to"));
  receiver.signal(SIGSTOP);
  ts::TestStream stream;
  EXPECT_TRUE(eventually([&] {
    test.play({stream.next_frame()}, 15ms, 0s);
    return test.events.count("did not confirm in time") > 0;
  }));
}

TEST(SrtOutput, SaysWhenItsMaxbwHoldsFramesBack) {
  const std::string url = "srt://127.0.0.1:" + free_port();
  const TestInput input(url + "?mode=listener");
  TestOutputs test({url + "?maxbw=200000"});
  ASSERT_TRUE(test.logs("sending to"));
  // The output looks at its backlog only now and then, so it may not see that of one frame.
  const Bytes keyframe = ts::TestStream({.keyframe_bytes = 150'000}).next_frame();
  EXPECT_TRUE(eventually([&] {
    test.play({keyframe}, 200ms, 0s);
    return test.events.count("its maxbw holds packets") > 0;
  }));
}

TEST(Srt, AListenerTakesANewPassphraseOnItsOldPort) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=500&passphrase=";
  TestOutputs test({});
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  size_t calls = 0;
  std::deque<TestInput> receivers;
  for (const char* passphrase : {"correct-horse", "battery-staple"}) {
    test.set({url + passphrase + "&mode=listener"});
    TestInput& input = receivers.emplace_back(url + passphrase);
    ASSERT_TRUE(test.logs("sending to", ++calls));
    test.play(frames);
    EXPECT_TRUE(input.receives(ts::joined(frames)));
  }
}

TEST(Srt, AListenerOnEveryAddressNoticesATakenPortAndTakesANewPassphrase) {
  auto squatter = squat();
  const std::string rest = ":" + squatter->port() + "?passphrase=";
  TestOutputs test({"srt://" + rest + "correct-horse"});
  ASSERT_TRUE(test.logs("Address already in use"));
  squatter.reset();
  const TestInput first("srt://127.0.0.1" + rest + "correct-horse");
  ASSERT_TRUE(test.logs("sending to"));
  test.set({"srt://" + rest + "battery-staple"});
  TestInput second("srt://127.0.0.1" + rest + "battery-staple");
  EXPECT_TRUE(second.logs("connected to"));
}

TEST(SrtInput, TakesAnEncoderThatIsKilledAndCallsAgainTwentyTimes) {
  const std::string port = free_port();
  TestInput input("srt://:" + port + "?latency=20");
  const TestFolder folder;
  ASSERT_TRUE(Command(kFfmpeg + "-f lavfi -i testsrc2=s=160x90:r=50:d=20 " + folder / "clip.ts")
                  .succeeds());
  for (size_t call = 0; call < 20; ++call) {
    const Command ffmpeg(
        fmt::format("{} -re -i {} -c copy -f mpegts 'srt://127.0.0.1:{}?latency=20000'", kFfmpeg,
                    folder / "clip.ts", port));
    ASSERT_TRUE(input.run_until([&] {
      return !input.cuts.empty() && input.having(&FrameTraits::discontinuity).size() == call;
    })) << call;
  }
}

TEST(Srt, BothEndsSayWhyACallIsRefusedAndKeepTheSecret) {
  const std::map<std::string, std::pair<std::string, std::string>> mistakes{
      {"passphrase=wrong-horse&streamid=match-1",
       {"passphrase is wrong", "passphrase does not match"}},
      {"streamid=match-1", {"only one side has a passphrase", "passphrase does not match"}},
      {"passphrase=correct-horse&streamid=other",
       {"check the stream id", "stream id does not match"}}};
  for (const auto& [options, messages] : mistakes) {
    const std::string url = "srt://127.0.0.1:" + free_port();
    TestInput input(fmt::format("{}?mode=listener&{}", url, kSecrets));
    const TestOutputs caller({fmt::format("{}?{}", url, options)});
    EXPECT_TRUE(caller.logs(messages.first)) << options;
    EXPECT_TRUE(input.logs(messages.second)) << options;
    EXPECT_EQ(input.events.count("horse") + caller.events.count("horse"), 0);
  }
}

TEST(Srt, AConflictOverFecIsNamedAtBothEnds) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?packetfilter=fec,cols:";
  TestInput input(url + "10&mode=listener");
  const TestOutputs caller({url + "5"});
  EXPECT_TRUE(caller.logs("packetfilter options do not agree"));
  EXPECT_TRUE(input.logs("packetfilter options do not agree"));
  EXPECT_EQ(input.events.count("passphrase"), 0);
}

TEST(SrtInput, HoldsAllThatALatencyRaisedByItsSenderNeeds) {
  const std::string url = "srt://127.0.0.1:" + free_port();
  TestInput input(url + "?mode=listener");
  TestOutputs test({url + "?latency=5s&pkt_size=188"});
  ASSERT_TRUE(test.logs("sending to"));
  // About 55,000 packets, all sent before the first is released.
  const std::vector<Bytes> frames =
      ts::TestStream({.picture_bytes = 34'000, .keyframe_bytes = 34'000}).frames(300);
  test.play(frames, 10ms);
  EXPECT_TRUE(input.receives(ts::joined(frames)));
}

TEST(Srt, EveryNumericOptionReachesLibsrt) {
  for (const SrtTuning& tuning : kSrtTunings) {
    const std::int64_t value = std::min(tuning.least + 1001, tuning.most);
    const std::string more = tuning.key.ends_with("bw") ? "maxbw=0&" : "";
    const SrtSocket socket(
        parse_input_url(fmt::format("srt://:9000?{}{}={}", more, tuning.key, value)).value());
    std::array<std::int32_t, 2> got{};
    int size = tuning.is_rate() || tuning.option == SRTO_LINGER ? 8 : 4;
    ASSERT_EQ(srt_getsockflag(socket.id(), tuning.option, got.data(), &size), 0) << tuning.key;
    EXPECT_EQ(got[0], value / tuning.divisor) << tuning.key;
  }
}

TEST(Srt, ACallerCallsAgainWhenItsListenerComesBack) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=500";
  TestOutputs test({url});
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  for (size_t life = 1; life <= 2; ++life) {
    TestInput input(url + "&mode=listener");
    ASSERT_TRUE(test.logs("sending to", life));
    test.play(frames);
    EXPECT_TRUE(input.receives(ts::joined(frames)));
  }
}

TEST(UdpInput, NamesFfmpegsOtherFormats) {
  const std::map<std::string, std::string> formats{{"-an -f flv", "FLV"},
                                                   {"-an -f h264", "raw H.264"},
                                                   {"-an -f rtp", "RTP with another payload"}};
  for (const auto& [options, name] : formats) {
    const std::string url = "udp://127.0.0.1:" + free_port();
    TestInput input(url);
    ASSERT_TRUE(input.logs("input_open"));
    const Command ffmpeg(encoder(options, url) + " > /dev/null");
    EXPECT_TRUE(input.logs("it looks like " + name))
        << testing::PrintToString(input.events.lines());
  }
}

}  // namespace
}  // namespace lockstep::io
