#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <list>

#include "core/base/message.h"
#include "core/input/rtp.h"
#include "core/marks/marks.h"
#include "os/io/test_tools.h"
#include "os/io/writer.h"
#include "os/net/test_network.h"

namespace lockstep::io {
namespace {

using ts::joined;

const std::vector<Bytes> kFrames =
    ts::TestStream({.picture_bytes = 2000, .keyframe_bytes = 70'000}).frames(20);

bool gets(TestSocket& decoder, const Bytes& expected) {
  eventually([&] { return joined(decoder.received()).size() >= expected.size(); });
  return joined(decoder.received()) == expected;
}

TEST(Outputs, AUdpFrameHasLeftWhenWriteReturns) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address()});
  // Until its thread has opened the socket and gone idle, frames go through the queue.
  std::vector<Bytes> sent;
  ASSERT_TRUE(eventually([&] {
    sent.push_back(kFrames[sent.empty() ? 0 : 1]);
    test.play({sent.back()}, 0s);
    return test.outputs.status()[0].frames == sent.size();
  }));
  EXPECT_TRUE(gets(decoder, joined(sent)));
  EXPECT_EQ(decoder.received().front().size(), 1316);
}

TEST(Outputs, ALargeFrameOnManyOutputsIsLeftToTheirThreads) {
  std::array<TestSocket, 8> decoders;
  std::vector<std::string> urls(decoders.size());
  std::ranges::transform(decoders, urls.begin(),
                         [](const auto& one) { return "udp://" + one.address(); });
  TestOutputs test(urls);
  ASSERT_TRUE(test.logs("output_open", urls.size()));
  const Bytes large = ts::TestStream({.keyframe_bytes = 2'000'000}).next_frame();
  const auto processor_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return from_timespec(time);
  };
  // A thread is charged for interrupts too, and for time that the host takes from its processor.
  std::array<Duration, 5> costs{};
  std::vector<Bytes> sent;
  for (Duration& cost : costs) {
    const FramePtr frame = test.next_frame(sent.emplace_back(large), 0s);
    const Duration before = processor_time();
    test.outputs.write({frame, local_now() + 1min});
    cost = processor_time() - before;
    for (TestSocket& decoder : decoders) EXPECT_TRUE(gets(decoder, joined(sent)));
  }
  std::ranges::sort(costs);
  // Sending them all takes about 50 ms.
#ifdef __SANITIZE_THREAD__
  // TSan doubles the cost of handing a frame over, which leaves it no room under 5 ms.
  EXPECT_LT(costs[costs.size() / 2], 15ms);
#else
  EXPECT_LT(costs[costs.size() / 2], 5ms);
#endif
}

TEST(Outputs, UdpGoesOneByOneWhenTheKernelRefusesToSegment) {
  TestSocket decoder;
  ts::EventCollector events;
  Worker worker(Worker::Kind::kOutput, "output", events);
  const auto writer = open_udp_writer(
      parse_output_url("udp://" + decoder.address() + "?offload=1").value(), worker);
  // Segmentation needs checksums.
  const int on = 1;
  ASSERT_EQ(setsockopt(writer->descriptor(), SOL_SOCKET, SO_NO_CHECK, &on, sizeof on), 0);
  const Frame frame{.bytes = kFrames[0]};
  EXPECT_EQ(writer->send({frame.bytes}), frame.bytes.size());
  EXPECT_TRUE(gets(decoder, kFrames[0]));
  EXPECT_EQ(decoder.received().front().size(), 1316);
}

