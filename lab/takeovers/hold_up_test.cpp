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

TEST(Coasting, EndsWhenTheInputFallsBehindAfterALongPause) {
  Site site;
  site.source.input = site.standby.input = encode_frames(1, 10s, kFrames + 200);
  site.source.arrivals = [](int frame) {
    return (frame * kFrameTime) + (frame < kTrouble + 100 ? 0s : 2s);
  };
  Machine near(site.network, "near", Role::kEdge);
  near.join({site.source.address});
  site.cuts = {{&near, &site.standby}, {&near, &site.relay}, {&site.edge, &site.source}};
  site.run_until(kTrouble);
  site.cuts.insert(site.cuts.end(), {{&site.source, &site.standby}, {&site.source, &site.relay}});
  site.run_until(kFrames + 300);

  ASSERT_FALSE(near.played.empty());
  EXPECT_EQ(near.played.back()->bytes, site.source.input[kTrouble + 99]);
  EXPECT_EQ(site.source.count("no_lease"), 1);
  EXPECT_EQ(site.edge.played.back()->bytes, site.source.input.back());
}

}  // namespace
}  // namespace lockstep::test::races
