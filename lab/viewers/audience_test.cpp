#include "lab/viewers/audience.h"

#include <gmock/gmock.h>

#include "app/viewers/viewer_server.h"
#include "core/hls/test_source.h"
#include "lab/viewers/evidence.h"
#include "lab/viewers/play_buffer.h"
#include "os/http/test_client.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

/// Made-up frames, and the record of them that an encoder's tap would have.
class Sent {
 public:
  FramePtr next() {
    auto frame = std::make_shared<const Frame>(source_.next());
    cutter_.add(TrueTime{frame->capture.time_since_epoch()}, frame->bytes);
    cutter_.flush();
    return frame;
  }

  std::vector<Sighting> frames;

 private:
  TestSource source_;
  FrameCutter cutter_{[this](const Sighting& frame) { frames.push_back(frame); }};
};

class EvidenceTest : public testing::Test {
 protected:
  EvidenceTest() {
    for (int i = 0; i < 6; ++i) frames.push_back(sent.next()->bytes);
  }

  /// Hands the frames over in pieces that split packets.
  void receive(bool is_part, std::initializer_list<size_t> places) {
    BodyChecker checker(evidence, is_part);
    for (const size_t place : places) {
      checker.add(ByteView(frames[place]).first(100));
      checker.add(ByteView(frames[place]).subspan(100));
    }
    if (is_part) checker.finish("name");
  }

  std::string verdict() {
    AudienceReport report;
    evidence.judge(sent.frames, report);
    return report.first_wrong;
  }

  Sent sent;
  std::vector<Bytes> frames;
  Evidence evidence;
};

TEST_F(EvidenceTest, AcceptsWhatWasSent) {
  receive(true, {0, 1, 2, 3});
  receive(true, {0, 1, 2, 3});
  receive(false, {0, 1, 3, 4});
  EXPECT_EQ(verdict(), "");
}

TEST_F(EvidenceTest, NoticesOneChangedBit) {
  frames[2].back() ^= 1U;
  receive(true, {1, 2, 3});
  EXPECT_THAT(verdict(), testing::HasSubstr("never sent"));
}

TEST_F(EvidenceTest, NoticesDamagedTables) {
  frames[0][10] ^= 1U;
  receive(true, {0, 1});
  EXPECT_THAT(verdict(), testing::HasSubstr("tables"));
}

TEST_F(EvidenceTest, NoticesAPartThatLacksAFrame) {
  receive(true, {1, 3});
  EXPECT_THAT(verdict(), testing::HasSubstr("followed"));
}

TEST_F(EvidenceTest, NoticesAStreamThatGoesBack) {
  receive(false, {1, 3, 2, 4});
  EXPECT_THAT(verdict(), testing::HasSubstr("followed"));
}

TEST_F(EvidenceTest, NoticesAStreamThatStartsAfterItsKeyframe) {
  receive(false, {2, 3});
  EXPECT_THAT(verdict(), testing::HasSubstr("keyframe"));
}

TEST_F(EvidenceTest, NoticesTwoContentsUnderOneName) {
  receive(true, {1, 2});
  receive(true, {1, 2, 3});
  EXPECT_THAT(verdict(), testing::HasSubstr("two contents"));
}

TEST(PlayBuffer, StallsWhenItRunsDryAndUntilItHasRefilled) {
  AudienceReport report;
  PlayBuffer buffer(LocalTime{}, report);
  buffer.add(LocalTime{1s}, 600ms);
  buffer.add(LocalTime{1500ms}, 200ms);
  buffer.add(LocalTime{2s}, 200ms);
  buffer.add(LocalTime{3s}, 400ms);
  buffer.settle(LocalTime{3100ms});
  EXPECT_EQ(report.slowest_start, 1s);
  EXPECT_EQ(report.stalls, 1);
  EXPECT_EQ(report.stalled, 1200ms);
  EXPECT_EQ(report.watched, 900ms);
}

TEST(Audience, ComesAndGoesAndMovesOffAnEdgeThatDies) {
  const ViewerSettings settings{.listen = kAnyLoopbackPort, .access = {.open = true}, .threads = 1};
  ViewerServer lasting(settings);
  std::optional<ViewerServer> dying(settings);
  lasting.set_default_feed("feed");
  dying->set_default_feed("feed");
  ViewerFeed lasting_feed(lasting, "feed");
  std::optional<ViewerFeed> dying_feed(std::in_place, *dying, "feed");
  Audience audience({.edges = {{dying->address(), 20}, {lasting.address(), 10}},
                     .stream_share = 0.5,
                     .rush = 500ms,
                     .mean_stay = 8s});
  Sent sent;
  const LocalTime zero = local_now() - 2s;
  for (int i = 0; i < 7 * 60; ++i) {
    const FramePtr frame = sent.next();
    sleep_until(zero + frame->capture.time_since_epoch());
    if (i == 4 * 60) {
      dying_feed.reset();
      dying.reset();
    }
    if (dying_feed) dying_feed->publish(frame);
    lasting_feed.publish(frame);
  }
  EXPECT_GT(lasting.counters().connections, 15);
  const AudienceReport report = audience.finish(sent.frames);
  EXPECT_EQ(report.wrong, 0) << report.first_wrong;
  EXPECT_GT(report.visits, 30);
  EXPECT_GE(report.failures, 15);
  EXPECT_GT(report.stalls, 0);
  EXPECT_GT(report.watched, 30s);
}

}  // namespace
}  // namespace lockstep::lab
