// Takeovers between sources that each have their own encoder.

#include <gmock/gmock.h>

#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

TEST(Takeover, AnotherEncoderTakesOverAtAKeyframe) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble);
  site.isolate(site.source);
  site.finish();
  const auto cut = std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
  ASSERT_NE(cut, site.edge.played.end());
  EXPECT_EQ(cut[1]->bytes, site.standby.input[kTrouble + 50]);
  EXPECT_TRUE(cut[1]->traits.keyframe);
  EXPECT_TRUE(cut[1]->traits.discontinuity);
  EXPECT_GT(cut[1]->first_datagram, cut[0]->first_datagram + datagrams_for(cut[0]->bytes.size()));
}

TEST(Takeover, AnEncoderOfUnstatedDelayCutsInAtTheFirstKeyframeAfterTheLease) {
  for (const std::chrono::seconds first_stamp : {10s, 13s, 40'000s}) {
    Site site;
    site.standby.node.feed()->set_latency({.is_delay_stated = false});
    site.standby.input = encode_frames(2, first_stamp, 700);
    site.run_until(kTrouble + 100);
    site.isolate(site.source);
    site.run_until(700);
    const auto [last, first] = first_change(site.edge);
    EXPECT_LT(first.capture - last.capture, kColdWait + (30 * kFrameTime));
  }
}

TEST(Takeover, AMuxerThatStampsAnewShowsNoMomentAgainInItsStandbysFirstSeconds) {
  for (const std::chrono::seconds first_stamp : {13s, 17s, 40'000s}) {
    Site site;
    site.standby.node.feed()->set_latency({.is_delay_stated = false});
    site.standby.input = encode_frames(1, first_stamp, 1200);
    site.standby.arrivals = [](int frame) {
      return frame < kTrouble - 200 ? std::nullopt : std::optional(4s + (frame * kFrameTime));
    };
    site.isolate(site.standby);
    site.run_until(kTrouble - 50);
    site.cuts.clear();
    site.run_until(kTrouble + 20);
    site.isolate(site.source);
    site.run_until(1200);
    const auto [last, first] = first_change(site.edge);
    EXPECT_GT(std::ranges::find(site.standby.input, first.bytes) - site.standby.input.begin(),
              std::ranges::find(site.source.input, last.bytes) - site.source.input.begin())
        << first_stamp.count();
  }
}

/// The last frame that the edge plays of a leader that dies at the frame `dies`, and the first of a
/// standby whose keyframes are so many pictures apart.
std::pair<Frame, Frame> change_to_slow_encoder(int keyframe_every, int dies) {
  Site site;
  site.source.input = encode_frames(1, 10s, dies + 600);
  site.standby.input = encode_frames(2, 11h, dies + 600, keyframe_every);
  site.run_until(dies);
  site.isolate(site.source);
  site.run_until(dies + 600);
  return first_change(site.edge);
}

TEST(Takeover, AnotherEncoderWithTenSecondsBetweenKeyframesWaitsForOne) {
  EXPECT_TRUE(change_to_slow_encoder(500, 520).second.traits.keyframe);
}

TEST(Takeover, OneThatNeverShowsAKeyframeWaitsForNone) {
  const auto [last, first] = change_to_slow_encoder(1'000'000, 1600);
  EXPECT_LT(first.capture - last.capture, kColdWait);
}

TEST(Takeover, AnotherEncoderTakesOverFromOneWhosePicturesHaveStoppedUnlessItsOwnHaveToo) {
  for (const bool both : {false, true}) {
    Site site;
    site.standby.input = encode_frames(2);
    site.run_until(kTrouble);
    const std::vector<LegStatus> legs{{.receiving = true, .lacks_pictures = true}};
    site.source.node.feed()->input().handle_legs(legs);
    if (both) site.standby.node.feed()->input().handle_legs(legs);
    site.finish();
    EXPECT_EQ(site.standby.count("epoch"), both ? 0 : 1);
    EXPECT_EQ(site.source.count("epoch"), 1);
    EXPECT_EQ(site.edge.played.back()->run == site.edge.played.front()->run, both);
  }
}

TEST(Takeover, TwoSlatesThatBeganApartDoNotDelayTheFeed) {
  Site site;
  const std::vector<Bytes> match = encode_frames(1, 10s, 800);
  const std::vector<Bytes> slate = encode_frames(2, 11h, 800);
  for (const auto& [machine, from] : {std::pair(&site.standby, 300), {&site.source, 330}}) {
    machine->input = match;
    std::copy_n(slate.begin(), 800 - from, machine->input.begin() + from);
  }
  for (Machine* machine : {&site.standby, &site.source}) {
    site.run_until(machine == &site.standby ? 300 : 330, -1ms);
    machine->node.feed()->input().handle_legs({{.receiving = true, .plays_slate = true}});
  }
  site.run_until(600);
  site.isolate(site.source);
  site.run_until(800, 3s);
  const std::vector<FramePtr>& played = site.edge.played;
  ASSERT_EQ(played.back()->bytes, site.standby.input.back());
  const auto first = std::ranges::find(match, played.front()->bytes) - match.begin();
  EXPECT_NEAR(to_ms(played.back()->capture - played.front()->capture),
              to_ms((799 - first) * kFrameTime), 8);
}

TEST(Takeover, AnotherEncoderStartsAtAKeyframeAfterLongOutOfTouch) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble - 100);
  site.isolate(site.standby);
  site.run_until(kTrouble);
  site.cuts.clear();
  site.isolate(site.source);
  site.finish();
  const auto cut = std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
  ASSERT_NE(cut, site.edge.played.end());
  EXPECT_TRUE(cut[1]->traits.keyframe);
}

