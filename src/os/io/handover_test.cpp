// Inputs and outputs that pass to another program. Both programs' run in this one process.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <set>

#include "core/fec/encoder.h"
#include "core/input/rtp.h"
#include "os/io/fec_receiver.h"
#include "os/io/readers.h"
#include "os/io/test_tools.h"
#include "os/net/inheritance.h"
#include "os/net/udp_receiver.h"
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
    old.outputs.set_batons(Baton::for_successor);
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

TEST_F(OutputHandover, ARistReceiverKeepsItsPeer) {
  const std::uint16_t port = free_pair();
  const UdpSocket decoder(Address::v4(INADDR_LOOPBACK, port));
  TestSocket reports(Address::v4(INADDR_LOOPBACK, port + 1));
  const std::string url = "rist://" + decoder.address().to_string() + "?profile=simple";
  TestOutputs old({url});
  ASSERT_TRUE(eventually([&] { return !reports.received().empty(); }));
  start_successor(old);
  TestOutputs next({url});
  upgrade(old, next);
  UdpReceiver receiver(decoder);
  std::set<Address> senders;
  size_t received = 0;
  ASSERT_TRUE(eventually([&] {
    while (const ReceivedDatagram* datagram = receiver.next()) {
      senders.insert(datagram->from);
      received += datagram->bytes.size() - sizeof(RtpHeader);
    }
    return received == ts::joined(bytes).size();
  }));
  EXPECT_EQ(senders.size(), 1);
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

using LegHandover = Inheriting;

TEST_F(LegHandover, KeepsTheDelayAndTheRepairsOfItsFec) {
  // Only the FEC's own port is opened.
  const std::uint16_t port = free_pair() - fec::kColumnPortOffset;
  StreamUrl url = parse_input_url(fmt::format("rtp://127.0.0.1:{}?fec=1", port)).value();
  url.fec = {.columns = 1, .rows = 4, .has_row_fec = false};
  TestEvents events;
  Worker worker(Worker::Kind::kInput, "input", events);
  const Place place{.address = Address::v4(INADDR_LOOPBACK, port),
                    .own = Address::v4(INADDR_LOOPBACK, port)};

  std::vector<Bytes> media;
  fec::Encoder encoder(*url.fec);
  fec::Encoder::Due due;
  const Bytes stream = ts::joined(ts::TestStream().frames(2));
  for (std::uint16_t number = 0; number < 8; ++number) {
    const RtpHeader header = rtp_header(number, 0, 7);
    const ByteView payload = ByteView(stream).subspan(number * ts::kPacketBytes, ts::kPacketBytes);
    encoder.add(number, header, payload, due);
    media.push_back(
        ts::joined({Bytes(header.begin(), header.end()), Bytes(payload.begin(), payload.end())}));
  }
  const LocalTime came = local_now();
  const TestSocket sender;
  {
    FecReceiver old(url, place, worker, [](const Chunk& /*chunk*/) {});
    old.decoder().recall_delay(500ms);
    inherit_copies(begin_handover());
    sender.send(fmt::format("127.0.0.1:{}", port + fec::kColumnPortOffset), due.columns.at(0));
    ASSERT_TRUE(eventually([&] {
      old.advance(local_now());
      return old.decoder().hears_fec(came);
    }));
  }

  std::vector<Bytes> delivered;
  FecReceiver next(url, place, worker,
                   [&](Chunk chunk) { delivered.push_back(std::move(chunk.bytes)); });
  EXPECT_EQ(next.decoder().delay(), 500ms);
  next.decoder().note_sender(came, Address::parse(sender.address()).value());
  for (const size_t number : {0, 1, 3, 4, 5, 6, 7})
    next.decoder().add({.arrived = came, .bytes = media[number]});
  next.replay_until(kNever);
  next.decoder().advance(came + 1s);
  EXPECT_EQ(delivered, media);
}

TEST_F(LegHandover, AReaderThatIsStoppedInMidBatchLeavesNoDatagramOut) {
  const std::string address = "127.0.0.1:" + free_port();
  const StreamUrl url = parse_input_url("udp://" + address).value();
  const Bytes stream =
      ts::joined(ts::TestStream({.picture_bytes = 2000, .keyframe_bytes = 8000}).frames(20));
  {
    TestEvents events;
    LentSocket lent;
    Worker worker(Worker::Kind::kInput, "input", events);
    worker.start([&] {
      read_udp(url, worker, [&](const Chunk& /*chunk*/) { worker.request_stop(); }, lent);
    });
    ASSERT_TRUE(eventually([&] { return lent.history == LentSocket::History::kRead; }));
    inherit_copies(begin_handover());
    {
      const std::lock_guard all_at_once(lent.mutex());
      TestSocket().send(address, stream);
    }
    ASSERT_TRUE(eventually([&] { return worker.finished(); }));
  }
  EXPECT_TRUE(TestInput("udp://" + address).receives(stream));
}

}  // namespace
}  // namespace lockstep::io
