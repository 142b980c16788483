// Takeovers between sources whose inputs come from two muxers.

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
                         testing::Values(-3000, -700, -100, 0, 100, 300, 700, 3000, 8000, 12'000));

TEST_P(TwoMuxers, TheLeadersDeathRepeatsNoPictureAndLosesNone) {
  RemuxSite site{std::chrono::milliseconds(GetParam())};
  site.fail_over();
  const std::vector<FramePtr>& played = site.edge.played;
  ASSERT_GT(played.size(), kRun / 2);
  for (size_t at = 1; at < played.size(); ++at) {
    EXPECT_EQ(ts::stamp_step(played[at - 1]->bytes, played[at]->bytes), first_muxer().frame_ticks);
    EXPECT_GE(played[at]->first_datagram,
              played[at - 1]->first_datagram + datagrams_for(played[at - 1]->bytes.size()));
  }
  EXPECT_NE(played.front()->epoch, played.back()->epoch);
  EXPECT_TRUE(played.back()->bytes == site.standby.input.back());
  EXPECT_EQ(logged_gaps(site.edge), 0);
  EXPECT_EQ(spares_played(site.edge), 0);
}

/// An input that is over 10 s behind passes for another encoder's.
class TwoMuxersOfOneEncoder : public TwoMuxers {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, TwoMuxersOfOneEncoder,
                         testing::Values(-3000, -700, -100, 0, 100, 300, 700, 3000, 8000));

TEST_P(TwoMuxersOfOneEncoder, TheLeadersDeathCostsHlsNoPicture) {
  RemuxSite site{std::chrono::milliseconds(GetParam())};
  site.fail_over();
  const std::set<ts::Ticks> served = stamps_in_hls(site.edge);
  for (int at = kFails - 200; at < kRun - 50; ++at)
    ASSERT_TRUE(served.contains(ts::picture_stamp(site.source.input[at]).value())) << at;
  const std::vector<FramePtr>& played = site.edge.played;
  const auto cut = std::ranges::adjacent_find(played, std::not_equal_to{}, &Frame::epoch);
  ASSERT_NE(cut, played.end());
  EXPECT_EQ(marks_of(*cut[1]).value().segment, marks_of(*cut[0]).value().segment + 1);
  EXPECT_EQ(marks_of(*played.back()).value().discontinuities,
            marks_of(*cut[0]).value().discontinuities + 1);
  EXPECT_EQ(stamps_apart(cut[0]->stamp, cut[1]->stamp), kFrameTime);
}

TEST_P(TwoMuxersOfOneEncoder, NeedNotStampAlike) {
  for (const int seconds : {-7, 500}) {
    RemuxSite site{std::chrono::milliseconds(GetParam())};
    ts::TestStreamShape shape = second_muxer();
    shape.first_dts = ts::wrapped(shape.first_dts + (seconds * ts::kTicksPerSecond));
    site.standby.input = ts::TestStream(shape).frames(kRun);
    site.fail_over();
    const std::vector<FramePtr>& played = site.edge.played;
    ASSERT_GT(played.size(), kRun / 2);
    for (size_t at = kRun - played.size(); const FramePtr& frame : played) {
      ASSERT_TRUE(frame->bytes == site.source.input[at] || frame->bytes == site.standby.input[at])
          << at << ' ' << seconds;
      ++at;
    }
    EXPECT_EQ(logged_gaps(site.edge), 0) << seconds;
  }
}

TEST(TwoMuxersInASplit, HealWithoutAHoleInHls) {
  for (int heals = kFails; heals < kFails + 50; heals += 7) {
    RemuxSite site(300ms);
    Machine far(site.network, "far", Role::kRelay);
    far.join({site.standby.address});
    site.run_until(kFails - 200);
    for (const Machine* near : {&site.source, &site.relay, &site.edge}) {
      site.cuts.emplace_back(near, &site.standby);
      site.cuts.emplace_back(near, &far);
    }
    site.run_until(heals);
    ASSERT_EQ(site.standby.count("epoch"), 1);
    site.cuts.clear();
    site.run_until(kRun, 2s);
    const std::set<ts::Ticks> served = stamps_in_hls(site.edge);
    for (int at = kFails - 300; at < kRun - 50; ++at)
      ASSERT_TRUE(served.contains(ts::picture_stamp(site.source.input[at]).value()))
          << at << ' ' << heals;
  }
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