TEST(Takeover, AnotherEncoderStartsAtAKeyframeThoughItsInputBeganAfterTheLeadersEnd) {
  Site site;
  site.standby.input = encode_frames(2, 11h);
  site.standby.arrivals = losing([](int frame) { return frame < kTrouble + 25; });
  site.run_until(kTrouble);
  site.isolate(site.source);
  site.finish();
  const auto cut = std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
  ASSERT_NE(cut, site.edge.played.end());
  EXPECT_TRUE(cut[1]->traits.keyframe);
}

TEST(Takeover, AnEncoderThatWasStartedLaterWaitsOnlyForAKeyframeThoughItHasLedBefore) {
  for (const int second_spell : {100, 150, 300}) {
    Site site;
    site.source.input = encode_frames(1, 14s, 1700);
    site.standby.input = encode_frames(2, 10s, 1700);
    site.run_until(kTrouble);
    site.isolate(site.source);
    site.run_until(kTrouble + 100);
    site.cuts.clear();
    site.run_until(kTrouble + 600);
    site.isolate(site.standby);
    site.run_until(kTrouble + 660);
    site.cuts.clear();
    site.run_until(kTrouble + 660 + second_spell);
    const size_t before = site.edge.played.size();
    ASSERT_EQ(site.source.count("epoch") - site.source.count("standby"), 1);
    site.isolate(site.source);
    site.run_until(1700);
    const std::vector<FramePtr>& played = site.edge.played;
    ASSERT_GT(played.size(), before + 100);
    Duration longest{};
    for (size_t at = before; at < played.size(); ++at)
      longest = std::max(longest, played[at]->capture - played[at - 1]->capture);
    EXPECT_LT(to_ms(longest), to_ms(kColdWait + (30 * kFrameTime))) << second_spell;
  }
}

TEST(Takeover, AStandbyThatHasComparedNothingWaitsForAKeyframeThoughTheStampsAgree) {
  for (const int dies_at : {kTrouble, kTrouble + 7, kTrouble + 19}) {
    Site site;
    site.standby.input = encode_frames(2, 10s, 800);
    // The sources meet before the leader's encoder starts.
    site.source.arrivals = losing([](int frame) { return frame < kTrouble / 2; });
    site.standby.arrivals = site.source.arrivals;
    site.run_until((kTrouble / 2) - 1);
    site.isolate(site.standby);
    site.run_until(dies_at);
    site.cuts.clear();
    site.isolate(site.source);
    // It is shown the leader's epoch, but none of its frames.
    site.drops = [&](const Datagram& datagram) {
      return datagram.to == site.standby.address && is_large(datagram);
    };
    site.run_until(800);
    const auto first = std::ranges::find_if(site.edge.played, [&](const FramePtr& frame) {
      return std::ranges::count(site.standby.input, frame->bytes) > 0;
    });
    ASSERT_NE(first, site.edge.played.end());
    EXPECT_TRUE((*first)->traits.keyframe) << dies_at;
  }
}

