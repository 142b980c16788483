// One encoder whose stream takes far longer to reach one source than the other. Within the
// slack the standby is hot, and beyond it cold.

#include <gmock/gmock.h>

#include "core/marks/marks.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr int kLongRun = 1700;
constexpr int kFails = 700;

struct Playback {
  int steps_back = 0;
  int missed = 0;
  int logged = 0;
};

class Lagging : public testing::TestWithParam<int> {
 protected:
  Lagging() {
    site_.source.input = site_.standby.input =
        ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50,
                        .picture_bytes = 1500,
                        .keyframe_bytes = 4000})
            .frames(kLongRun);
    site_.source.arrivals = [this](int frame) { return sent(frame) + std::max(-lag_, 0ms); };
    site_.source.is_told_of_loss = site_.standby.is_told_of_loss = true;
    // The standby is to follow, however much sooner its input comes.
    site_.standby.arrivals = [this](int frame) {
      return frame < 300 ? std::nullopt : std::optional(sent(frame) + std::max(lag_, 0ms));
    };
  }

  [[nodiscard]] Duration sent(int frame) const {
    return (frame * kFrameTime) + (frame >= kFails ? pause_ : 0ms);
  }

  /// A standby that has heard nothing of the feed so far, in the place of the first.
  std::unique_ptr<Machine> start_fresh_standby() {
    auto fresh = std::make_unique<Machine>(site_.network, "late", Role::kSource,
                                           site_.network.new_address());
    connect(*fresh);
    return fresh;
  }

  /// Gives a standby that has just started its peers, and its input from now on.
  void connect(Machine& fresh) {
    fresh.join({site_.source.address, site_.relay.address});
    fresh.input = site_.source.input;
    fresh.arrivals = [this, since = site_.network.now - site_.started_at](int frame) {
      const Duration after = sent(frame) + std::max(lag_, 0ms) - since;
      return after < 0ms ? std::nullopt : std::optional(after);
    };
  }

  Playback finish() {
    site_.run_until(kLongRun, 4s + std::max<Duration>(lag_, 4s));
    Playback playback;
    const Frame* last = nullptr;
    std::ptrdiff_t last_place = 0;
    for (const FramePtr& frame : site_.edge.played) {
      const std::vector<Bytes>& input = site_.source.input;
      const auto place = std::ranges::find(input, frame->bytes) - input.begin();
      const auto segment = [](const Frame& one) {
        return decode_body<Marks>(one.marks).value().segment;
      };
      if (last != nullptr) {
        if (place <= last_place || frame->number <= last->number ||
            segment(*frame) < segment(*last) ||
            frame->first_datagram < last->first_datagram + datagrams_for(last->bytes.size())) {
          ++playback.steps_back;
        }
        if (place > last_place) playback.missed += static_cast<int>(place - last_place - 1);
      }
      last = frame.get();
      last_place = place;
    }
    EXPECT_EQ(last_place, kLongRun - 1);
    playback.logged = logged_gaps(site_.edge);
    return playback;
  }

  /// By how much the feed's times have moved against the encoder's, from first to last.
  [[nodiscard]] Duration moved() const {
    const Frame& first = *site_.edge.played.front();
    const Frame& last = *site_.edge.played.back();
    return last.capture - first.capture -
           (static_cast<int>(last.number - first.number) * kFrameTime);
  }

  [[nodiscard]] bool is_hot() const { return std::chrono::abs(lag_) <= 800ms; }

  /// Of one takeover. A cold standby waits for a keyframe, of which there is one in 30 frames.
  void expect_cost(const Playback& playback) const {
    EXPECT_EQ(playback.steps_back, 0);
    EXPECT_EQ(playback.logged, playback.missed);
    EXPECT_LE(playback.missed,
              is_hot() ? 0 : ((kColdWait + std::max(-lag_, 0ms)) / kFrameTime) + 30);
  }

  /// Of the standby's input behind the first source's.
  std::chrono::milliseconds lag_{GetParam()};
  Duration pause_{};
  Site site_;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, Lagging,
                         testing::Values(-4000, -1900, -780, -400, 400, 800, 1100, 1500, 4000));

