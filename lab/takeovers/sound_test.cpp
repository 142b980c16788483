// Takeovers in a feed that has no pictures. The standby is cold.

#include <gmock/gmock.h>

#include "core/source/line_of_time.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr Duration kRun = 30s;
constexpr Duration kFails = 16s;
constexpr Duration kFirstStamp = 60s;

std::vector<Bytes> encode_sound(Duration period, std::uint64_t seed, Duration first_stamp) {
  // It makes sound for every second frame.
  ts::TestStream encoder({.video_pid = ts::kNullPid,
                          .first_dts = first_stamp / 1s * ts::kTicksPerSecond,
                          .frame_ticks = period * ts::kTicksPerSecond / 2s,
                          .seed = seed});
  std::vector<Bytes> pieces(kRun / period);
  for (Bytes& piece : pieces) {
    piece = encoder.next_frame();
    encoder.drop_frame();
  }
  return pieces;
}

struct Playback {
  int again = 0;
  int missed = 0;
};

/// Two sources with one encoder, which sends a piece of sound every `period`.
class SoundSite : public Site {
 public:
  /// `lag` is that of the standby's input.
  SoundSite(Duration period, Duration lag) : period_(period), lag_(lag) {
    source.input = standby.input = encode_sound(period, 1, kFirstStamp);
    source.arrivals = [=](int piece) { return (piece * period) + std::max<Duration>(-lag, 0ms); };
    standby.arrivals = [=](int piece) {
      const Duration due = (piece * period) + std::max<Duration>(lag, 0ms);
      // It is to follow, however much sooner its input comes.
      return lag < -kLevelWithin && due < 6s ? std::nullopt : std::optional(due);
    };
  }

  Playback play_out() {
    run_until(0, kRun + std::chrono::abs(lag_) + 3s);
    return playback_at(edge);
  }

  /// Of one takeover.
  void expect_logged_cut() {
    const Playback playback = play_out();
    EXPECT_EQ(playback.again, 0);
    EXPECT_LE(playback.missed, ((kColdWait + std::max<Duration>(-lag_, 0s)) / period_) + 1);
    EXPECT_NEAR(logged_gaps(edge), playback.missed, 1);
    EXPECT_EQ(spares_played(edge), 0);
  }

  [[nodiscard]] Playback playback_at(const Machine& machine) const {
    Playback playback;
    std::ptrdiff_t last = (kFails / 2) / period_;
    bool has_begun = false;
    for (const FramePtr& frame : machine.played) {
      const auto place = std::ranges::find(source.input, frame->bytes) - source.input.begin();
      if (!std::exchange(has_begun, has_begun || place == last)) continue;
      if (place <= last) ++playback.again;
      if (place > last) playback.missed += static_cast<int>(place - std::exchange(last, place) - 1);
    }
    EXPECT_EQ(last + 1, std::ssize(source.input));
    return playback;
  }

 private:
  Duration period_;
  Duration lag_;
};

class SoundAlone : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, SoundAlone,
                         testing::Values(-2000, 100, 600, 1000, 4000, 9000));

TEST_P(SoundAlone, TheLeadersDeathIsALoggedCutAndRepeatsNothing) {
  for (const Duration period : {48ms, 240ms, 380ms}) {
    SCOPED_TRACE(to_ms(period));
    SoundSite site(period, std::chrono::milliseconds(GetParam()));
    site.run_until(0, kFails);
    EXPECT_THAT(site.standby.status().why_cold.value(), testing::HasSubstr("no video"));
    site.isolate(site.source);
    site.expect_logged_cut();
  }
}