TEST(Outputs, AFrameThatHadBegunIsFinishedAfterAKill) {
  // The line takes a part of the frame at once, and the sender is killed with the rest in hand.
  const TestNetwork network("tc qdisc add dev lo root tbf rate 8mbit burst 4k limit 20k");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  TestSocket decoder;
  const Bytes large = ts::TestStream({.keyframe_bytes = 30'000}).next_frame();
  const auto send_and_die = [&] {
    ts::EventCollector events;
    Worker worker(Worker::Kind::kOutput, "output", events);
    const auto writer =
        open_udp_writer(parse_output_url("udp://" + decoder.address()).value(), worker);
    const auto frame = std::make_shared<Frame>(Frame{.bytes = large});
    writer->send({.bytes = frame->bytes, .frame = frame});
    kill(getpid(), SIGKILL);
  };
  EXPECT_EXIT(send_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_TRUE(gets(decoder, large));
}

TEST(Outputs, ARefusedDatagramCostsOnlyItself) {
  const TestNetwork network(
      "nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }; "
      "add rule ip t c numgen inc mod 40 { 7, 8 } drop'");
  if (!network) GTEST_SKIP() << "needs root and nftables";
  size_t sent = 0;
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address()});
  for (const Bytes& frame : kFrames) sent += datagrams_for(frame.size());
  test.play(kFrames);
  ASSERT_TRUE(eventually([&] {
    const OutputStatus status = test.outputs.status()[0];
    return status.frames + status.dropped_frames == kFrames.size();
  }));
  EXPECT_GE(decoder.received().size(), sent - (2 * (1 + (sent / 38))));
  EXPECT_TRUE(test.logs("cannot send: Operation not permitted"));
  EXPECT_GT(test.outputs.status()[0].dropped_frames, 0);
}

TEST(Outputs, PlayAgainWithTheFirstFrameAfterARouteReturnsAndWithOffload) {
  const TestNetwork network(
      "ip link add card up type veth peer name far && ip link set far up && "
      "ip address add 192.0.2.1/24 dev card && ip neighbour add 192.0.2.2 lladdr 2:0:0:0:0:2 dev "
      "card && "
      "ip route add blackhole 192.0.2.2");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  TestOutputs test({"udp://192.0.2.2:6000?offload=1"});
  test.play({kFrames[0]});
  ASSERT_TRUE(test.logs("output_failed"));
  ASSERT_TRUE(TestNetwork::run("ip route del blackhole 192.0.2.2"));
  test.play({kFrames[0]});
  ASSERT_TRUE(eventually([&] { return test.outputs.status()[0].frames == 1; }));
  // A veth counts a run as one packet, and the frame is over 45 datagrams.
  EXPECT_TRUE(TestNetwork::run("awk '/card/ { exit !($10 > 60000 && $11 < 25) }' /proc/net/dev"));
}

TEST(Outputs, ADriverThatLosesSegmentedSendsCostsNothing) {
  const TestNetwork network(
      "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; "
      "add rule ip t c meta length > 1500 drop'");
  if (!network) GTEST_SKIP() << "needs root and nftables";
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address()});
  test.play(kFrames);
  EXPECT_TRUE(gets(decoder, joined(kFrames)));
}

TEST(Outputs, UseOffloadOnlyWhereNoDriverCanLoseIt) {
  const TestNetwork network(
      "ip link add card up type veth peer name far && ip link set far up && "
      "ip address add 192.0.2.1/24 dev card && "
      "ip link add plain up type veth peer name plain-far && ip link set plain-far up && "
      "ip address add 198.51.100.1/24 dev plain && ethtool -K plain tx-udp-segmentation off");
  if (!network) GTEST_SKIP() << "needs root, iproute2 and ethtool";
  ts::EventCollector events;
  std::list<Worker> workers;
  const auto open = [&](const char* url) {
    return open_udp_writer(parse_output_url(url).value(),
                           workers.emplace_back(Worker::Kind::kOutput, url, events));
  };
  EXPECT_TRUE(open("udp://127.0.0.1:6000")->uses_offload());
  EXPECT_TRUE(open("rtp://192.0.2.1:6000")->uses_offload());
  EXPECT_FALSE(open("udp://127.0.0.1:6000?offload=0")->uses_offload());
  EXPECT_FALSE(open("udp://192.0.2.2:6000")->uses_offload());
  EXPECT_TRUE(open("udp://192.0.2.2:6000?offload=1")->uses_offload());

  const auto moving = open("udp://198.51.100.2:6000");
  EXPECT_TRUE(moving->uses_offload());
  ASSERT_TRUE(TestNetwork::run("ip route add 198.51.100.2/32 dev card"));
  moving->tend();
  EXPECT_FALSE(moving->uses_offload());
}

TEST(Outputs, OffloadEndsWhenAShaperIsAdded) {
  const TestNetwork network("tc qdisc add dev lo ingress");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  ts::EventCollector events;
  Worker worker(Worker::Kind::kOutput, "output", events);
  const auto writer = open_udp_writer(parse_output_url("udp://127.0.0.1:6000").value(), worker);
  EXPECT_TRUE(writer->uses_offload());
  ASSERT_TRUE(TestNetwork::run("tc qdisc add dev lo root tbf rate 8mbit burst 4k limit 20k"));
  EXPECT_TRUE(eventually([&] {
    writer->tend();
    return !writer->uses_offload();
  }));
}