TEST_P(Lagging, TheLeadersDeathRepeatsNothingAndLosesOnlyALoggedCut) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  expect_cost(finish());
  const auto [last, first] = first_change(site_.edge);
  EXPECT_EQ(first.run == last.run, is_hot());
  EXPECT_TRUE(is_hot() || (first.traits.keyframe && first.traits.discontinuity));
  EXPECT_TRUE(is_hot() || spares_played(site_.edge) == 0);
}

TEST_P(Lagging, NorDoesItRepeatAnythingJustAfterTheStandbyHasJoined) {
  site_.isolate(site_.standby);
  site_.standby.input.clear();
  site_.run_until(kFails - 100);
  const auto late = start_fresh_standby();
  site_.run_until(kFails);
  site_.isolate(site_.source);
  EXPECT_EQ(finish().steps_back, 0);
}

TEST_P(Lagging, APauseOfTheEncoderRepeatsNothingAndLosesNothing) {
  pause_ = 1500ms;
  site_.run_until(kFails - 250);
  const Playback playback = finish();
  EXPECT_EQ(playback.steps_back, 0);
  EXPECT_EQ(playback.missed, 0);
  EXPECT_EQ(playback.logged, 0);
}

TEST_P(Lagging, TheLeadGoingThereAndBackRepeatsNothing) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 250);
  site_.cuts.clear();
  site_.run_until(kFails + 500);
  site_.isolate(site_.standby);
  EXPECT_EQ(finish().steps_back, 0);
}

TEST_P(Lagging, AHotStandbyKeepsTheFeedsTimesAndAColdOneGoesByItsOwn) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 250);
  site_.cuts.clear();
  finish();
  EXPECT_NEAR(to_ms(moved()), is_hot() ? 0 : to_ms(lag_), 2);
}

TEST_P(Lagging, TheFeedGoesByTheLeadersOwnTimesAfterTheEncodersNextRestart) {
  pause_ = 1500ms;
  site_.source.new_sender_at = site_.standby.new_sender_at = kFails;
  site_.run_until(kFails - 200);
  site_.isolate(site_.source);
  EXPECT_EQ(finish().steps_back, 0);
  EXPECT_NEAR(to_ms(moved() - pause_), to_ms(lag_), 2);
}

TEST_P(Lagging, AStandbySaysWhetherItIsHotAndWarnsIfItIsTooFarBehind) {
  site_.run_until(kFails);
  const NodeStatus status = site_.standby.status();
  EXPECT_EQ(status.why_cold.value().empty(), is_hot());
  EXPECT_THAT(*status.why_cold, testing::HasSubstr(is_hot()     ? ""
                                                   : lag_ > 0ms ? "far behind"
                                                                : "far ahead"));
  EXPECT_THAT(status.troubles,
              testing::Contains(testing::HasSubstr("cold standby")).Times(lag_ > 800ms ? 1 : 0));
  EXPECT_EQ(site_.source.status().why_cold, std::nullopt);
}

TEST_P(Lagging, TheSmallerSideOfASplitPlaysInStepUntilItStalls) {
  Machine far(site_.network, "far", Role::kEdge);
  far.join({site_.source.address});
  site_.run_until(kFails);
  for (const Machine* one : {&site_.source, &far}) {
    for (const Machine* other : {&site_.standby, &site_.relay, &site_.edge})
      site_.cuts.emplace_back(one, other);
  }
  finish();
  const auto there = std::ranges::find(site_.edge.played, far.played.back()->bytes, &Frame::bytes);
  if (there != site_.edge.played.end()) {
    EXPECT_NEAR(to_ms((*there)->capture - far.played.back()->capture), 0, 2);
  }
  EXPECT_TRUE(there != site_.edge.played.end() || !is_hot());
  EXPECT_NE(far.played.back()->bytes, site_.edge.played.back()->bytes);
  EXPECT_GT(far.count("stall"), 0);
  EXPECT_EQ(site_.source.count("no_lease"), 1);
}

