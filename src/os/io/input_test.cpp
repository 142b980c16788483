#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/stat.h>

#include <thread>

#include "core/input/rtp.h"
#include "os/io/test_tools.h"

namespace lockstep::io {
namespace {

using testing::IsEmpty;
using ts::joined;

std::vector<Bytes> small_frames(size_t count, std::uint64_t seed = 1) {
  return ts::TestStream({.picture_bytes = 2000, .keyframe_bytes = 8000, .seed = seed})
      .frames(count);
}

TEST(UdpInput, TakesAnyDatagramSizeFromAnEncoderThatKeepsRestarting) {
  const std::string address = "127.0.0.1:" + free_port();
  TestInput input("udp://" + address);
  ASSERT_TRUE(input.logs("input_open"));
  Bytes sent;
  for (const size_t size : {188, 1264, 1316, 1472, 9001}) {
    const Bytes stream = joined(small_frames(15, size));
    TestSocket().send(address, stream, size);
    sent.insert(sent.end(), stream.begin(), stream.end());
    ASSERT_TRUE(input.receives(sent)) << size;
  }
  EXPECT_THAT(input.having(&FrameTraits::damaged), IsEmpty());
  EXPECT_EQ(input.having(&FrameTraits::discontinuity).size(), 4);
}

TEST(UdpInput, KeepsEveryByteInOrderWhileTwoThreadsTakeTurnsToRead) {
  const std::string address = "127.0.0.1:" + free_port();
  TestInput input("udp://" + address);
  input.slack = 800ms;
  ASSERT_TRUE(input.logs("input_open"));
  const TestSocket encoder;
  const std::vector<Bytes> frames = small_frames(45);
  Bytes sent;
  for (auto first = frames.begin(); first != frames.end(); first += 15) {
    const Bytes stream = joined(std::vector(first, first + 15));
    encoder.send(address, stream);
    sent.insert(sent.end(), stream.begin(), stream.end());
    // The feed's thread stalls, so the leg's own takes the socket back.
    if (first == frames.begin() + 15) std::this_thread::sleep_for(150ms);
    ASSERT_TRUE(input.receives(sent));
  }
}

// A sink would take such bytes to have come at the time that it is given, and so too early.
TEST(UdpInput, HandsOverNothingThatArrivedAfterTheTimeThatItGives) {
  struct Sink : InputSink {
    void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes,
                      Duration /*doubt*/) override {
      EXPECT_LE(arrived, now);
      received += bytes.size();
    }
    void handle_loss(LocalTime /*now*/, size_t /*most_bytes*/) override {}
    void handle_restart(LocalTime /*now*/, InputSender /*sender*/) override {}
    void handle_legs(std::vector<LegStatus> /*legs*/) override {}
    size_t received = 0;
  } sink;
  const std::string address = "127.0.0.1:" + free_port();
  ts::EventCollector events;
  Input input({parse_input_url("udp://" + address).value()}, events);
  std::atomic<int> turns = 0;
  const std::jthread encoder([&](const std::stop_token& stop) {
    const TestSocket socket;
    const Bytes stream = joined(small_frames(5));
    // If it outran the reading, each turn would take a full backlog, and the test many minutes.
    for (int sent = 0; !stop.stop_requested();) {
      for (; sent < turns; ++sent) socket.send(address, stream);
    }
  });
  EXPECT_TRUE(eventually([&] {
    for (int turn = 0; turn < 1000; ++turn, ++turns) input.drain(sink);
    return sink.received > 200'000;
  }));
}

TEST(UdpInput, WaitsForItsPortAndTakesAHostName) {
  auto squatter = squat();
  const std::string port = squatter->port();
  TestInput input("udp://localhost:" + port);
  ASSERT_TRUE(input.logs("Address already in use"));
  squatter.reset();
  ASSERT_TRUE(input.logs("input_open"));
  const Bytes stream = joined(small_frames(10));
  TestSocket().send("127.0.0.1:" + port, stream);
  EXPECT_TRUE(input.receives(stream));
  EXPECT_EQ(input.events.count("input_failed"), 1);
}

TEST(UdpInput, FailsAfterItsTimeoutWithoutClosingAndSharesItsPortIfAsked) {
  const std::string place = "127.0.0.1:" + free_port();
  std::optional<UdpSocket> other(std::in_place, Address::parse(place).value(), /*shared=*/true);
  TestInput input("udp://" + place + "?timeout=500000&reuse=1");
  ASSERT_TRUE(input.logs("nothing has come within its timeout"));
  other.reset();
  const Bytes stream = ts::joined(ts::TestStream({.keyframe_bytes = 8000}).frames(3));
  TestSocket().send(place, stream);
  EXPECT_TRUE(input.receives(stream));
}

TEST(UdpInput, TakesIpv6) {
  if (!std::filesystem::exists("/proc/net/if_inet6") ||
      bytes_in_file("/proc/net/if_inet6").empty()) {
    GTEST_SKIP() << "this machine has no IPv6";
  }
  for (const std::string scheme : {"rtp", "srt"}) {
    const std::string url = scheme + "://[::1]:" + free_port();
    TestInput input(scheme == "srt" ? url + "?mode=listener&latency=500" : url);
    TestOutputs sender({url});
    ASSERT_TRUE(input.logs("input_open") && sender.logs("sending to"));
    sender.play(small_frames(10));
    EXPECT_TRUE(input.receives(joined(small_frames(10))));
  }
}

TEST(UdpInput, CarriesOneLegAndNamesTheOther) {
  const std::array<std::string, 2> addresses{"127.0.0.1:" + free_port(),
                                             "127.0.0.1:" + free_port()};
  TestInput input("rtp://" + addresses[0], "rtp://" + addresses[1]);
  ASSERT_TRUE(input.logs("input_open", 2));
  const TestSocket encoder;
  ts::TestStream stream({.picture_bytes = 500, .keyframe_bytes = 900});
  std::vector<Bytes> sent;
  const auto send = [&](size_t leg) {
    const RtpHeader header = rtp_header(sent.size(), {}, 7);
    sent.push_back(stream.next_frame());
    encoder.send(addresses.at(leg), joined({{header.begin(), header.end()}, sent.back()}), 9000);
  };
  ASSERT_TRUE(input.run_until([&] {
    send(1);
    return input.events.count(addresses[0] + " brings nothing") > 0;
  }));
  EXPECT_TRUE(input.receives(joined(sent)));
}

TEST(UdpOutput, BindsItsLocalAddress) {
  const std::string port = free_port();
  TestInput input("udp://127.0.0.9@127.0.0.1:" + port);
  TestOutputs sender({"udp://127.0.0.1:" + port + "?localaddr=127.0.0.9"});
  ASSERT_TRUE(input.logs("input_open") && sender.logs("output_open"));
  sender.play(small_frames(10));
  EXPECT_TRUE(input.receives(joined(small_frames(10))));
}

TEST(SrtOutput, BindsItsLocalAddressAndPassesTuningToLibsrt) {
  const std::string url = "srt://127.0.0.1:" + free_port() + "?latency=500&";
  const std::string own = "127.0.0.9:" + free_port();
  TestInput input(url + "mode=listener&lossmaxttl=40&tlpktdrop=1&nakreport=1&drifttracer=0");
  TestOutputs sender(
      {url + "bind=" + own +
       "&maxbw=0&inputbw=9000000&oheadbw=25&mss=1360&ipttl=9&iptos=4&conntimeo=5000"});
  ASSERT_TRUE(input.logs("connected to " + own) && sender.logs("sending to"));
  sender.play(small_frames(10));
  EXPECT_TRUE(input.receives(joined(small_frames(10))));
}

TEST(MulticastInput, CarriesOnlyItsOwnGroupAndSender) {
  const std::string rest = fmt::format(":{}?interface=lo", free_port());
  TestInput first("udp://239.255.7.1" + rest);
  TestInput twin("udp://239.255.7.1" + rest);
  TestInput second("rtp://239.255.7.2" + rest);
  TestInput choosy("udp://192.0.2.1@239.255.7.1" + rest);
  TestOutputs to_first({"udp://239.255.7.1" + rest});
  TestOutputs to_second({"rtp://239.255.7.2" + rest});
  for (TestInput* input : {&first, &twin, &second, &choosy}) ASSERT_TRUE(input->logs("input_open"));
  to_first.play(small_frames(10, 1));
  to_second.play(small_frames(10, 2));
  EXPECT_TRUE(first.receives(joined(small_frames(10, 1))));
  EXPECT_TRUE(twin.receives(joined(small_frames(10, 1))));
  EXPECT_TRUE(second.receives(joined(small_frames(10, 2))));
  EXPECT_TRUE(choosy.receives({}));
}

TEST(MulticastInput, JoinsAgainWhenItsInterfaceIsMadeAgain) {
  // A network namespace belongs to one thread, and to the threads and programs that it starts.
  std::jthread([] {
    const std::string make =
        "PATH=$PATH:/usr/sbin:/sbin; ip link add feed type veth peer name far && "
        "ip addr add 192.0.2.1/24 dev feed && ip link set feed up && ip link set far up";
    if (unshare(CLONE_NEWNET) != 0 || !Command(make).succeeds()) {
      GTEST_SKIP() << "it takes root and iproute2";
    }
    const std::string url = "udp://239.255.7.1:5000?interface=feed";
    TestInput input(url);
    for (int life = 0; life < 2; ++life) {
      TestOutputs encoder({url});
      ts::TestStream stream({.picture_bytes = 500, .keyframe_bytes = 2000});
      const size_t before = input.cuts.size();
      ASSERT_TRUE(input.run_until([&] {
        encoder.play({stream.next_frame()}, 15ms);
        return input.cuts.size() > before + 10;
      })) << life;
      ASSERT_TRUE(Command("PATH=$PATH:/usr/sbin:/sbin; ip link del feed; " + make).succeeds());
    }
  }).join();
}

TEST(FileInput, PlaysAtItsOwnPaceAndLoops) {
  const TestFolder folder;
  const std::vector<Bytes> frames = small_frames(20);
  save_file(folder / "clip.ts", joined(frames));
  const LocalTime start = local_now();
  TestInput input(folder / "clip.ts?loop=1");
  ASSERT_TRUE(input.run_until([&] { return input.cuts.size() >= 50; }));
  EXPECT_GT(local_now() - start, 800ms);
  for (size_t i = 0; i < 50; ++i) ASSERT_TRUE(input.cuts[i].bytes == frames[i % 20]) << i;
  EXPECT_THAT(input.having(&FrameTraits::damaged), IsEmpty());
}

TEST(FileInput, SaysWhatIsWrong) {
  const TestFolder folder;
  TestInput input(folder / "clip.ts?loop=1");
  EXPECT_TRUE(input.logs("No such file"));
  save_file(folder / "new", bytes_of("FLV" + std::string(5000, '\1')));
  std::filesystem::rename(folder / "new", folder / "clip.ts");
  EXPECT_TRUE(input.logs("it looks like FLV"));
}

TEST(PipeInput, OutlastsItsWritersAndSlowsOneThatIsNotLive) {
  const TestFolder folder;
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), S_IRUSR | S_IWUSR), 0);
  const Bytes stream = joined(small_frames(210));
  save_file(folder / "clip.ts", stream);
  TestInput input(folder / "pipe");
  const LocalTime start = local_now();
  const std::string copy = "cat " + folder / "clip.ts" + " > " + folder / "pipe";
  const Command first(copy);
  ASSERT_TRUE(input.receives(stream));
  EXPECT_GT(local_now() - start, 1s);
  const Command second(copy);
  EXPECT_TRUE(input.receives(joined({stream, stream})));
}

}  // namespace
}  // namespace lockstep::io
