// The frames that a follower signs in case the leader's do not arrive.

#include <gmock/gmock.h>

#include <map>

#include "core/marks/marks.h"
#include "core/tree/messages.h"
#include "lab/takeovers/test_site.h"

namespace lockstep::test::races {
namespace {

TEST(Spares, NoneIsPlayedWhileTheLeaderDoesItsJob) {
  Site site;
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(spares_played(site.edge), 0);
}

TEST(Spares, TheyBearTheLeadersNamesAndNumbersAndNeedNoTakeover) {
  Site sound;
  sound.finish();
  Site site;
  site.run_until(kTrouble);
  site.isolate(site.source);
  site.run_until(kTrouble + 15);
  site.cuts.clear();
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 0);
  EXPECT_GT(spares_played(site.edge), 5);
  ASSERT_EQ(site.edge.played.size(), sound.edge.played.size());
  for (size_t place = 0; place < site.edge.played.size(); ++place) {
    const Frame& frame = *site.edge.played[place];
    const Frame& leaders = *sound.edge.played[place];
    EXPECT_EQ(std::tie(frame.epoch, frame.number, frame.first_datagram, frame.stamp, frame.marks),
              std::tie(leaders.epoch, leaders.number, leaders.first_datagram, leaders.stamp,
                       leaders.marks));
    EXPECT_LT(std::chrono::abs(frame.deadline() - leaders.deadline()), 1ms);
  }
}

TEST(Spares, AFollowerThatIsRenewedWithItsOldSecretSignsThemUnderItsNewCertificate) {
  Site site;
  site.run_until(kTrouble - 100);
  Host& standby = site.standby.node;
  standby.replace_credentials(
      site.network.now,
      test_authority().admit("standby", Role::kSource, standby.links().credentials().secret,
                             kTestDate + 1s, kTestDate + (24h * 365)));
  site.run_until(kTrouble - 50);
  site.source.node.control().issue(
      site.network.now, ControlRecord::revocation(test_authority(), "standby", kTestDate));
  site.run_until(kTrouble + 50);
  site.isolate(site.source);
  site.run_until(kTrouble + 65);
  site.cuts.clear();
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_GT(spares_played(site.edge), 5);
}

TEST(Spares, ALeaderThatThawsAndTakesItsBacklogForNewMakesNoFrameLateOrTwice) {
  for (const bool counts_one_more : {false, true}) {
    Site site;
    constexpr Duration kFrozen = 300ms;
    site.source.arrivals = stuttering(kTrouble, kFrozen);
    const std::vector<Bytes> sent = site.source.input;
    if (counts_one_more) Writer(site.source.input[kTrouble + 3]).raw(encode_frames(2)[1]);
    site.run_until(kTrouble, -1ms);
    site.source.frozen_until = site.network.now + kFrozen;
    site.run_until(kTrouble + 50);
    site.source.input = sent;
    EXPECT_EQ(site.finish(), Site::every_frame()) << counts_one_more;
    const auto uneven = std::ranges::adjacent_find(site.edge.played, [](auto& one, auto& next) {
      return std::chrono::abs(next->capture - one->capture - kFrameTime) > 2ms;
    });
    EXPECT_EQ(uneven, site.edge.played.end()) << counts_one_more;
  }
}

TEST(Spares, ThoseOfAFollowerThatHasRestartedArePlayedWhateverEpochItPicks) {
  for (const std::string name : {"one", "two", "three", "four", "five", "six"}) {
    Site site;
    site.isolate(site.standby);
    site.run_until(75);
    auto follower = std::make_unique<Machine>(site.network, name, Role::kSource);
    follower->input = site.source.input;
    follower->arrivals = [](int frame) { return frame < 75 ? std::nullopt : on_time(frame - 75); };
    follower->join({site.source.address});
    site.run_until(200);
    follower = restart(std::move(follower), name);
    follower->input = site.source.input;
    follower->arrivals = [](int frame) {
      return frame < 200 ? std::nullopt : on_time(frame - 200);
    };
    site.run_until(kTrouble);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame()) << name;
    EXPECT_GT(spares_played(site.edge), 10) << name;
  }
}

