// Takeovers between sources whose inputs come from two muxers. The standby is cold.

#include <gmock/gmock.h>

#include <set>

#include "core/hls/packager.h"
#include "core/ts/picture_stamp.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr int kRun = 1200;
constexpr int kFails = 765;

ts::TestStreamShape first_muxer() {
  return {.frame_ticks = ts::kTicksPerSecond / 50,
          .picture_bytes = 1500,
          .keyframe_bytes = 4000,
          .keyframe_every = 50};
}

/// Its PCRs are elsewhere, so its pictures fill their packets otherwise and its counters drift.
ts::TestStreamShape second_muxer() {
  ts::TestStreamShape shape = first_muxer();
  shape.pcr_pid = 0x30;
  return shape;
}

class RemuxSite : public Site {
 public:
  /// `lag` is that of the standby's input.
  explicit RemuxSite(Duration lag) {
    source.input = ts::TestStream(first_muxer()).frames(kRun);
    standby.input = ts::TestStream(second_muxer()).frames(kRun);
    source.arrivals = [=](int at) { return (at * kFrameTime) + std::max<Duration>(-lag, 0ms); };
    // It begins late, so that the other source leads.
    standby.arrivals = [=](int at) {
      const Duration due = (at * kFrameTime) + std::max<Duration>(lag, 0ms);
      return due < 6s ? std::nullopt : std::optional(due);
    };
  }

  void fail_over() {
    run_until(kFails);
    isolate(source);
    run_until(kRun, 15s);
  }
};

std::set<ts::Ticks> stamps_in_hls(const Machine& edge) {
  Packager packager;
  std::set<ts::Ticks> served;
  for (const FramePtr& frame : edge.played) {
    for (const auto& part : packager.add(*frame).parts) {
      for (size_t at = 0; at < part.bytes.size(); at += ts::kPacketBytes) {
        if (const auto stamp = ts::picture_stamp(ByteView(part.bytes).subspan(at)))
          served.insert(*stamp);
      }
    }
  }
  return served;
}

class TwoMuxers : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, TwoMuxers,
                         testing::Values(-3000, -700, -100, 0, 100, 300, 700, 3000, 8000));

TEST_P(TwoMuxers, TheLeadersDeathIsALoggedCutAtAKeyframeThatHasNotAired) {
  const std::chrono::milliseconds lag(GetParam());
  for (const int restamp : {0, -7, 500}) {
    SCOPED_TRACE(restamp);
    RemuxSite site(lag);
    ts::TestStreamShape shape = second_muxer();
    shape.first_dts = ts::wrapped(shape.first_dts + (restamp * ts::kTicksPerSecond));
    site.standby.input = ts::TestStream(shape).frames(kRun);
    site.run_until(kFails);
    EXPECT_THAT(site.standby.status().why_cold.value(), testing::HasSubstr("another muxer"));
    site.fail_over();

    const auto [last, first] = first_change(site.edge);
    const auto place_of = [](const Frame& frame, const std::vector<Bytes>& input) {
      return std::ranges::find(input, frame.bytes) - input.begin();
    };
    const auto skipped =
        place_of(first, site.standby.input) - place_of(last, site.source.input) - 1;
    EXPECT_GT(skipped, 0);
    EXPECT_LE(skipped, ((kColdWait + std::max(-lag, 0ms)) / kFrameTime) + 50);
    EXPECT_NEAR(logged_gaps(site.edge), skipped, 1);
    EXPECT_TRUE(first.traits.keyframe && first.traits.discontinuity);
    EXPECT_TRUE(site.edge.played.back()->bytes == site.standby.input.back());
    EXPECT_EQ(spares_played(site.edge), 0);

    EXPECT_GT(first.first_datagram, last.first_datagram + datagrams_for(last.bytes.size()));
    EXPECT_GT(marks_of(first).value().segment, marks_of(last).value().segment);
    EXPECT_NE(marks_of(first).value().tag, marks_of(last).value().tag);
    const std::set<ts::Ticks> served = stamps_in_hls(site.edge);
    for (auto at = place_of(first, site.standby.input); at < kRun - 50; ++at)
      ASSERT_TRUE(served.contains(ts::picture_stamp(site.standby.input[at]).value())) << at;
  }
}

