// An input that goes back to pictures that it has brought, as seen in the framer's frames.

#include <gmock/gmock.h>

#include "core/input/legs.h"
#include "core/ts/test_stream.h"

namespace lockstep::ts {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GoingBack : public testing::Test {
 protected:
  void play(size_t first, size_t end) {
    play({frames_.begin() + std::ptrdiff_t(first), frames_.begin() + std::ptrdiff_t(end)});
  }
  void play(const std::vector<Bytes>& frames, Duration period = Duration{1s} / 60) {
    for (const Bytes& frame : frames) {
      for (ByteView rest = frame; !rest.empty();) {
        const ByteView piece = rest.first(std::min<size_t>(1316, rest.size()));
        rest = rest.subspan(piece.size());
        legs_.add(test_.now, 0,
                  {.arrived = test_.now,
                   .bytes{piece.begin(), piece.end()},
                   .join = std::exchange(join_, io::Join::kFollows),
                   .under_way = true,
                   .may_hide_loss = true});
      }
      legs_.advance(test_.now, test_.framer);
      test_.wait_until(test_.now + period);
    }
  }
  void change_sender() { join_ = io::Join::kNewSender; }
  std::vector<size_t> missed() {
    test_.finish();
    return test_.missed_of(frames_);
  }

  std::vector<Bytes> frames_ = TestStream().frames(400);
  TestFramer test_;
  io::Legs legs_{{"a"}, test_.events};
  io::Join join_ = io::Join::kNewSender;
};

TEST_F(GoingBack, ByAnyStepRepeatsNothingAndLosesNothing) {
  size_t end = 200;
  play(0, end);
  for (const size_t step : {1, 2, 7, 20, 150}) {
    change_sender();
    play(end - step, end + 40);
    end += 40;
  }
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, ToJustAfterTheBeginningRepeatsNothing) {
  play(0, 130);
  change_sender();
  play(10, 400);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, ToTheBeginningByASecondSenderRepeatsNothing) {
  play(0, 130);
  change_sender();
  play(0, 400);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, IntoTheRunBeforeARestartRepeatsNothing) {
  const std::vector<Bytes> again = TestStream({.seed = 2}).frames(200);
  frames_.resize(200);
  frames_.insert(frames_.end(), again.begin(), again.end());
  play(0, 230);
  change_sender();
  play(110, 400);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, ForSecondsDoesNotMakeWhatFollowsABacklog) {
  play(0, 300);
  change_sender();
  play(180, 300);
  const LocalTime resumed = test_.now;
  play(300, 400);
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_GT(test_.cuts.at(300).capture, resumed - 100ms);
}

TEST_F(GoingBack, ToAnotherClipsBeginningPlays) {
  frames_.resize(60);
  const std::vector<Bytes> other = TestStream({.first_dts = kTicksPerSecond, .seed = 2}).frames(60);
  for (int turn = 0; turn < 3; ++turn) {
    play(other);
    play(0, 60);
  }
  test_.finish();
  EXPECT_EQ(test_.cuts.size() - test_.having(&FrameTraits::damaged).size(), 360);
}

TEST_F(GoingBack, WithNoWordFromTheTransportRepeatsNothing) {
  play(0, 200);
  play(140, 400);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, DoesNotBringAPictureThatWasLostEarlier) {
  play(0, 140);
  play(142, 200);
  change_sender();
  play(140, 400);
  EXPECT_THAT(missed(), ElementsAre(140, 141));
}

TEST_F(GoingBack, ToWhereTheStampsHadLeaptAheadIsALoop) {
  frames_.resize(100);
  play(frames_);
  test_.wait_until(test_.now + 2500ms);
  const std::vector<Bytes> clip =
      TestStream({.first_dts = 500 * kTicksPerSecond, .seed = 2}).frames(240);
  for (int round = 0; round < 3; ++round) play(clip);
  test_.finish();
  EXPECT_EQ(std::ranges::count(test_.bytes(), clip[100]), 3);
}

TEST_F(GoingBack, InLongRunsOfBFramesWithNoDtsIsTheStreamsOwnOrder) {
  constexpr int kRun = 16;
  TestStream stream({.frame_ticks = kTicksPerSecond / 25});
  const Ticks first = stream.shape.first_dts;
  frames_.clear();
  for (int number = 0; number < 120; ++number) {
    const int ahead = number == 0 ? 0 : number % kRun == 1 ? kRun - 1 : -1;
    stream.shape.first_dts = first + (ahead * stream.shape.frame_ticks);
    Bytes& frame = frames_.emplace_back(stream.next_frame());
    // The DTS's five bytes move over the PTS's, and what is left of them counts as stuffing.
    const auto header =
        frame.begin() + std::ptrdiff_t(kPacketBytes - Packet(frame).payload().size());
    header[7] = 0x80;
    std::copy_n(header + 14, 5, header + 9);
    play({frame}, 40ms);
  }
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_LE(test_.having(&FrameTraits::discontinuity).size(), 1);
}

TEST_F(GoingBack, IntoAnEarlierJumpOfTheStampsIsANewEncoderAndPlays) {
  frames_.clear();
  for (const int second : {100, 200, 150}) {
    const std::vector<Bytes> run =
        TestStream({.first_dts = second * kTicksPerSecond, .seed = std::uint64_t(second)})
            .frames(60);
    frames_.insert(frames_.end(), run.begin(), run.end());
    play(run);
    test_.wait_until(test_.now + 700ms);
  }
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, ToTheBeginningIsALoopAndPlays) {
  frames_.resize(120);
  for (int loop = 0; loop < 3; ++loop) play(0, 120);
  test_.finish();
  EXPECT_EQ(test_.cuts.size() - test_.having(&FrameTraits::damaged).size(), 360);
}

TEST_F(GoingBack, ALoopGoesOnByANewSenderUnlessThatIsBehind) {
  play(0, 120);
  play(0, 40);
  change_sender();
  play(41, 80);
  change_sender();
  play(70, 120);
  test_.finish();
  EXPECT_EQ(test_.cuts.size() - test_.having(&FrameTraits::damaged).size(), 120 + 119);
}

TEST_F(GoingBack, SoDoesAVeryShortOne) {
  play(3, 5);
  for (int loop = 0; loop < 20; ++loop) play(0, 5);
  test_.finish();
  EXPECT_EQ(test_.cuts.size(), 102);
}

TEST_F(GoingBack, ALoopThatLosesItsFirstPictureLosesARoundOnlyIfItIsTheFirstToComeBack) {
  for (const size_t first : {0, 1, 0, 1, 0}) play(first, 120);
  test_.finish();
  EXPECT_EQ(test_.cuts.size() - test_.having(&FrameTraits::damaged).size(), (3 * 120) + 119);
}

/// The packets of the frame's picture, which come first in it.
Bytes video_of(ByteView frame) {
  Bytes video;
  for_each_packet(frame, [&video](const Packet& packet) {
    if (packet.pid() == TestStreamShape{}.video_pid)
      video.insert(video.end(), packet.bytes().begin(), packet.bytes().end());
  });
  return video;
}

TEST_F(GoingBack, ToAnOldHeadThatFitsTheCountBreaksThePictureThatItInterrupts) {
  const size_t between =
      (video_of(frames_[47]).size() + video_of(frames_[48]).size()) / kPacketBytes;
  Bytes broken = frames_[49];
  broken.insert(broken.begin() + std::ptrdiff_t((16 - (between % 16)) * kPacketBytes),
                frames_[47].begin(), frames_[47].begin() + 1316);
  play(0, 49);
  play({broken});
  play(50, 400);
  EXPECT_THAT(missed(), ElementsAre(49));
}

TEST_F(GoingBack, ToAnOldTailThatFitsTheCountBreaksThePictureThatItEnds) {
  // The stream goes back from the middle of picture 60 to the middle of picture 20.
  size_t between = 5;
  for (size_t frame = 20; frame < 60; ++frame)
    between += video_of(frames_[frame]).size() / kPacketBytes;
  const Bytes old = video_of(frames_[20]);
  Bytes spliced(frames_[60].begin(), frames_[60].begin() + (5 * kPacketBytes));
  spliced.insert(spliced.end(), old.begin() + std::ptrdiff_t((between % 16) * kPacketBytes),
                 old.end());
  play(0, 60);
  play({spliced});
  play(21, 400);
  EXPECT_THAT(missed(), ElementsAre(60));
}

TEST_F(GoingBack, ToTheFirstStampWithOtherPicturesIsARestartAndPlaysWhole) {
  frames_.resize(10);
  play(0, 10);
  change_sender();
  std::ranges::move(TestStream({.seed = 2}).frames(10), std::back_inserter(frames_));
  play(10, 20);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(GoingBack, WithOtherPicturesIsANewEncoderAndPlays) {
  play(0, 200);
  change_sender();
  frames_ = TestStream({.seed = 2}).frames(400);
  test_.finish();
  test_.cuts.clear();
  frames_.erase(frames_.begin(), frames_.begin() + 150);
  play(0, 250);
  EXPECT_THAT(missed(), IsEmpty());
}

}  // namespace
}  // namespace lockstep::ts
