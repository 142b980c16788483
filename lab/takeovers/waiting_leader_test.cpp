// A new leader whose input is seconds from the feed's newest picture, and what befalls it before it
// has signed one of its own.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

constexpr int kLongRun = 1500;
constexpr int kFails = 800;

int frames_in(Duration span) { return static_cast<int>(span / kFrameTime); }

class InputsApart : public testing::TestWithParam<int> {
 protected:
  struct Playback {
    int missed = 0;
    int jumps_of_sequence = 0;
    Duration longest_pause{};
  };

  InputsApart() {
    site_.source.input = site_.standby.input = encode_frames(1, 60s, kLongRun);
    site_.source.is_told_of_loss = site_.standby.is_told_of_loss = true;
  }

  void delay_input_of(Machine& machine) const {
    machine.arrivals = [lag = lag_](int frame) { return (frame * kFrameTime) + lag; };
  }

  /// The first source, whose input lags, leads. Another starts just before that one is cut off.
  std::unique_ptr<Machine> pass_lead_to_fresh_source() {
    delay_input_of(site_.source);
    site_.isolate(site_.standby);
    site_.standby.input.clear();
    site_.run_until(kFails - 135);
    auto fresh = std::make_unique<Machine>(site_.network, "fresh", Role::kSource,
                                           site_.network.new_address());
    fresh->join({site_.source.address, site_.relay.address});
    fresh->input = site_.source.input;
    fresh->arrivals = [](int frame) {
      return frame < kFails - 135 ? std::nullopt : on_time(frame - kFails + 135);
    };
    site_.run_until(kFails);
    site_.isolate(site_.source);
    return fresh;
  }

  /// Of what the edge plays from its frame `first` on.
  Playback finish(size_t first = 0) {
    site_.run_until(kLongRun, lag_ + 4s);
    const std::vector<Bytes>& input = site_.source.input;
    const std::vector<FramePtr>& played = site_.edge.played;
    Playback playback;
    auto place = std::ranges::find(input, played.at(first)->bytes);
    for (size_t at = first + 1; at < played.size(); ++at) {
      const Frame& last = *played[at - 1];
      const Frame& frame = *played[at];
      const auto next = std::find(place + 1, input.end(), frame.bytes);
      if (next == input.end()) {
        ADD_FAILURE() << "frame " << frame.number << " goes back";
        break;
      }
      playback.missed += static_cast<int>(next - std::exchange(place, next) - 1);
      if (frame.first_datagram != last.first_datagram + datagrams_for(last.bytes.size()))
        ++playback.jumps_of_sequence;
      playback.longest_pause = std::max(playback.longest_pause, frame.capture - last.capture);
    }
    EXPECT_EQ(place - input.begin(), kLongRun - 1);
    return playback;
  }

  /// Of a standby that lags, and has a keyframe in 30 frames.
  void expect_one_logged_cut(const Playback& playback) const {
    EXPECT_LE(playback.missed, frames_in(kColdWait) + 30);
    EXPECT_EQ(logged_gaps(site_.edge), playback.missed);
    EXPECT_EQ(playback.jumps_of_sequence, 1);
  }

  std::chrono::milliseconds lag_{GetParam()};
  Site site_;
};

INSTANTIATE_TEST_SUITE_P(Milliseconds, InputsApart, testing::Values(4000, 5500, 8000));

TEST_P(InputsApart, TheLeadersDeathIsOneLoggedCut) {
  delay_input_of(site_.standby);
  site_.run_until(kFails);
  site_.isolate(site_.source);
  expect_one_logged_cut(finish());
}

TEST_P(InputsApart, AndWhenTheOldLeaderComesBack) {
  delay_input_of(site_.standby);
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 175);
  site_.cuts.clear();
  expect_one_logged_cut(finish());
}

TEST_P(InputsApart, ALeaderThatDiesWaitingLeavesNoPictureUnlogged) {
  delay_input_of(site_.standby);
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 165);
  site_.cuts.clear();
  site_.run_until(kFails + 190);
  site_.isolate(site_.standby);
  const Playback playback = finish();
  EXPECT_EQ(logged_gaps(site_.edge), playback.missed);
}

TEST_P(InputsApart, ALongDropoutOfTheWaitingLeadersInputIsLogged) {
  site_.standby.arrivals = [this](int frame) {
    const bool is_lost = frame >= kFails - 25 && frame < kFails + 375;
    return is_lost ? std::nullopt : std::optional((frame * kFrameTime) + lag_);
  };
  site_.run_until(kFails);
  site_.isolate(site_.source);
  const Playback playback = finish();
  // It cuts in at the first keyframe after the dropout.
  EXPECT_NEAR(playback.missed, 400, 2);
  EXPECT_EQ(logged_gaps(site_.edge), playback.missed);
}