TEST(SoundBehind, AStepBackInTheStampsAroundTheLeadersDeathCostsNoMore) {
  for (const Duration before : {-300ms, 400ms, 1500ms}) {
    SoundSite site(48ms, 1s);
    const std::vector<Bytes> spliced = encode_sound(48ms, 2, kFirstStamp - 2s);
    const auto splice = (kFails - before) / 48ms;
    std::copy(spliced.begin() + splice, spliced.end(), site.source.input.begin() + splice);
    site.standby.input = site.source.input;
    site.run_until(0, kFails);
    site.isolate(site.source);
    SCOPED_TRACE(to_ms(before));
    site.expect_logged_cut();
  }
}

TEST(SoundBehind, ASplitRepeatsNothingOnEitherSideAndAllThatItCostsIsLogged) {
  for (const Duration period : {48ms, 320ms}) {
    for (const Duration lag : {2s, 4s}) {
      SoundSite site(period, lag);
      Machine far(site.network, "far", Role::kEdge);
      far.join({site.source.address, site.standby.address, site.relay.address});
      site.run_until(0, 12s);
      for (const Machine* other : {&site.standby, &site.relay, &site.edge}) {
        site.cuts.emplace_back(&site.source, other);
        site.cuts.emplace_back(&far, other);
      }
      site.run_until(0, 20s);
      site.cuts.clear();
      SCOPED_TRACE(testing::Message() << to_ms(period) << " " << to_ms(lag));
      site.expect_logged_cut();
      EXPECT_EQ(site.playback_at(far).again, 0);
      EXPECT_NEAR(logged_gaps(far), site.playback_at(far).missed, 1);
    }
  }
}

TEST(SoundBehind, ACutThatHealsJustAfterTheTakeoverCostsNoMore) {
  for (const Duration period : {48ms, 170ms, 320ms}) {
    for (const Duration after : {0ms, 50ms, 150ms}) {
      SoundSite site(period, 2s);
      site.run_until(0, kFails);
      site.isolate(site.source);
      while (site.standby.count("epoch") == 0 && site.network.now < site.started_at + kRun)
        site.network.run_for(5ms);
      site.network.run_for(after);
      site.cuts.clear();
      SCOPED_TRACE(testing::Message() << to_ms(period) << " " << to_ms(after));
      site.expect_logged_cut();
    }
  }
}

TEST(SoundFarBehind, EdgesSkipWhatTheyHavePlayed) {
  SoundSite site(48ms, 12s);
  site.run_until(0, kFails);
  site.isolate(site.source);
  const Playback playback = site.play_out();
  EXPECT_EQ(playback.again, 0);
  EXPECT_EQ(playback.missed, 0);
  EXPECT_LE(logged_gaps(site.edge), 1);
}

TEST(LumpsOfSound, OneThatTheLeaderLosesUnnoticedIsNotPlayedTwiceOrOutOfTurn) {
  SoundSite site(320ms, 0ms);
  site.source.arrivals = [](int piece) {
    return piece >= 40 && piece < 56 ? std::nullopt : std::optional(piece * 320ms);
  };
  const Playback playback = site.play_out();
  EXPECT_EQ(playback.again, 0);
  EXPECT_EQ(playback.missed, logged_gaps(site.edge));
}

TEST(OtherSound, AnotherEncoderCutsInAsSoonAsTheLeaseAllows) {
  for (const Duration later : {-8s, -3s, 0s, 3s, 8s}) {
    SoundSite site(48ms, 0ms);
    site.standby.input = encode_sound(48ms, 2, kFirstStamp - later);
    site.run_until(0, kFails);
    site.isolate(site.source);
    site.run_until(0, kFails + 14s);
    const std::vector<FramePtr>& played = site.edge.played;
    const auto cut = std::ranges::adjacent_find(played, std::not_equal_to{}, &Frame::epoch);
    ASSERT_NE(cut, played.end()) << to_ms(later);
    const Duration pause = cut[1]->capture - cut[0]->capture;
    EXPECT_LT(pause, kColdWait) << to_ms(later);
    EXPECT_GT(logged_gaps(site.edge), 0) << to_ms(later);
  }
}

}  // namespace
}  // namespace lockstep::test::races
