// SRT and RIST outputs against their makers' own receivers, and what a delay costs each output.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "os/io/test_lossy_path.h"
#include "os/io/write_cost.h"

namespace lockstep::io {
namespace {

using ts::joined;

bool ends_with(TestSocket& decoder, const std::vector<Bytes>& frames) {
  return text_of(joined(decoder.received())).ends_with(text_of(joined(frames)));
}

struct RistPairing {
  std::string name;
  bool we_listen = false;
  std::string our_options;
  std::string their_options;

  friend void PrintTo(const RistPairing& pairing, std::ostream* out) { *out << pairing.name; }
};

class ToRistreceiver : public testing::TestWithParam<RistPairing> {};

INSTANTIATE_TEST_SUITE_P(Peers, ToRistreceiver,
                         testing::Values(RistPairing{"WeCall"}, RistPairing{"WeListen", true},
                                         RistPairing{"Secret", false, "secret=horse&aes-type=256",
                                                     "-s horse -e 256"},
                                         RistPairing{"Simple", false, "profile=simple", "-p 0"},
                                         RistPairing{"Paced", false, "pace=1"}),
                         [](const auto& pairing) { return pairing.param.name; });

TEST_P(ToRistreceiver, EveryBytePassesUnderLoss) {
  const RistPairing& pairing = GetParam();
  const std::uint16_t far = free_pair();
  const std::uint16_t near = free_pair();
  LossyPath path(near, far);
  const LossyPath reports(near + 1, far + 1);
  const auto url = [&](bool listens) {
    return listens ? fmt::format("rist://@127.0.0.1:{}", far)
                   : fmt::format("rist://127.0.0.1:{}", near);
  };
  TestSocket decoder;
  const Command receiver(
      fmt::format("exec ristreceiver -v -1 -S 0 {} -i {} -o udp://{} 2> /dev/null",
                  pairing.their_options, url(!pairing.we_listen), decoder.address()));
  TestOutputs test({url(pairing.we_listen) + "?" + pairing.our_options});
  ts::TestStream stream({.picture_bytes = 4000, .keyframe_bytes = 30'000});
  const auto play_until = [&](const std::function<bool()>& done) {
    std::vector<Bytes> sent;
    EXPECT_TRUE(eventually([&] {
      test.play({sent.emplace_back(stream.next_frame())}, 15ms, 0s);
      return done();
    })) << testing::PrintToString(test.events.lines());
    return sent;
  };
  play_until([&] { return !decoder.received().empty(); });
  path.start_losing();
  const Bytes sent = joined(play_until([&] { return path.lost() >= 20; }));
  // A loss shows only when something follows it.
  play_until(
      [&] { return text_of(joined(decoder.received())).find(text_of(sent)) != std::string::npos; });
}

TEST(RistOutput, ACallerThatNobodyAnswersIsNamedDeliversNothingAndDelaysNoOther) {
  const std::string place = "127.0.0.1:" + free_port();
  TestSocket decoder;
  TestOutputs test({"rist://" + place + "?secret=horse&buffer=100", "udp://" + decoder.address()});
  const std::vector<Bytes> frames = ts::TestStream().frames(10);
  test.play(frames);
  EXPECT_TRUE(eventually([&] { return ends_with(decoder, frames); }));
  EXPECT_TRUE(test.logs("does not answer"));
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, frames.size());
  EXPECT_THAT(test.outputs.take_deliveries()[0].frames,
              testing::Each(testing::Field(&FrameFate::taken, false)));

  const TestInput receiver("rist://@" + place + "?secret=horse");
  EXPECT_TRUE(test.logs("sending to a receiver"));
  EXPECT_EQ(test.events.count("horse"), 0);
}

TEST(RistOutput, NoticesThatItsReceiverHasDiedAndThatItIsBack) {
  const std::string place = "127.0.0.1:" + free_port();
  TestOutputs test({"rist://" + place});
  std::optional<TestInput> receiver("rist://@" + place);
  ASSERT_TRUE(test.logs("sending to a receiver"));
  receiver.reset();
  ASSERT_TRUE(eventually([&] { return !test.outputs.status()[0].working; }));
  test.play(ts::TestStream().frames(3));
  EXPECT_TRUE(eventually([&] { return test.outputs.status()[0].dropped_frames == 3; }));
  receiver.emplace("rist://@" + place);
  EXPECT_TRUE(test.logs("sending to a receiver", 2));
}

/// An SRT or RIST output whose receiver has a buffer of two seconds, and passes all on to
/// `decoder`.
class StampedOutput : public testing::TestWithParam<std::string> {
 protected:
  void connect(const std::string& options) {
    const std::string place = "127.0.0.1:" + free_port();
    const bool is_srt = GetParam() == "srt";
    receiver.emplace(
        fmt::format(fmt::runtime(is_srt ? "exec srt-live-transmit -q -ll fatal "
                                          "'srt://{}?mode=listener&latency=2000' udp://{}"
                                        : "exec ristreceiver -v -1 -S 0 -i "
                                          "'rist://@{}?buffer=2000' -o udp://{} 2> /dev/null"),
                    place, decoder.address()));
    test.set({fmt::format("{}://{}?{}", GetParam(), place, options)});
    shift = parse_output_url(fmt::format("{}://{}?{}", GetParam(), place, options))->shift();
    ASSERT_TRUE(test.logs("sending to"));
    // A RIST receiver sets its clock by the first packet, and no stamp may precede the connection.
    ASSERT_TRUE(eventually([&] {
      release(stream.next_frame(), local_now());
      sleep_until(local_now() + 20ms);
      return !decoder.received().empty();
    }));
  }

  void release(const Bytes& frame, LocalTime due, bool is_late = false) {
    test.outputs.write({test.next_frame(frame, 16ms), due, shift, is_late});
  }

  ts::TestStream stream{{.picture_bytes = 4000, .keyframe_bytes = 8000}};
  TestSocket decoder;
  std::optional<Command> receiver;
  TestOutputs test{{}};
  Duration shift{};
};

INSTANTIATE_TEST_SUITE_P(Peers, StampedOutput, testing::Values("srt", "rist"),
                         [](const auto& scheme) { return scheme.param; });

TEST_P(StampedOutput, TakesABurstOfLateFramesAndTheReceiverReleasesThemByTheirStamps) {
  connect("latency=2000");
  const LocalTime due = local_now();
  sleep_until(due + 1s);
  const std::vector<Bytes> frames = stream.frames(170);
  for (const Bytes& frame : frames) release(frame, due, /*is_late=*/true);
  ASSERT_TRUE(eventually([&] { return ends_with(decoder, frames); }));
  // Stamped as they left, they would have come out at 3 s.
  EXPECT_THAT(local_now() - due, testing::AllOf(testing::Gt(1900ms), testing::Lt(2900ms)));
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, 0);
}

TEST_P(StampedOutput, SkipsAFrameWhoseStampIsPast) {
  connect("latency=2000");
  release(stream.next_frame(), local_now() - 2s, /*is_late=*/true);
  EXPECT_TRUE(test.logs("skipped frames"));
}

TEST(SrtOutput, LibsrtSendsAtTheOutputsOwnPriority) {
  const TestOutputs test({"srt://:" + free_port()});
  ASSERT_TRUE(test.logs("listening on"));
  std::map<std::string, int> policies;
  ASSERT_TRUE(eventually([&] {
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      policies[text_in(task.path() / "comm").substr(0, 6)] =
          sched_getscheduler(std::stoi(task.path().filename()));
    }
    return policies.contains("SRT:Sn");
  }));
  EXPECT_EQ(policies["SRT:Sn"], policies["output"]);
}

using SrtAhead = StampedOutput;
INSTANTIATE_TEST_SUITE_P(Peers, SrtAhead, testing::Values("srt"));

TEST_P(SrtAhead, ComesOutAtTheDeadlineEvenIfTheReceiverAsksForMoreLatency) {
  connect("latency=1000&ahead=1");
  EXPECT_EQ(shift, -1s);
  const LocalTime deadline = local_now() + 1s;
  const Bytes frame = stream.next_frame();
  release(frame, deadline + shift);
  ASSERT_TRUE(eventually([&] { return ends_with(decoder, {frame}); }));
  EXPECT_THAT(local_now() - deadline, testing::AllOf(testing::Gt(-20ms), testing::Lt(900ms)));
}

TEST(LateWaking, CostsAFrameOnlyWhereTheWriteTimesIt) {
  const TestFolder folder;
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address(), folder / "match.ts"});
  const std::vector<Bytes> frames = ts::TestStream().frames(2);
  test.outputs.write({test.next_frame(frames[0], 16ms), local_now() - 100ms, 0s, true});
  test.play({frames[1]}, 0s, 2s);
  EXPECT_TRUE(eventually([&] { return joined(decoder.received()) == frames[1]; }));
  EXPECT_TRUE(eventually([&] { return bytes_in_file(folder / "match.ts") == joined(frames); }));
  // The edge logs it as a gap, and once is enough.
  EXPECT_EQ(test.events.count("output_gap"), 0);
}