TEST_P(InputsApart, ALaggingSourceThatStartsAfterTheLeadersDeathHasOnlyWhatIsLostLogged) {
  site_.isolate(site_.standby);
  site_.standby.input.clear();
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 100);
  Machine fresh(site_.network, "fresh", Role::kSource, site_.network.new_address());
  fresh.join({site_.relay.address});
  fresh.input = site_.source.input;
  fresh.arrivals = [this](int frame) {
    const Duration after = ((frame - kFails - 100) * kFrameTime) + lag_;
    return after < 0ms ? std::nullopt : std::optional(after);
  };
  const Playback playback = finish();
  EXPECT_NEAR(logged_gaps(site_.edge), playback.missed, 1);
}

TEST_P(InputsApart, ALeaderThatRestartsAsItsWaitEndsHasOnlyWhatIsLostLogged) {
  for (const int down : {0, 100, 350}) {
    SCOPED_TRACE(down);
    Site site;
    site.source.input = encode_frames(1, 60s, kLongRun + 500);
    site.isolate(site.standby);
    site.standby.input.clear();
    const auto feed = [&](Machine& machine, int started_at) {
      machine.join({site.source.address, site.relay.address});
      machine.input = site.source.input;
      machine.arrivals = [this, started_at](int frame) {
        const Duration after = ((frame - started_at) * kFrameTime) + lag_;
        return after < 0ms ? std::nullopt : std::optional(after);
      };
    };
    site.run_until(150);
    auto lagging = std::make_unique<Machine>(site.network, "lagging", Role::kSource);
    feed(*lagging, 150);
    site.run_until(kFails);
    site.isolate(site.source);
    const int dies_at = kFails + frames_in(lag_) - 10;
    site.run_until(dies_at);
    ASSERT_EQ(lagging->count("epoch"), 1);
    lagging->frozen_until = kNever;
    site.run_until(dies_at + down);
    lagging = restart(std::move(lagging), "lagging");
    feed(*lagging, dies_at + down);
    site.run_until(kLongRun + 500, lag_ + 4s);
    const std::vector<FramePtr>& played = site.edge.played;
    const auto first = std::ranges::find(site.source.input, played.front()->bytes);
    EXPECT_EQ(played.back()->bytes, site.source.input.back());
    EXPECT_NEAR(logged_gaps(site.edge), site.source.input.end() - first - std::ssize(played), 1);
  }
}

// A picture that states no length is open until the next begins, and a beacon may fall between.
TEST_P(InputsApart, NoBeaconMixesTheOldLeadersTimesWithItsOwn) {
  site_.standby.arrivals = [this](int frame) {
    return (frame * kFrameTime) + lag_ +
           (frame > kFails - 5 ? 130ms * std::min(frame - kFails + 5, 12) : 0ms);
  };
  site_.run_until(kFails);
  site_.isolate(site_.source);
  site_.run_until(kFails + 170);
  site_.cuts.clear();
  expect_one_logged_cut(finish());
}

TEST_P(InputsApart, WhatAFreshSourceThatIsAheadLeapsOverIsLogged) {
  const auto fresh = pass_lead_to_fresh_source();
  const Playback playback = finish();
  EXPECT_NEAR(logged_gaps(site_.edge), playback.missed, 1);
}

TEST_P(InputsApart, AfterThatTheLaggingOneTakesOverWithAPauseForTheLagAtMost) {
  const auto fresh = pass_lead_to_fresh_source();
  site_.run_until(kFails + 40);
  site_.cuts.clear();
  site_.run_until(kFails + frames_in(lag_) - 25);
  const size_t before = site_.edge.played.size();
  const int logged_before = logged_gaps(site_.edge);
  fresh->frozen_until = site_.network.now + 1s;
  const Playback playback = finish(before);
  EXPECT_LT(to_ms(playback.longest_pause), to_ms(lag_ + kColdWait + (30 * kFrameTime)));
  EXPECT_NEAR(logged_gaps(site_.edge) - logged_before, playback.missed, 1);
}

class FreshAndAhead : public InputsApart {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, FreshAndAhead, testing::Values(2580, 2620));

// The feed reaches its first pictures just before the takeover, with or without a landmark.
TEST_P(FreshAndAhead, PicturesKeepTheirPace) {
  const auto fresh = pass_lead_to_fresh_source();
  finish();
  const auto hurried = std::ranges::adjacent_find(site_.edge.played, [](auto& one, auto& next) {
    return next->capture - one->capture < kFrameTime / 2;
  });
  EXPECT_EQ(hurried, site_.edge.played.end());
}

}  // namespace
}  // namespace lockstep::test::races
