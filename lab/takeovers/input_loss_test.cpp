// Loss on the way from the encoder to one source or both.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

#include "core/feed/cause.h"
#include "core/hls/packager.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

TEST(Takeover, TheStandbySuppliesWhatTheLeadersInputLost) {
  for (const int lost : {1, 2, 5, 11, 12, 13, 14, 20}) {
    Site site;
    site.source.arrivals =
        losing([=](int frame) { return frame >= kTrouble && frame < kTrouble + lost; });
    EXPECT_EQ(site.finish(), Site::every_frame()) << lost;
    EXPECT_EQ(site.standby.count("epoch"), 0) << lost;
  }
}

TEST(Takeover, ALoanThatFallsShortIsALossEvenIfTheCountersFit) {
  // Two pictures are 16 packets of video. A longer silence would end the open frame by itself.
  for (int lost = 6; lost <= 14; lost += 2) {
    Site site;
    site.source.arrivals =
        losing([=](int frame) { return frame >= kTrouble && frame < kTrouble + lost; });
    site.run_until(kTrouble + 4, -5ms);
    site.drops = [&](const Datagram& sent) {
      return sent.from == site.standby.address && sent.to == site.source.address;
    };
    site.finish();
    EXPECT_GT(site.source.count("input_damaged"), 0) << lost;
  }
}