TEST(Outputs, OneThatGetsNoThreadSaysSoAndStartsOnceItCan) {
  pthread_attr_t usual{};
  pthread_attr_t impossible{};
  pthread_getattr_default_np(&usual);
  pthread_getattr_default_np(&impossible);
  pthread_attr_setstacksize(&impossible, size_t{1} << 60U);
  pthread_setattr_default_np(&impossible);
  TestOutputs test({"udp://127.0.0.1:" + free_port()});
  pthread_setattr_default_np(&usual);
  EXPECT_EQ(test.events.count("no thread"), 1);
  EXPECT_TRUE(eventually([&] { return test.outputs.status()[0].working; }));
}

TEST(Outputs, AFrameLargerThanTheCardsQueueStillLeavesWhole) {
  const TestNetwork network(
      "tc qdisc add dev lo root handle 1: tbf rate 200mbit burst 128k limit 256k");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address()});
  const std::vector<Bytes> large = ts::TestStream({.keyframe_bytes = 3'000'000}).frames(3);
  test.play(large);
  EXPECT_TRUE(gets(decoder, joined(large)));
}

TEST(Outputs, AFrameThatFindsNoRoomInItsWindowIsSkippedAndNotSentLate) {
  const TestNetwork network("tc qdisc add dev lo root pfifo limit 0");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address()});
  ASSERT_TRUE(test.logs("output_open"));
  test.play({kFrames[0]}, 0s, 100ms);
  ASSERT_TRUE(test.logs("skipped frames"));
  ASSERT_TRUE(TestNetwork::run("tc qdisc del dev lo root"));
  test.play({kFrames[1]});
  EXPECT_TRUE(gets(decoder, kFrames[1]));
}

TEST(Outputs, ADecoderThatStartsLateIsNoFailureAndGetsTheNextFrameWhole) {
  for (const char* host : {"127.0.0.1:", "[::1]:"}) {
    const std::string address = host + free_port();
    TestOutputs test({"udp://" + address});
    test.play(kFrames, 0s);
    ASSERT_TRUE(eventually([&] { return test.outputs.status()[0].frames == kFrames.size(); }));
    TestSocket decoder(*Address::parse(address));
    test.play(kFrames, 0s);
    EXPECT_TRUE(gets(decoder, joined(kFrames)));
    EXPECT_EQ(test.events.count("output_failed"), 0);
  }
}

TEST(Outputs, ADecoderThatIsSwitchedOffIsNoFailure) {
  const TestNetwork network(
      "ip link add card up type veth peer name far && ip link set far up && "
      "ip address add 192.0.2.1/24 dev card && ip ntable change name arp_cache dev card retrans "
      "10");
  if (!network) GTEST_SKIP() << "needs root and iproute2";
  TestOutputs test({"udp://192.0.2.2:6000"});
  test.play(kFrames, 15ms);
  EXPECT_TRUE(eventually([&] { return test.outputs.status()[0].frames == kFrames.size(); }));
  EXPECT_EQ(test.events.count("output_failed"), 0);
}

TEST(Outputs, RtpCountsItsDatagramsAndKeepsToItsSize) {
  TestSocket decoder;
  TestOutputs test({"rtp://" + decoder.address() + "?pkt_size=1128"});
  test.play(kFrames);
  ASSERT_TRUE(eventually([&] { return test.outputs.status()[0].frames == kFrames.size(); }));
  Bytes payloads;
  std::uint16_t sequence = parse_rtp(decoder.received().front())->sequence;
  for (const Bytes& datagram : decoder.received()) {
    const RtpPacket packet = parse_rtp(datagram).value();
    ASSERT_EQ(packet.sequence, sequence++);
    ASSERT_TRUE(packet.payload_type == 33 && packet.payload.size() <= 1128);
    payloads.insert(payloads.end(), packet.payload.begin(), packet.payload.end());
  }
  EXPECT_TRUE(payloads == joined(kFrames));
}

