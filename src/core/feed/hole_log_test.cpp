#include "core/feed/hole_log.h"

#include <gmock/gmock.h>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

class Holes : public testing::Test {
 protected:
  Holes() {
    for (size_t place = 0; place < 20; ++place) play(place, place);
  }

  void play(size_t place, size_t tick, bool follows_gap = false) {
    log_.add({.capture = FeedTime{Duration{1s} * tick / 60},
              .traits = {.discontinuity = place == 0},
              .bytes = frames_[place]},
             follows_gap);
  }

  std::vector<Bytes> frames_ = ts::TestStream().frames(40);
  ts::EventCollector events_;
  HoleLog log_{events_};
};

TEST_F(Holes, InTheStampsAreLoggedWithTheirSizeUnlessAGapIs) {
  play(25, 25, /*follows_gap=*/true);
  play(26, 26);
  play(30, 30);
  EXPECT_THAT(events_.lines(), testing::ElementsAre(testing::HasSubstr("their number is 3")));
}

TEST_F(Holes, BeforeARestartHaveAnUnknownSize) {
  play(0, 50);
  play(1, 51);
  EXPECT_THAT(events_.lines(), testing::ElementsAre(testing::HasSubstr("number is unknown")));
}

TEST_F(Holes, JustAfterARestartsFirstPictureAreLoggedThoughItHasNoPaceYet) {
  play(0, 20);
  play(30, 50);
  EXPECT_THAT(events_.lines(), testing::ElementsAre(testing::HasSubstr("number is unknown")));
}

TEST_F(Holes, SoIsOneOfASinglePicture) {
  play(0, 20);
  play(2, 22);
  EXPECT_THAT(events_.lines(), testing::ElementsAre(testing::HasSubstr("number is unknown")));
}

TEST_F(Holes, ThatTheSourceTellsOfHaveAnUnknownSizeEvenBesideAGap) {
  log_.add({.traits = {.follows_hole = true}, .bytes = frames_[25]}, /*follows_gap=*/true);
  EXPECT_THAT(events_.lines(), testing::ElementsAre(testing::HasSubstr("number is unknown")));
}

TEST_F(Holes, AreNotFoundInALoopOrAStall) {
  play(20, 60);
  play(0, 61);
  play(1, 62);
  EXPECT_THAT(events_.lines(), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep
