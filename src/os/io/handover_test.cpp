// Outputs that pass to another program. Both programs' outputs run in this one process.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "core/input/rtp.h"
#include "os/io/test_tools.h"
#include "os/net/inheritance.h"

namespace lockstep::io {
namespace {

class OutputHandover : public testing::Test {
 protected:
  ~OutputHandover() override {
    note_predecessor_ended();
    drop_inheritance();
    end_handover();
  }

  /// Outputs that are made after this are the next program's.
  static void start_successor(TestOutputs& old) {
    old.outputs.prepare_handover();
    std::vector<LastingSocket> copies;
    for (const LastingSocket& lasting : begin_handover())
      copies.push_back(
          {lasting.name, FileDescriptor(fcntl(lasting.socket.get(), F_DUPFD_CLOEXEC, 0))});
    inherit(std::move(copies));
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

  Bytes payloads;
  ASSERT_TRUE(eventually([&] {
    payloads.clear();
    for (const Bytes& datagram : decoder.received())
      payloads.insert(payloads.end(), datagram.begin() + sizeof(RtpHeader), datagram.end());
    return payloads.size() >= ts::joined(bytes).size();
  }));
  EXPECT_TRUE(payloads == ts::joined(bytes));
  std::uint16_t sequence = parse_rtp(decoder.received().front()).value().sequence;
  for (const Bytes& datagram : decoder.received())
    ASSERT_EQ(parse_rtp(datagram).value().sequence, sequence++);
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
