#include <gmock/gmock.h>

#include "core/content/judge.h"
#include "core/content/sampler.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Sampler : public testing::Test {
 protected:
  /// Leaves out the packets of one PID.
  void send_frame(ts::Pid lacking = ts::kNullPid) {
    const LocalTime now{stream_.time()};
    ts::for_each_packet(stream_.next_frame(), [&](const ts::Packet& packet) {
      if (packet.pid() != lacking) sampler_.add(now, packet.bytes());
    });
  }
  ContentSample take(ts::Pid lacking = ts::kNullPid) {
    for (; stream_.time() < 1min; send_frame(lacking)) {
      if (auto sample = sampler_.poll()) return *sample;
    }
    throw std::runtime_error("no sample");
  }

  ts::TestStream stream_;
  ContentSampler sampler_;
};

TEST_F(Sampler, TakesOnlyTheTablesAFewPicturesFromAKeyframeAndTheSound) {
  for (int frame = 0; frame < 607; ++frame) send_frame();
  const ContentSample sample = take();
  EXPECT_EQ(sample.video, stream_.shape.video_pid);
  EXPECT_THAT(sample.sounds, ElementsAre(ts::TestStream::kAudioPid));
  ts::Tables tables;
  std::vector<bool> keyframes;
  ts::for_each_packet(sample.bytes, [&](const ts::Packet& packet) {
    tables.add(packet);
    if (packet.pid() != sample.video || !packet.starts_unit()) return;
    EXPECT_NE(tables.main_program(), nullptr);
    keyframes.push_back(may_start_keyframe(ts::VideoCodec::kH264, packet));
  });
  EXPECT_THAT(keyframes, ElementsAre(true, false, false, false));
}

TEST_F(Sampler, NamesATrackThatIsListedAndNeverComes) {
  EXPECT_THAT(take(ts::TestStream::kAudioPid).absent_sounds,
              ElementsAre(ts::TestStream::kAudioPid));
}

TEST_F(Sampler, GivesTheSoundOfAStreamWithoutKeyframes) {
  stream_.shape.keyframe_every = 100'000;
  const ContentSample sample = take();
  EXPECT_FALSE(sample.video);
  EXPECT_EQ(sample.sounds.size(), 1);
}

class Judge : public testing::Test {
 protected:
  /// Each sample has one even picture for each of `shades`, which then brighten by `drift`.
  std::vector<std::string> after(int samples, std::vector<int> shades, int peak, int drift = 0) {
    for (; samples > 0; --samples) {
      DecodedSample sample{now_ += 2s, {}, {{257, 9000}, {258, peak}}};
      for (int& shade : shades) {
        sample.brightness.insert(sample.brightness.end(),
                                 DecodedSample::kWidth * DecodedSample::kHeight, shade += drift);
      }
      judge_.add(sample);
    }
    return judge_.troubles();
  }

  LocalTime now_{};
  ts::TestFramer test_;
  ContentJudge judge_{test_.events};
};

TEST_F(Judge, TellsOfEachFaultThatLastsOnceAndOfItsEnd) {
  EXPECT_THAT(after(9, {3, 3}, 0), ElementsAre(HasSubstr("black"), HasSubstr("258 is silent")));
  EXPECT_THAT(after(1, {90, 140}, 500), IsEmpty());
  EXPECT_THAT(after(9, {120, 124}, 500), ElementsAre(HasSubstr("frozen")));
  judge_.forget();
  EXPECT_THAT(judge_.troubles(), IsEmpty());
  EXPECT_EQ(test_.events.count("content_trouble"), 3);
  EXPECT_EQ(test_.events.count("content_alarm_ended"), 3);
}

TEST_F(Judge, PassesOverAFadeALoopAndASlowChange) {
  after(3, {0, 0}, 0);
  after(9, {90, 140}, 500);
  after(30, {60, 60}, 500, 4);
  EXPECT_EQ(test_.events.count("content_trouble"), 0);
}

}  // namespace
}  // namespace lockstep