TEST(LateWaking, AnOutputThatAsksForLateFramesGetsThemAndNoneCountsAsOnTime) {
  TestSocket patient;
  TestSocket strict;
  TestOutputs test({"udp://" + patient.address() + "?late=1s", "udp://" + strict.address()});
  const std::vector<Bytes> frames = ts::TestStream().frames(4);
  test.play({frames[0]}, 0s, 2s);
  ASSERT_TRUE(eventually([&] { return joined(patient.received()) == frames[0]; }));
  test.outputs.write({test.next_frame(frames[1], 16ms), local_now() - 1100ms, 0s, true});
  test.outputs.write({test.next_frame(frames[2], 16ms), local_now() - 20ms, 0s, true});
  test.play({frames[3]}, 0s, 2s);
  EXPECT_TRUE(eventually(
      [&] { return joined(patient.received()) == joined({frames[0], frames[2], frames[3]}); }));
  EXPECT_TRUE(
      eventually([&] { return joined(strict.received()) == joined({frames[0], frames[3]}); }));
  ASSERT_TRUE(eventually([&] { return test.outputs.status()[0].frames == 3; }));
  EXPECT_EQ(test.outputs.status()[0].late_frames, 1);
  EXPECT_EQ(test.events.count("a frame left late"), 1);
  const auto taken = [](bool is_taken) { return testing::Field(&FrameFate::taken, is_taken); };
  EXPECT_THAT(test.outputs.take_deliveries()[0].frames,
              testing::ElementsAre(taken(true), taken(false), taken(true)));
}

