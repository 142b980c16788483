// Inputs and outputs that pass to another program. Both programs' run in this one process.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "core/input/rtp.h"
#include "os/io/test_tools.h"
#include "os/net/inheritance.h"
#include "os/rist/sent_flow.h"

namespace lockstep::io {
namespace {

class Inheriting : public testing::Test {
 protected:
  ~Inheriting() override {
    note_predecessor_ended();
    drop_inheritance();
    end_handover();
  }

  /// What is made after this is the next program's.
  static void inherit_copies(const std::vector<LastingSocket>& all) {
    const auto copy = [](const FileDescriptor& one) {
      return FileDescriptor(fcntl(one.get(), F_DUPFD_CLOEXEC, 0));
    };
    std::vector<LastingSocket> copies;
    copies.reserve(all.size());
    for (const auto& [name, socket, history] : all)
      copies.push_back({name, copy(socket), copy(history)});
    inherit(std::move(copies));
  }
};

class OutputHandover : public Inheriting {
 protected:
  static void start_successor(TestOutputs& old) {
    old.outputs.prepare_handover();
    inherit_copies(begin_handover());
  }

  /// The next program has its frames before the old one has had its own, which never ends.
  void upgrade(TestOutputs& old, TestOutputs& next) {
    std::vector<FramePtr> frames(bytes.size());
    std::ranges::transform(bytes, frames.begin(),
                           [&](const Bytes& one) { return old.next_frame(one, 20ms); });
    const LocalTime due = local_now() + 1min;
    for (const FramePtr& frame : std::span(frames).subspan(10)) next.outputs.write({frame, due});
    for (const FramePtr& frame : std::span(frames).first(10)) old.outputs.write({frame, due});
    old.outputs.hand_over([](Duration /*shift*/) { return false; });
  }

  void expect_one_flow(TestSocket& decoder) const {
    Bytes payloads;
    ASSERT_TRUE(eventually([&] {
      payloads.clear();
      for (const Bytes& datagram : decoder.received())
        payloads.insert(payloads.end(), datagram.begin() + sizeof(RtpHeader), datagram.end());
      return payloads.size() >= ts::joined(bytes).size();
    }));
    EXPECT_TRUE(payloads == ts::joined(bytes));
    const RtpPacket first = parse_rtp(decoder.received().front()).value();
    for (std::uint16_t sequence = first.sequence; const Bytes& datagram : decoder.received()) {
      ASSERT_EQ(parse_rtp(datagram).value().source, first.source);
      ASSERT_EQ(parse_rtp(datagram).value().sequence, sequence++);
    }
  }

  const std::vector<Bytes> bytes =
      ts::TestStream({.picture_bytes = 2000, .keyframe_bytes = 8000}).frames(20);
  TestFolder folder;
};

TEST_F(OutputHandover, ADecoderGetsEveryFrameInOrderAndItsRtpNumbersRunOn) {
  TestSocket decoder;
  const std::string url = "rtp://" + decoder.address() + "?pkt_size=752";
  TestOutputs old({url});
  start_successor(old);
  TestOutputs next({url});
  next.outputs.recall({{.url = parse_output_url(url).value(), .sequence = 7}});
  upgrade(old, next);
  expect_one_flow(decoder);
}

TEST_F(OutputHandover, AnOutputThatIsEditedMeanwhileGetsTheNumbers) {
  TestSocket decoder;
  const std::string url = "rtp://" + decoder.address() + "?pkt_size=752&ttl=";
  TestOutputs old({url + "9"});
  start_successor(old);
  TestOutputs next({url + "9"});
  next.outputs.recall({{.url = parse_output_url(url + "9").value(), .sequence = 7}});
  next.set({url + "10"});
  upgrade(old, next);
  expect_one_flow(decoder);
}

TEST_F(OutputHandover, ARistReceiverKeepsItsFlow) {
  const std::uint16_t port = free_pair();
  TestSocket decoder(Address::v4(INADDR_LOOPBACK, port));
  TestSocket reports(Address::v4(INADDR_LOOPBACK, port + 1));
  const std::string url = "rist://" + decoder.address() + "?profile=simple";
  TestOutputs old({url});
  ASSERT_TRUE(eventually([&] { return !reports.received().empty(); }));
  start_successor(old);
  TestOutputs next({url});
  upgrade(old, next);
  expect_one_flow(decoder);
}

TEST(RistHandover, TheNextProgramRepairsWhatTheLastHasSent) {
  rist::SentFlow old(42, 1s);
  for (const char* payload : {"one", "two", "three"})
    old.add({}, {}, bytes_of(payload), [](ByteView /*packet*/) { return true; });
  rist::SentFlow next = rist::SentFlow::take_over(old.hand_over()).value();
  next.set_limits(1s, {});
  std::string repaired;
  next.repair(LocalTime{500ms}, {}, {{.first = 1, .count = 1}}, [&](ByteView packet) {
    repaired += text_of(packet.subspan(sizeof(RtpHeader)));
    return true;
  });
  EXPECT_EQ(repaired, "two");
  EXPECT_FALSE(rist::SentFlow::take_over({}));
}

TEST_F(OutputHandover, ARecordingGoesOnWhileTheOldProgramStillRuns) {
  TestOutputs old({folder / "match.ts"});
  ASSERT_TRUE(old.logs("recording"));
  start_successor(old);
  TestOutputs next({folder / "match.ts"});
  upgrade(old, next);
  EXPECT_TRUE(eventually([&] { return bytes_in_file(folder / "match.ts") == ts::joined(bytes); }));
}

TEST_F(OutputHandover, APipeHasAWriterThroughout) {
  const std::string path = folder / "pipe";
  ASSERT_EQ(mkfifo(path.c_str(), S_IRUSR | S_IWUSR), 0);
  const FileDescriptor reader(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  {
    TestOutputs old({path});
    ASSERT_TRUE(old.logs("writing"));
    start_successor(old);
    old.outputs.hand_over([](Duration /*shift*/) { return false; });
  }
  end_handover();
  char byte = 0;
  EXPECT_EQ(read(reader.get(), &byte, 1), -1) << "the reader has seen the end of its input";

  TestOutputs next({path});
  next.play({bytes[0]});
  EXPECT_TRUE(eventually([&] { return read(reader.get(), &byte, 1) == 1; }));
}

TEST_F(OutputHandover, AnOldProgramThatEndsWithoutHandingOverKeepsNobodyWaiting) {
  TestSocket decoder;
  const std::string url = "udp://" + decoder.address();
  auto old = std::make_unique<TestOutputs>(std::vector{url});
  start_successor(*old);
  TestOutputs next({url});
  next.play({bytes[0]});
  EXPECT_THAT(decoder.received(), testing::IsEmpty());
  old.reset();
  EXPECT_TRUE(eventually([&] { return ts::joined(decoder.received()) == bytes[0]; }));
}

}  // namespace
}  // namespace lockstep::io