TEST(Outputs, AReloadLosesNoFrame) {
  const TestFolder folder;
  TestSocket kept;
  TestSocket added;
  TestOutputs test({"udp://" + kept.address(), folder / "removed.ts"});
  const std::vector<Bytes> before(kFrames.begin(), kFrames.begin() + 10);
  const std::vector<Bytes> after(kFrames.begin() + 10, kFrames.end());
  test.play(before, 0s);
  test.set({"udp://" + added.address(), "udp://" + kept.address(), "udp://" + kept.address()});
  test.play(after, 0s);
  EXPECT_TRUE(gets(kept, joined(kFrames)));
  EXPECT_TRUE(gets(added, joined(after)));
  EXPECT_TRUE(eventually([&] { return bytes_in_file(folder / "removed.ts") == joined(before); }));
}

TEST(Outputs, OneThatAReloadTakesAwayStillTellsWhatItDelivered) {
  TestSocket first;
  const TestSocket second;
  TestOutputs test({"udp://" + first.address()});
  test.play(kFrames, 0s);
  ASSERT_TRUE(gets(first, joined(kFrames)));
  test.set({"udp://" + second.address()});
  std::ptrdiff_t taken = 0;
  EXPECT_TRUE(eventually([&] {
    for (const OutputDeliveries& output : test.outputs.take_deliveries()) {
      taken += std::ranges::count(output.frames, true, &FrameFate::taken);
    }
    return taken == std::ssize(kFrames);
  }));
}

TEST(Outputs, AListenerDeliversOnlyOnceAReceiverAnswers) {
  for (const auto& [listens, calls] :
       {std::pair{"srt://127.0.0.1:{}?mode=listener", "srt://127.0.0.1:{}"},
        {"rist://@127.0.0.1:{}", "rist://127.0.0.1:{}"}}) {
    const std::string port = free_port();
    TestOutputs test({fmt::format(fmt::runtime(listens), port)});
    ts::TestStream stream;
    const auto tells = [&](bool taken) {
      test.play({stream.next_frame()}, 10ms);
      const std::vector<FrameFate> fates = test.outputs.take_deliveries().at(0).frames;
      return std::ranges::count(fates, taken, &FrameFate::taken) > 0;
    };
    EXPECT_TRUE(eventually([&] { return tells(false); })) << listens;
    const TestInput receiver(fmt::format(fmt::runtime(calls), port));
    EXPECT_TRUE(eventually([&] { return tells(true); })) << listens;
  }
}

TEST(Outputs, ARecordingWaitsForItsFolderAndNeverOverwrites) {
  const TestFolder folder;
  {
    TestOutputs test({folder / "later/match.ts"});
    ASSERT_TRUE(test.logs("later/match.ts: cannot open it"));
    test.play(kFrames, 0s);
    EXPECT_FALSE(test.outputs.status()[0].working);
    std::filesystem::create_directory(folder / "later");
    ASSERT_TRUE(test.logs("output_open"));
  }
  TestOutputs({folder / "later/match.ts"}).play(kFrames, 0s);
  EXPECT_TRUE(bytes_in_file(folder / "later/match.ts") ==
              joined({joined(kFrames), joined(kFrames)}));
}

TEST(Outputs, ARecordingThatRunsOutOfRoomHoldsOnlyWholeFrames) {
  const TestFolder folder;
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{.rlim_cur = kFrames[0].size() + 1000, .rlim_max = usual.rlim_max};
  setrlimit(RLIMIT_FSIZE, &tight);
  TestOutputs test({folder / "match.ts"});
  test.play({kFrames[0], kFrames[1]});
  const bool named = test.logs("the disk is full");
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_TRUE(named);
  test.play({kFrames[2]});
  ASSERT_TRUE(test.logs("output_open", 2));
  EXPECT_TRUE(bytes_in_file(folder / "match.ts") == joined({kFrames[0], kFrames[2]}));
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, 1);
}