TEST(Takeover, AnEncoderThatWasStartedEarlierHasNoMoreLoggedThanFitsInThePause) {
  for (const std::chrono::seconds earlier : {3s, 7s, 9s, 10s, 12s}) {
    Site site;
    site.source.input = encode_frames(1, 10s, 1000);
    site.standby.input = encode_frames(2, 10s + earlier, 1000);
    site.run_until(800);
    site.isolate(site.source);
    site.run_until(1000);
    EXPECT_EQ(site.standby.count("epoch"), 1);
    const auto [last, first] = first_change(site.edge);
    EXPECT_NEAR(logged_gaps(site.edge), (first.capture - last.capture) / kFrameTime, 2)
        << earlier.count();
  }
}

TEST(Takeover, TheFirstEncoderComesBackAtAKeyframeSoonAfterACutOverToAnEarlierOne) {
  for (const std::chrono::seconds earlier : {4s, 8s}) {
    Site site;
    site.source.input = encode_frames(1, 10s, 1400);
    site.standby.input = encode_frames(2, 10s + earlier, 1400);
    site.run_until(800);
    site.source.frozen_until = site.network.now + 1s;
    site.run_until(900);
    ASSERT_EQ(site.standby.count("epoch"), 1);
    site.isolate(site.standby);
    site.run_until(1400);
    const auto pause = std::ranges::adjacent_find(site.edge.played, [](auto& one, auto& next) {
      return next->capture - one->capture > kColdWait + (30 * kFrameTime);
    });
    EXPECT_EQ(pause, site.edge.played.end()) << earlier.count();
    EXPECT_GT(site.edge.played.size(), 1100);
  }
}

/// The edge stays with the source, while the standby leads two relays. Returns the last frame that
/// the edge plays of the source's, and the first of the standby's.
std::pair<Frame, Frame> heal_a_split(Site& site, int heals_at) {
  Machine second(site.network, "second", Role::kRelay);
  second.join({site.source.address});
  site.run_until(kTrouble - 100);
  for (const Machine* one : {&site.source, &site.edge}) {
    for (const Machine* other : {&site.standby, &site.relay, &second})
      site.cuts.emplace_back(one, other);
  }
  site.run_until(heals_at);
  site.cuts.clear();
  site.finish();
  return first_change(site.edge);
}

TEST(Takeover, TheLosingSideOfASplitChangesEncoderAtAKeyframe) {
  for (int heals_at = kTrouble; heals_at < kTrouble + 60; heals_at += 13) {
    Site site;
    site.standby.input = encode_frames(2);
    const auto [last, first] = heal_a_split(site, heals_at);
    EXPECT_TRUE(first.traits.keyframe) << heals_at;
    // It has stalled since early in the split.
    EXPECT_LT(first.capture - last.capture, (heals_at - kTrouble + 100 + 60) * kFrameTime)
        << heals_at;
    EXPECT_GT(site.edge.count("gap"), 0) << heals_at;
  }
}

TEST(Takeover, WithOneEncoderTheLosingSideOfASplitWaitsForNoKeyframe) {
  Site site;
  const auto [last, first] = heal_a_split(site, kTrouble);
  EXPECT_FALSE(first.traits.keyframe);
  // It has played out its source's term, and gets what was still due as the split healed.
  EXPECT_LT(first.capture - last.capture, 12 * kFrameTime);
  EXPECT_EQ(logged_gaps(site.edge), first.number - last.number - 1);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, AnotherEncoderThatIsCutOffAsItLeadsUnseatsNobodyOnItsReturn) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble + 16);
  site.source.frozen_until = site.network.now + 800ms;
  site.drops = [&](const Datagram& sent) {
    const bool concerns_it = sent.from == site.standby.address || sent.to == site.standby.address;
    return concerns_it && site.standby.count("epoch") > 0;
  };
  site.run_until(kTrouble + 100);
  site.drops = {};
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 1);
}

TEST(Takeover, AnotherEncoderLetsABriefFailurePassWhileItHasNoKeyframe) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble - 8);
  site.isolate(site.source);
  site.run_until(kTrouble + 12);
  site.cuts.clear();
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 0);
}

}  // namespace
}  // namespace lockstep::test::races