TEST(TwoMuxersOfAStill, AStandbyThatLagsBehindNewStampsShowsNoMomentAgain) {
  for (const Duration lag : {3s, 9s}) {
    RemuxSite site(lag);
    ts::TestStreamShape own = first_muxer();
    ts::TestStreamShape other = second_muxer();
    own.is_still = other.is_still = true;
    other.first_dts = ts::wrapped(other.first_dts + (500 * ts::kTicksPerSecond));
    site.source.input = ts::TestStream(own).frames(2 * kRun);
    site.standby.input = ts::TestStream(other).frames(2 * kRun);
    site.fail_over();
    const auto [last, first] = first_change(site.edge);
    const auto place_of = [](const Frame& frame, const std::vector<Bytes>& input) {
      return std::ranges::find(input, frame.bytes) - input.begin();
    };
    EXPECT_GT(place_of(first, site.standby.input), place_of(last, site.source.input));
    EXPECT_LE(first.capture - last.capture, kColdWait + 10s + (50 * kFrameTime));
  }
}

/// An input that is over 10 s behind passes for another encoder's, and edges skip what has aired.
TEST(TwoMuxersFarApart, TheLeadersDeathRepeatsNoPictureAndLosesNone) {
  RemuxSite site(12s);
  site.fail_over();
  const std::vector<FramePtr>& played = site.edge.played;
  ASSERT_GT(played.size(), kRun / 2);
  for (size_t at = 1; at < played.size(); ++at)
    EXPECT_EQ(ts::stamp_step(played[at - 1]->bytes, played[at]->bytes), first_muxer().frame_ticks);
  EXPECT_TRUE(played.back()->bytes == site.standby.input.back());
}

TEST(TwoMuxersFarApart, NorDoesItLogAGap) {
  RemuxSite site(12s);
  site.fail_over();
  EXPECT_EQ(logged_gaps(site.edge), 0) << "a gap is logged though nothing is lost";
}

TEST(TwoMuxersInStep, FramesOfOtherSizesAreNoLossToMend) {
  RemuxSite site(0ms);
  site.standby.input = site.source.input;
  // Most frames are the same bytes. The others have their PCR elsewhere, and a packet more.
  for (int at = 3; at < kRun; at += 7) {
    Bytes& frame = (at % 2 == 0 ? site.source : site.standby).input[at];
    frame[11] ^= 1U;
    frame.insert(frame.end(), {ts::kSyncByte, 0x1f, 0xff, 0x10});
    frame.resize(frame.size() + ts::kPacketBytes - 4, 0xff);
  }
  site.run_until(kFails);
  EXPECT_EQ(site.source.count("epoch"), 1);
  EXPECT_EQ(site.standby.count("epoch"), 0);
}

TEST(TwoEncoders, ThatDifferOnlyInTheirKeyframesAreChangedAtOne) {
  for (const Duration lag : {-100ms, 0ms, 700ms}) {
    RemuxSite site(lag);
    ts::TestStreamShape own = first_muxer();
    ts::TestStreamShape other = second_muxer();
    own.is_still = other.is_still = true;
    site.source.input = ts::TestStream(own).frames(kRun);
    ts::TestStream encoder(other);
    for (int at = 0; at < kRun; ++at) {
      // They open with the same slate.
      encoder.shape.seed = at > kFails / 2 && at % other.keyframe_every == 0 ? 2 : 1;
      site.standby.input[at] = encoder.next_frame();
    }
    site.fail_over();
    const std::vector<FramePtr>& played = site.edge.played;
    const auto cut = std::ranges::adjacent_find(played, std::not_equal_to{}, &Frame::epoch);
    ASSERT_NE(cut, played.end()) << to_ms(lag);
    EXPECT_TRUE(cut[1]->traits.keyframe) << to_ms(lag);
  }
}

}  // namespace
}  // namespace lockstep::test::races