TEST(LateWaking, ButNoPictureOfAnotherEncoderWhoseKeyframeWasTooLateEvenForIt) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?late=1s"});
  const std::vector<Bytes> frames = ts::TestStream().frames(3);
  test.outputs.write({test.next_frame(frames[0], 16ms), local_now() - 1100ms, 0s, true});
  test.outputs.write({test.next_frame(frames[1], 16ms), local_now(), 0s, true, kLongAgo});
  test.play({frames[2]}, 0s, 2s);
  EXPECT_TRUE(eventually([&] { return joined(decoder.received()) == frames[2]; }));
}

TEST(LateWaking, AnOutputsOwnThreadKeepsToTheWindowThatTheClockLeaves) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?pace=1"});
  ASSERT_TRUE(eventually([&] { return test.outputs.status()[0].working; }));
  const FramePtr frame = test.next_frame(ts::TestStream().next_frame(), 16ms);
  const LocalTime due = local_now() - 5ms;
  test.outputs.write({frame, due, 0s, false, due + 4ms});
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, 1);
}

TEST(WriteCost, GoesByTheLargeFrames) {
  WriteCost cost;
  for (int frame = 0; frame < 600; ++frame) {
    const size_t bytes = frame % 60 == 0 ? 1'000'000 : 10'000;
    cost.add(bytes, 20us + (bytes * 1ns / 2));
  }
  EXPECT_NEAR(to_ms(cost.of(1'000'000)), 0.52, 0.02);
}

TEST(Offset, ALateOutputNamesTheFramesThatWereWaitingForItAtAStop) {
  TestSocket decoder;
  TestOutputs test({});
  {
    Outputs outputs(test.events);
    outputs.set({parse_output_url("udp://" + decoder.address() + "?offset=60ms").value()});
    const LocalTime start = local_now() + 1min;
    for (int index = 0; const Bytes& bytes : ts::TestStream().frames(6)) {
      const FramePtr frame = test.next_frame(bytes, 20ms);
      const LocalTime deadline = start + (20ms * index);
      outputs.write({frame, deadline});
      if (++index <= 3) outputs.write({frame, deadline + 60ms, 60ms});
    }
  }
  EXPECT_TRUE(test.logs("skipped frames 4 to 6"));
}

TEST(Offset, AnEarlyOutputTakesOnlyItsOwnReleasesAndNamesAFrameThatCameTooLateForIt) {
  TestSocket decoder;
  TestOutputs test({"udp://" + decoder.address() + "?offset=-30ms"});
  const std::vector<Bytes> frames = ts::TestStream().frames(6);
  const LocalTime start = local_now() + 1min;
  for (size_t i = 0; i < frames.size(); ++i) {
    const FramePtr frame = test.next_frame(frames[i], 20ms);
    // The first two were to leave before the edge began to play.
    if (i >= 2 && i != 4) test.outputs.write({frame, start + (20ms * i) - 30ms, -30ms});
    test.outputs.write({frame, start + (20ms * i)});
  }
  EXPECT_TRUE(test.logs("skipped frames 1 to ") && test.logs(" to 5, which"));
  EXPECT_TRUE(eventually(
      [&] { return joined(decoder.received()) == joined({frames[2], frames[3], frames[5]}); }));
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, 3);
}

TEST(Offset, AnEarlyOutputThatAReloadAddsIsOwedNothingFromBeforeIt) {
  TestSocket decoder;
  TestOutputs test({});
  const std::vector<Bytes> frames = ts::TestStream().frames(4);
  const LocalTime start = local_now() + 1min;
  for (size_t i = 0; i < frames.size(); ++i) {
    const FramePtr frame = test.next_frame(frames[i], 20ms);
    if (i == 1) test.set({"udp://" + decoder.address() + "?offset=-30ms"});
    if (i == 3) test.outputs.write({frame, start + (20ms * i) - 30ms, -30ms});
    test.outputs.write({frame, start + (20ms * i)});
  }
  EXPECT_TRUE(eventually([&] { return joined(decoder.received()) == frames[3]; }));
  EXPECT_EQ(test.outputs.status()[0].dropped_frames, 0);
}

}  // namespace
}  // namespace lockstep::io