TEST_P(Lagging, NoPictureHasTwoTimesInASplitThatLeavesEachSourceARelay) {
  Machine other(site_.network, "other", Role::kRelay);
  Machine far(site_.network, "far", Role::kEdge);
  for (Machine* one : {&other, &far}) one->join({site_.source.address});
  site_.run_until(kFails);
  for (const Machine* one : {&site_.source, &other, &far}) {
    for (const Machine* beyond : {&site_.standby, &site_.relay, &site_.edge})
      site_.cuts.emplace_back(one, beyond);
  }
  site_.run_until(kFails + 400);
  site_.cuts.clear();
  const Playback playback = finish();
  EXPECT_EQ(playback.steps_back, 0);
  EXPECT_EQ(playback.logged, playback.missed);
  // The first source wins the tie, so the standby's side stalls until the split ends.
  EXPECT_EQ(site_.standby.count("no_lease"), 1);
  EXPECT_LE(playback.missed, 400 + 12);
  EXPECT_EQ(logged_gaps(far), 0);
  EXPECT_EQ(far.played.size(), kLongRun - far.played.front()->number);
  std::map<Digest, FeedTime> times;
  for (const FramePtr& frame : far.played) times[frame->digest] = frame->capture;
  for (const FramePtr& frame : site_.edge.played) {
    const FeedTime theirs = times.try_emplace(frame->digest, frame->capture).first->second;
    ASSERT_NEAR(to_ms(frame->capture - theirs), 0, 8);
  }
}

TEST_P(Lagging, SegmentsAreCountedOnThroughAHotTakeoverAndAfreshAfterACut) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  finish();
  EXPECT_EQ(marks_of(*site_.edge.played.back()).value().segment < 100, is_hot());
}

TEST_P(Lagging, ALeaderThatComesBackFromACutCostsNoFurtherPicture) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 400);
  site_.cuts.clear();
  expect_cost(finish());
}

TEST_P(Lagging, PicturesKeepTheirPaceWhenTheLeadPassesTwiceInTwoSeconds) {
  site_.run_until(kFails);
  site_.isolate(site_.source);
  while (site_.standby.count("epoch") == 0) site_.network.run_for(10ms);
  site_.cuts.clear();
  site_.network.run_for(1200ms);
  site_.isolate(site_.standby);
  EXPECT_EQ(finish().steps_back, 0);
  const auto hurried = std::ranges::adjacent_find(site_.edge.played, [](auto& one, auto& next) {
    return next->capture - one->capture < kFrameTime * 9 / 10;
  });
  EXPECT_EQ(hurried, site_.edge.played.end());
}

class NearlyLevel : public Lagging {
 protected:
  /// By how much the feed's times have moved once a standby has taken over and then restarted,
  /// with its input `later` than before.
  Duration moved_by_restart(std::chrono::milliseconds later) {
    site_.isolate(site_.standby);
    site_.standby.input.clear();
    site_.run_until(kFails - 300);
    auto late = start_fresh_standby();
    site_.run_until(kFails);
    site_.isolate(site_.source);
    site_.run_until(kFails + 200);
    late = restart(std::move(late), "late");
    lag_ += later;
    connect(*late);
    site_.run_until(kFails + 500);
    const auto start_by = [this](const Frame& frame) {
      const std::vector<Bytes>& input = site_.source.input;
      return frame.capture - ((std::ranges::find(input, frame.bytes) - input.begin()) * kFrameTime);
    };
    EXPECT_GT(site_.edge.played.back()->number, kFails + 300);
    return start_by(*site_.edge.played.back()) - start_by(*site_.edge.played.front());
  }
};
INSTANTIATE_TEST_SUITE_P(Milliseconds, NearlyLevel, testing::Values(-120, 65, 150));

TEST_P(NearlyLevel, AStandbyThatRestartsInASplitKeepsTheOtherSidesTimes) {
  EXPECT_NEAR(to_ms(moved_by_restart(0ms)), 0, 8);
}