TEST(Outputs, ABlockedPipeIsNamedMissesWholeFramesAndDelaysNoOther) {
  const TestFolder folder;
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), S_IRUSR | S_IWUSR), 0);
  FileDescriptor reader(open((folder / "pipe").c_str(), O_RDONLY | O_NONBLOCK));
  TestSocket decoder;
  TestOutputs test({folder / "pipe", "udp://" + decoder.address(), "/dev/full"});
  const Bytes& frame = kFrames[0];
  for (size_t i = 1; i <= 700; ++i) {
    test.play({frame}, 0s);
    const size_t datagrams = i * ((frame.size() + 1315) / 1316);
    ASSERT_TRUE(eventually([&] { return decoder.received().size() == datagrams; }));
  }
  EXPECT_TRUE(test.logs("pipe: it is blocked"));
  EXPECT_TRUE(test.logs("/dev/full: cannot write"));
  const std::uint64_t dropped = test.outputs.status()[0].dropped_frames;
  EXPECT_GT(dropped, 0);

  Bytes piped;
  Bytes buffer(1 << 20);
  ASSERT_TRUE(eventually([&] {
    const ssize_t size = std::max<ssize_t>(0, read(reader.get(), buffer.data(), buffer.size()));
    piped.insert(piped.end(), buffer.begin(), buffer.begin() + size);
    return piped.size() >= (700 - dropped) * frame.size();
  }));
  EXPECT_TRUE(piped == joined(std::vector(700 - dropped, frame)));
  reader = {};
  test.play({frame});
  EXPECT_TRUE(test.logs("Broken pipe"));
}

TEST(Outputs, APipeTakesAFrameWholeOrNotAtAllAndStillFindsItsReaderGone) {
  const TestFolder folder;
  ASSERT_EQ(mkfifo((folder / "pipe").c_str(), S_IRUSR | S_IWUSR), 0);
  ts::EventCollector events;
  Worker worker(Worker::Kind::kOutput, "pipe", events);
  // As the program does.
  std::signal(SIGPIPE, SIG_IGN);
  for (const size_t packets : {1, 11, 12, 22, 100, 1024, 3000}) {
    FileDescriptor reader(open((folder / "pipe").c_str(), O_RDONLY | O_NONBLOCK));
    const auto writer = open_file_writer(*parse_output_url(folder / "pipe"), worker);
    const FramePtr frame = std::make_shared<Frame>(Frame{.bytes = Bytes(packets * 188)});
    const Piece piece{.bytes = frame->bytes, .frame = frame};
    size_t frames = 0;
    while (const size_t taken = writer->send(piece)) {
      ASSERT_EQ(taken, frame->bytes.size()) << "after " << frames << " frames";
      ++frames;
    }
    EXPECT_GT(frames * frame->bytes.size(), 400'000);
    reader = {};
    EXPECT_THROW(writer->send(piece), std::system_error);
  }
}

TEST(Pacing, AFrameThatCannotStartInItsWindowIsSkippedAndNamed) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?pace=1"});
  ASSERT_TRUE(test.logs("output_open"));
  test.outputs.write(
      {std::make_shared<Frame>(Frame{.number = 7, .bytes = kFrames[0]}), local_now() - 8ms});
  EXPECT_TRUE(test.logs("skipped frames 7 to 7"));
  EXPECT_TRUE(decoder.received().empty());
}

TEST(Pacing, AFramesLastPacketsLeaveWithoutTheNextFrameAndFillerFollowsIfAskedFor) {
  TestSocket plain;
  TestSocket filled;
  TestOutputs test(
      {"udp://" + plain.address() + "?pace=1", "udp://" + filled.address() + "?pace=1&fill=1"});
  const Bytes ten_packets(kFrames[0].begin(), kFrames[0].begin() + (10 * ts::kPacketBytes));
  const Marks marks{.pace = Marks::Pace{.packet_time = 27'000 * Marks::Pace::kUnitsInTick}};
  const Frame frame{.traits{.span = 10ms}, .marks = encode_body(marks), .bytes = ten_packets};
  ASSERT_TRUE(test.logs("output_open", 2));
  test.outputs.write({std::make_shared<Frame>(frame), local_now() + 1s});
  EXPECT_TRUE(gets(plain, ten_packets));
  ASSERT_TRUE(eventually([&] { return filled.received().size() > 20; }));
  EXPECT_THAT(filled.received(), testing::Each(testing::SizeIs(1316)));
  EXPECT_TRUE(text_of(joined(filled.received())).starts_with(text_of(ten_packets)));
}

TEST(Pacing, SpreadsAFrameOverItsSpan) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?pace=1"});
  // A frame that is due before the output's thread has come to it is rightly skipped.
  ASSERT_TRUE(test.logs("output_open"));
  const LocalTime due = local_now() + 1s;
  test.outputs.write(
      {std::make_shared<Frame>(Frame{.traits{.span = 300ms}, .bytes = kFrames[0]}), due});
  EXPECT_TRUE(gets(decoder, kFrames[0]));
  EXPECT_GT(local_now(), due + 280ms);
}

}  // namespace
}  // namespace lockstep::io