TEST(Takeover, ALeaderWhoseInputDiesGivesWayAtNoCost) {
  Site site;
  site.source.arrivals = losing([](int frame) { return frame >= kTrouble; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 1);
  EXPECT_EQ(site.source.count("epoch"), 1);
}

TEST(Takeover, AStandbyThatSawNoneOfADropoutCountsItByTheStamps) {
  for (const int lost : {80, 150, 250}) {
    Site site;
    const int back = kTrouble - 200 + lost;
    site.source.arrivals = losing([](int frame) { return frame >= kTrouble - 200; });
    site.standby.arrivals = losing([=](int frame) { return frame < back; });
    site.finish();
    const auto played = [&](const Bytes& picture) {
      return std::ranges::count(site.edge.played, picture, &Frame::bytes) > 0;
    };
    const std::string cause(to_string(Cause::kDamaged));
    EXPECT_THAT(site.edge.events,
                testing::Contains(testing::Field(&Event::message, testing::HasSubstr(cause))));
    const auto judged =
        std::span(site.source.input).first(Site::kEndJudged).subspan(kTrouble - 210);
    EXPECT_NEAR(logged_gaps(site.edge), std::ranges::count_if(judged, std::not_fn(played)), 1)
        << lost;
  }
}

TEST(Takeover, AStandbyThatCannotLendItsInputTakesOverForALoss) {
  for (const int lost : {1, 2, 5, 11, 12, 13, 14, 20}) {
    Site site;
    site.source.arrivals =
        losing([=](int frame) { return frame >= kTrouble && frame < kTrouble + lost; });
    site.run_until(kTrouble - 100);
    site.cuts.emplace_back(&site.source, &site.standby);
    EXPECT_EQ(site.finish(), Site::every_frame()) << lost;
    EXPECT_EQ(site.standby.count("epoch"), 1) << lost;
  }
}

TEST(Takeover, LossAtTheStandbysInputIsAnAlarmAndThreatensNoFrame) {
  for (const bool can_borrow : {true, false}) {
    Site site;
    site.standby.arrivals = losing([](int frame) { return frame == kTrouble; });
    site.run_until(kTrouble - 100);
    if (!can_borrow) site.cuts.emplace_back(&site.source, &site.standby);
    site.run_until(kFrames);
    EXPECT_THAT(site.standby.node.status(site.network.now).troubles,
                testing::Contains(testing::HasSubstr("input loses packets")));
    for (const Event& event : site.standby.events) {
      EXPECT_THAT(event.message, testing::Not(testing::HasSubstr("will skip")));
    }
  }
}

TEST(InputLoss, APartThatLacksSoundDoesNotGoOutUnderTheCompleteOnesName) {
  Site site;
  site.finish();
  const auto parts_of = [&](bool loses_sound) {
    Packager packager;
    std::map<std::string, Bytes> parts;
    for (const FramePtr& played : site.edge.played) {
      Frame frame = *played;
      if (loses_sound && frame.number == kTrouble) {
        frame.bytes.resize(frame.bytes.size() - ts::kPacketBytes);
        frame.traits.incomplete = true;
      }
      for (auto& [name, bytes] : packager.add(frame).parts) parts[name.to_string()] = bytes;
    }
    return parts;
  };
  const std::map<std::string, Bytes> whole = parts_of(false);
  const std::map<std::string, Bytes> lacking = parts_of(true);
  EXPECT_EQ(lacking.size(), whole.size());
  for (const auto& [name, bytes] : lacking) {
    EXPECT_TRUE(!whole.contains(name) || whole.at(name) == bytes) << name;
  }
}

TEST(Takeover, ALossAtBothInputsMovesNothing) {
  Site site;
  site.source.arrivals = site.standby.arrivals =
      losing([](int frame) { return frame == kTrouble; });
  site.finish();
  EXPECT_EQ(site.standby.count("epoch"), 0);
}

/// One source alone, whose input loses `count` frames from `first` on.
void lose_at_lone_source(Site& site, int first, int count) {
  site.standby.input.clear();
  site.source.is_told_of_loss = true;
  site.source.arrivals = losing([=](int frame) { return frame >= first && frame < first + count; });
  site.finish();
}

TEST(InputLoss, EdgesLogEachLostPictureOnceAndBlameTheInput) {
  for (const int lost : {1, 5, 20, 45, 90}) {
    Site site;
    lose_at_lone_source(site, kTrouble, lost);
    std::vector<std::string> gaps;
    for (const Event& event : site.edge.events) {
      if (event.severity == Severity::kInfo) continue;
      EXPECT_THAT(event.message, testing::Not(testing::HasSubstr("not received"))) << lost;
      if (event.name == "gap") gaps.push_back(event.message);
    }
    EXPECT_THAT(
        gaps,
        testing::ElementsAre(testing::EndsWith(fmt::format(
            "skipped frames {} to {}: damaged before the source", kTrouble, kTrouble + lost - 1))));
  }
}

TEST(InputLoss, ARawDropoutIsLoggedEvenIfTheVideosCounterFits) {
  for (int lost = 2; lost <= 24; ++lost) {
    Site site;
    site.standby.input.clear();
    site.isolate(site.standby);
    site.source.arrivals =
        losing([=](int frame) { return frame >= kTrouble && frame < kTrouble + lost; });
    site.finish();
    EXPECT_EQ(logged_gaps(site.edge), lost);
  }
}

TEST(InputLoss, AStandbyWithoutInputHidesNoOutage) {
  Site site;
  site.standby.input.clear();
  site.run_until(150);
  site.isolate(site.source);
  site.source.frozen_until = kNever;
  site.run_until(450);
  Machine spare(site.network, "spare", Role::kSource);
  spare.join({site.standby.address, site.relay.address});
  spare.input = ts::TestStream({.first_dts = 19 * ts::kTicksPerSecond,
                                .frame_ticks = ts::kTicksPerSecond / 50,
                                .picture_bytes = 1500})
                    .frames(300);
  site.run_until(750, 2s);
  const auto missed =
      750 - std::ssize(site.edge.played) - static_cast<int>(site.edge.played.front()->number);
  EXPECT_GE(missed, 300);
  EXPECT_NEAR(logged_gaps(site.edge), missed, 2);
}

TEST(InputLoss, AStandbyThatLedWithoutInputCostsTheOtherSideNothingOnItsReturn) {
  Site site;
  site.standby.input.clear();
  Machine far_edge(site.network, "far", Role::kEdge);
  far_edge.join({site.standby.address});
  site.run_until(150);
  for (const Machine* near : {&site.source, &site.relay, &site.edge}) {
    for (const Machine* far : {&site.standby, &far_edge}) site.cuts.emplace_back(near, far);
  }
  site.run_until(kTrouble + 20);
  ASSERT_EQ(site.standby.count("epoch"), 1);
  site.cuts.clear();
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(logged_gaps(site.edge), 0);
}

TEST(InputLoss, AnHlsNameHasOneContentWhateverALeadersInputLost) {
  const auto parts_with_loss = [](int first, int count) {
    Site site;
    lose_at_lone_source(site, first, count);
    Packager packager;
    std::map<std::string, Bytes> parts;
    for (const FramePtr& frame : site.edge.played) {
      for (auto& [name, bytes] : packager.add(*frame).parts) parts[name.to_string()] = bytes;
    }
    return parts;
  };
  const std::map<std::string, Bytes> whole = parts_with_loss(0, 0);
  // Parts hold ten frames, and the longer loss is a silence that ends the frame before it.
  for (const int lost : {3, 16}) {
    for (int first = kTrouble; first < kTrouble + 10; first += 3) {
      size_t shared = 0;
      for (const auto& [name, bytes] : parts_with_loss(first, lost)) {
        if (!whole.contains(name)) continue;
        ++shared;
        EXPECT_TRUE(bytes == whole.at(name)) << name << ", " << lost << " lost from " << first;
      }
      EXPECT_GE(shared, 25);
    }
  }
}

TEST(Takeover, ASingleLossAtEachInputCostsNoFrame) {
  Site site;
  site.source.arrivals = losing([](int frame) { return frame == kTrouble; });
  site.standby.arrivals = losing([](int frame) { return frame == kTrouble + 90; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.source.count("epoch") + site.standby.count("epoch"), 1);
}

TEST(Takeover, FramesThatAreBorrowedAfterTheLendersOwnLossKeepTheirTimes) {
  Site site;
  site.standby.arrivals =
      losing([](int frame) { return frame >= kTrouble && frame < kTrouble + 9; });
  site.source.arrivals =
      losing([](int frame) { return frame >= kTrouble + 9 && frame < kTrouble + 20; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  const auto uneven = std::ranges::adjacent_find(site.edge.played, [](auto& one, auto& next) {
    return std::chrono::abs(next->capture - one->capture - kFrameTime) > 2ms;
  });
  EXPECT_EQ(uneven, site.edge.played.end());
}

TEST(Takeover, TwoInputsThatKeepLosingCostNoFrameAndNoTakeover) {
  Site site;
  site.source.arrivals = losing([](int frame) { return frame >= kTrouble && frame % 30 == 10; });
  site.standby.arrivals = losing([](int frame) { return frame >= kTrouble && frame % 30 == 25; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.source.count("epoch") + site.standby.count("epoch"), 1);
}

TEST(EncodersRestart, IsNotLoggedAsALossOfTouchWithTheOtherSource) {
  Site site;
  for (Machine* source : {&site.source, &site.standby}) {
    source->input.resize(kTrouble);
    std::ranges::copy(encode_frames(2, 2h, 150), std::back_inserter(source->input));
    source->arrivals = [](int frame) {
      return (frame * kFrameTime) + (frame < kTrouble ? 0s : 5s);
    };
    source->new_sender_at = kTrouble;
  }
  site.run_until(kFrames, 5s);
  EXPECT_THAT(site.source.log(), testing::HasSubstr("the other source did not fill the break"));
  EXPECT_THAT(site.source.log(), testing::Not(testing::HasSubstr("out of touch")));
}

}  // namespace
}  // namespace lockstep::test::races
