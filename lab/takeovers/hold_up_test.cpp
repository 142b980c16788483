// Two sources whose inputs are held up differently.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

/// Whether the leader's input is the one that is held up, and for how many milliseconds.
class HeldUp : public testing::TestWithParam<std::tuple<bool, int>> {};
INSTANTIATE_TEST_SUITE_P(Inputs, HeldUp,
                         testing::Combine(testing::Bool(),
                                          testing::Values(60, 140, 220, 400, 800)));

TEST_P(HeldUp, NoPictureIsSignedWithTwoTimes) {
  const auto [is_leaders, milliseconds] = GetParam();
  for (const bool is_raw : {false, true}) {
    Site site;
    Machine& held = is_leaders ? site.source : site.standby;
    held.arrivals = stuttering(kTrouble, std::chrono::milliseconds(milliseconds));
    held.node.feed()->input().handle_restart(site.network.now, {.may_hide_loss = is_raw});
    Machine near(site.network, "near", Role::kEdge);
    near.join({site.source.address});
    site.cuts = {{&near, &site.standby}, {&near, &site.relay}, {&site.edge, &site.source}};
    site.run_until(kTrouble);
    // Most of the leader's frames then reach that one edge alone, so the other would play spares.
    site.drops = [&](const Datagram& sent) {
      return !is_leaders && sent.from == site.source.address && sent.to != near.address &&
             is_large(sent);
    };
    site.run_until(kTrouble + 20);
    site.drops = {};
    const size_t played = site.finish().size();

    std::map<Digest, FeedTime> times;
    for (const FramePtr& frame : near.played) times[frame->digest] = frame->capture;
    for (const FramePtr& frame : site.edge.played) {
      const FeedTime theirs = times.try_emplace(frame->digest, frame->capture).first->second;
      ASSERT_NEAR(to_ms(frame->capture - theirs), 0, 8) << frame->number << ' ' << is_raw;
    }
    // A standby that takes over while it is off the line is cold.
    const size_t missed = Site::every_frame().size() - played;
    EXPECT_EQ(logged_gaps(site.edge), missed) << is_raw;
    EXPECT_TRUE(missed == 0 || (!is_leaders && site.standby.count("epoch") > 0)) << is_raw;
  }
}

TEST(HeldUpLeader, SignsNoPictureLateThatAStandbyWhichCannotLendHasSignedOnTime) {
  for (const Duration span : {120ms, 200ms, 280ms, 360ms, 440ms}) {
    Site site;
    site.source.arrivals = stuttering(kTrouble, span);
    Machine near(site.network, "near", Role::kEdge);
    near.join({site.source.address});
    site.cuts = {{&near, &site.standby}, {&near, &site.relay}, {&site.edge, &site.source}};
    site.run_until(kTrouble);
    site.drops = [&](const Datagram& sent) {
      const bool is_leaders = sent.from == site.source.address;
      return is_large(sent) &&
             (is_leaders ? sent.to != near.address : sent.to == site.source.address);
    };
    site.run_until(kTrouble + 30);
    site.drops = {};
    const size_t missed = Site::every_frame().size() - site.finish().size();

    std::map<Digest, FeedTime> times;
    for (const FramePtr& frame : near.played) times[frame->digest] = frame->capture;
    for (const FramePtr& frame : site.edge.played) {
      const FeedTime theirs = times.try_emplace(frame->digest, frame->capture).first->second;
      ASSERT_NEAR(to_ms(frame->capture - theirs), 0, 8) << frame->number << ' ' << to_ms(span);
    }
    EXPECT_EQ(logged_gaps(site.edge), missed) << to_ms(span);
    EXPECT_EQ(near.played.back()->bytes, site.source.input.back());
  }
}

/// The leader and an edge of its own are on one side of a split, and the standby on the other.
class SplitPair : public testing::Test {
 protected:
  SplitPair() {
    near_.join({site_.source.address});
    site_.cuts = {{&near_, &site_.standby}, {&near_, &site_.relay}, {&site_.edge, &site_.source}};
  }

  void split_at(int frame) {
    site_.run_until(frame);
    site_.cuts.insert(site_.cuts.end(),
                      {{&site_.source, &site_.standby}, {&site_.source, &site_.relay}});
    site_.run_until(kFrames, 1s);
  }

  void expect_one_time_for_each_picture() const {
    std::map<Digest, FeedTime> times;
    for (const FramePtr& frame : near_.played) times[frame->digest] = frame->capture;
    for (const FramePtr& frame : site_.edge.played) {
      const FeedTime theirs = times.try_emplace(frame->digest, frame->capture).first->second;
      ASSERT_NEAR(to_ms(frame->capture - theirs), 0, 8) << frame->number;
    }
  }

  Site site_;
  Machine near_{site_.network, "near", Role::kEdge};
};

TEST_F(SplitPair, TheSmallerSideStallsAfterItsTermThoughBothInputsAreWhole) {
  split_at(kTrouble);
  const auto last = std::ranges::find(site_.source.input, near_.played.back()->bytes);
  EXPECT_LE(last - site_.source.input.begin(), kTrouble + (1s / kFrameTime));
  EXPECT_EQ(site_.finish(), Site::every_frame());
  EXPECT_EQ(site_.source.count("no_lease"), 1);
  EXPECT_GT(near_.count("stall"), 0);
}

/// How many frames into the split.
class LeaderFallsBehind : public SplitPair, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Frames, LeaderFallsBehind, testing::Values(0, 8, 25));

TEST_P(LeaderFallsBehind, NoPictureHasTwoTimesWhileThePairOverlaps) {
  site_.source.arrivals = [](int frame) {
    return (frame * kFrameTime) + (frame < kTrouble + GetParam() ? 0ms : 150ms);
  };
  split_at(kTrouble);
  site_.finish();
  expect_one_time_for_each_picture();
  EXPECT_EQ(site_.edge.played.back()->bytes, site_.source.input.back());
}

}  // namespace
}  // namespace lockstep::test::races