TEST(Spares, ALeaderThatOnlyTricklesCostsNoFrame) {
  for (const int one_in : {2, 4, 20}) {
    Site site;
    site.run_until(kTrouble);
    site.drops = [&, count = 0](const Datagram& sent) mutable {
      return sent.from == site.source.address && is_large(sent) && ++count % one_in != 0;
    };
    EXPECT_EQ(site.finish(), Site::every_frame()) << one_in;
  }
}

TEST(Spares, NobodyTakesThoseOfAFollowerThatIsItselfDeaf) {
  Site site;
  site.run_until(kTrouble);
  site.drops = [&](const Datagram& sent) {
    return sent.to == site.standby.address && is_large(sent);
  };
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 0);
  EXPECT_EQ(spares_played(site.edge), 0);
}

TEST(Spares, ALeaderThatCannotCountItsLossDoesNotUseTheirNumbersAgain) {
  Site site;
  site.source.arrivals =
      losing([](int frame) { return frame >= kTrouble && frame < kTrouble + 20; });
  site.source.new_sender_at = kTrouble + 20;
  Machine other_edge{site.network, "other-edge", Role::kEdge};
  // With this one the leader has half of the roll, and keeps the lease.
  Machine voter{site.network, "voter", Role::kEdge};
  for (Machine* edge : {&other_edge, &voter}) edge->join({site.source.address});
  site.run_until(kTrouble - 10);
  for (const Machine* one : {&site.source, &other_edge, &voter}) {
    for (const Machine* other : {&site.standby, &site.relay, &site.edge})
      site.cuts.emplace_back(one, other);
  }
  site.finish();
  ASSERT_GT(spares_played(site.edge), 0);
  ASSERT_TRUE(other_edge.played.back()->capture > site.edge.played.back()->capture - 1s);
  std::map<std::pair<Epoch, FrameNumber>, Bytes> named;
  for (const Machine* edge : {&site.edge, &other_edge}) {
    for (const FramePtr& frame : edge->played) {
      const auto [entry, is_new] = named.try_emplace({frame->epoch, frame->number}, frame->bytes);
      EXPECT_TRUE(entry->second == frame->bytes) << frame->number;
    }
  }
}

TEST(Takeover, TheSignedEpochFitsARoutedMessage) {
  Site site;
  site.source.input = site.standby.input =
      ts::TestStream(
          {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .mux_bps = 3'000'000})
          .frames(800);
  site.standby.arrivals = [](int frame) { return *on_time(frame) + 300ms; };
  site.run_until(600);
  site.isolate(site.source);
  site.run_until(750);
  const SignedEpoch& held = *site.edge.node.feed()->signed_epoch();
  ASSERT_TRUE(held.epoch_start.body.landmark);
  ASSERT_GE(held.beacon.body.samples.size(), 9);
  // Longer names, and the larger numbers of a feed that has run for long, need the rest.
  EXPECT_LE(encode_message(TreeMessage::kShow, held).size() + (2 * kMaxNameBytes) + 40,
            kShownEpochBytes);
}

TEST(Padding, ItIsLeftOffTheWireAndPlayedAllTheSameFromEitherSource) {
  Site site;
  site.source.input = site.standby.input = ts::TestStream({.frame_ticks = ts::kTicksPerSecond / 50,
                                                           .picture_bytes = 5000,
                                                           .keyframe_bytes = 5000,
                                                           .mux_bps = 5'000'000})
                                               .frames(kFrames);
  size_t wire_bytes = 0;
  site.run_until(kTrouble - 100);
  site.drops = [&](const Datagram& sent) {
    if (sent.to == site.edge.address) wire_bytes += sent.bytes.size();
    return false;
  };
  site.run_until(kTrouble);
  // Half of the 1.25 MB in those two seconds is padding.
  EXPECT_LT(wire_bytes, 750'000);
  const Beacon beacon = site.edge.node.feed()->signed_epoch()->beacon.body;
  EXPECT_LT(beacon.bits_per_second, 2.7e6);
  EXPECT_NEAR(beacon.full_bps(), 5.1e6, 0.1e6);
  site.isolate(site.source);
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_GT(spares_played(site.edge), 0);
}

}  // namespace
}  // namespace lockstep::test::races