class ALittleBehind : public NearlyLevel {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, ALittleBehind, testing::Values(150));

TEST_P(ALittleBehind, AStandbyMakesUpForNoLagThatEndedWithItsRestart) {
  EXPECT_NEAR(to_ms(moved_by_restart(-lag_)), 0, 8);
}

class FarBehind : public Lagging {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, FarBehind,
                         testing::Values(2000, 4000, 8000, 12'000, 16'000));

TEST_P(FarBehind, AStandbyThatStartsAfterTheLeadersDeathRepeatsNothing) {
  site_.isolate(site_.standby);
  site_.standby.input.clear();
  site_.run_until(kFails + 550);
  site_.isolate(site_.source);
  site_.run_until(kFails + 620);
  const auto late = start_fresh_standby();
  EXPECT_EQ(finish().steps_back, 0);
}

TEST_P(FarBehind, NorDoesOneThatHasBeenListening) {
  site_.run_until(kFails + 550);
  site_.isolate(site_.source);
  const Playback playback = finish();
  EXPECT_EQ(playback.steps_back, 0);
  if (lag_ <= 10s) return expect_cost(playback);
  EXPECT_EQ(playback.missed, 0);
}

class Ahead : public Lagging {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, Ahead, testing::Values(-700));

TEST_P(Ahead, APauseThatOpensAnEpochGainsNoTime) {
  static constexpr int kPauses = kFails + 300;
  static constexpr int kDropped = 40;
  const auto sent_at = [](int frame) {
    return (frame + (frame < kPauses ? 0 : kDropped)) * kFrameTime;
  };
  ts::TestStream stream(
      {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .keyframe_bytes = 4000});
  std::vector<Bytes> input = stream.frames(kPauses);
  for (int dropped = 0; dropped < kDropped; ++dropped) stream.drop_frame();
  std::ranges::move(stream.frames(kLongRun - kPauses), std::back_inserter(input));
  site_.source.input = site_.standby.input = input;
  site_.source.arrivals = [&](int frame) { return sent_at(frame) - lag_; };
  site_.standby.arrivals = [&](int frame) {
    return frame < 300 ? std::nullopt : std::optional(sent_at(frame));
  };
  site_.run_until(kFails);
  site_.isolate(site_.source);
  finish();
  ASSERT_GT(site_.standby.count("epoch"), 1);
  const auto capture_of = [&](int frame) {
    const std::vector<FramePtr>& played = site_.edge.played;
    return played.at(std::ranges::find(played, input[frame], &Frame::bytes) - played.begin())
        ->capture;
  };
  EXPECT_NEAR(to_ms(capture_of(kPauses + 1) - capture_of(kPauses - 2)),
              to_ms(sent_at(kPauses + 1) - sent_at(kPauses - 2)), 3);
}

class FarAhead : public Lagging {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, FarAhead, testing::Values(2000, 2500));

TEST_P(FarAhead, ASourceThatHasLedBeforeTakesOverWithALoggedLeapAndNoBurst) {
  site_.source_distance = 45ms;
  site_.run_until(kFails);
  site_.source.frozen_until = site_.network.now + 4s;
  site_.run_until(kFails + 550);
  site_.isolate(site_.standby);
  const std::vector<FramePtr>& played = site_.edge.played;
  const size_t before = played.size();
  const Playback playback = finish();
  EXPECT_EQ(playback.steps_back, 0);
  EXPECT_EQ(playback.logged, playback.missed);
  EXPECT_LE(playback.missed, (((2 * kColdWait) + lag_) / kFrameTime) + 60);
  Duration shortest = kForever;
  for (size_t at = before; at + 3 < played.size(); ++at)
    shortest = std::min(shortest, played[at + 3]->capture - played[at]->capture);
  EXPECT_GT(to_ms(shortest), to_ms(kFrameTime));
}

}  // namespace
}  // namespace lockstep::test::races
