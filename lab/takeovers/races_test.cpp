// Whole nodes on a network without loss, so that a race can be run at every instant.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "core/egress/rtp_numbering.h"
#include "core/hls/packager.h"
#include "core/marks/marks.h"
#include "core/ts/test_stream.h"
#include "lab/virtual/test_node.h"

namespace lockstep {
namespace {

constexpr Duration kFrameTime = 20ms;
/// The frame at which a test's trouble begins, when all have long been playing.
constexpr int kTrouble = 400;
constexpr int kFrames = kTrouble + 150;

/// When the encoder's frame reaches a source, from the start; nothing if it is lost.
using Arrivals = std::function<std::optional<Duration>(int frame)>;

std::optional<Duration> on_time(int frame) { return frame * kFrameTime; }

/// Frames from `first` on are held up for `span`, and then come at once.
Arrivals stuttering(int first, Duration span) {
  return [=](int frame) {
    return std::max(frame * kFrameTime, frame < first ? 0ms : (first * kFrameTime) + span);
  };
}

Arrivals losing(const std::function<bool(int)>& is_lost) {
  return [=](int frame) { return is_lost(frame) ? std::nullopt : on_time(frame); };
}

std::vector<Bytes> encode_frames(std::uint64_t seed, std::chrono::seconds first_stamp = 10s) {
  return ts::TestStream({.first_dts = first_stamp.count() * ts::kTicksPerSecond,
                         .frame_ticks = ts::kTicksPerSecond / 50,
                         .picture_bytes = 1500,
                         .keyframe_bytes = 4000,
                         .seed = seed})
      .frames(kFrames);
}

bool is_large(const test::Datagram& datagram) { return datagram.bytes.size() > 900; }

class Machine final : public test::TestNode {
 public:
  Machine(test::TestNetwork& test_network, const std::string& name, Role role,
          std::optional<Address> own_address = {})
      : TestNode(test_network, own_address ? *own_address : test_network.new_address(),
                 {.settings = {.region = "here"},
                  .credentials = test::test_credentials(name, role),
                  .seed = test::seed_of(own_address ? name + " again" : name),
                  .feeds = {{.standby = name == "standby"}}}) {}

  void join(std::vector<Address> addresses) { node.set_join(std::move(addresses)); }
  [[nodiscard]] size_t count(std::string_view name) const {
    return std::ranges::count(events, name, &Event::name);
  }

  std::vector<Bytes> input;
  Arrivals arrivals = on_time;
  /// As RTP and SRT do.
  bool is_told_of_loss = false;
  /// The frame before which the transport reports a new sender, as RTP does after a silence.
  std::optional<int> new_sender_at;
  std::vector<FramePtr> played;

 private:
  LocalTime read_input(LocalTime now) override {
    for (; next_frame_ < std::ssize(input); ++next_frame_) {
      const std::optional<Duration> after = arrivals(next_frame_);
      if (!after && is_told_of_loss) node.feed()->input().handle_loss(now);
      if (!after) continue;
      if (started + *after > now) return started + *after;
      if (next_frame_ == new_sender_at) node.feed()->input().handle_restart(now, {});
      node.feed()->input().handle_bytes(now, started + *after, input[next_frame_]);
    }
    return kNever;
  }

  void play(const std::string& /*feed*/, const FramePtr& frame) override {
    played.push_back(frame);
  }

  int next_frame_ = 0;
};

struct Site {
  Site() {
    source.input = standby.input = encode_frames(1);
    for (Machine* machine : {&source, &standby, &relay, &edge}) {
      std::vector<Address> servers{source.address, standby.address, relay.address};
      std::erase(servers, machine->address);
      machine->join(std::move(servers));
    }
    network.one_way = 2ms;
    network.tamper = [this](test::Datagram& datagram) {
      const auto joins = [&](const Machine& one) {
        return datagram.from == one.address || datagram.to == one.address;
      };
      if (joins(source)) datagram.delay = source_distance;
      if (drops && drops(datagram)) return false;
      return std::ranges::none_of(
          cuts, [&](const auto& cut) { return joins(*cut.first) && joins(*cut.second); });
    };
  }

  void run_until(int frame, Duration after = {}) {
    network.run_for(started_at + frame * kFrameTime + after - network.now);
  }
  void isolate(const Machine& machine) { cuts.emplace_back(&machine, &machine); }

  /// Runs to the end, and returns the places in the source's input of what the edge played from
  /// just before the trouble on.
  std::vector<int> finish() {
    run_until(kFrames, 1500ms);
    std::vector<int> places;
    for (const FramePtr& frame : edge.played) {
      const auto place = std::ranges::find(source.input, frame->bytes) - source.input.begin();
      if (place >= kFirstJudged && place < kEndJudged) places.push_back(static_cast<int>(place));
    }
    return places;
  }
  static std::vector<int> every_frame() {
    std::vector<int> places(kEndJudged - kFirstJudged);
    std::iota(places.begin(), places.end(), kFirstJudged);
    return places;
  }

  static constexpr int kFirstJudged = kTrouble - 50;
  static constexpr int kEndJudged = kFrames - 10;

  test::TestNetwork network;
  LocalTime started_at = network.now;
  Machine source{network, "source", Role::kSource};
  Machine standby{network, "standby", Role::kSource};
  Machine relay{network, "relay", Role::kRelay};
  Machine edge{network, "edge", Role::kEdge};
  Duration source_distance = 2ms;
  std::function<bool(const test::Datagram&)> drops;
  std::vector<std::pair<const Machine*, const Machine*>> cuts;
};

TEST(Takeover, TheStandbySuppliesWhatTheLeadersInputLost) {
  for (const int lost : {1, 2, 5, 11, 12, 13, 14, 20}) {
    Site site;
    site.source.arrivals =
        losing([=](int frame) { return frame >= kTrouble && frame < kTrouble + lost; });
    EXPECT_EQ(site.finish(), Site::every_frame()) << lost;
    EXPECT_EQ(site.standby.count("epoch"), 0) << lost;
  }
}

TEST(Takeover, ALeaderWhoseInputDiesGivesWayAtNoCost) {
  Site site;
  site.source.arrivals = losing([](int frame) { return frame >= kTrouble; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 1);
  EXPECT_EQ(site.source.count("epoch"), 1);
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

TEST(Takeover, OfTwoSourcesThatStartAtOneInstantOneGivesWay) {
  test::TestNetwork network;
  Machine one{network, "one", Role::kSource};
  Machine other{network, "other", Role::kSource};
  one.join({other.address});
  other.join({one.address});
  network.run_for(10s);
  EXPECT_LE(one.count("epoch") + other.count("epoch"), 4);
  EXPECT_EQ(one.status().epoch, other.status().epoch);
}

/// Stands for `before` after a restart that kept its disk.
std::unique_ptr<Machine> restart(std::unique_ptr<Machine> before, const std::string& name) {
  test::TestNetwork& network = before->network;
  const Role role = before->status().role;
  const Address address = before->address;
  const Bytes memory = before->node.take_unsaved_memory().value();
  before.reset();
  auto after = std::make_unique<Machine>(network, name, role, address);
  after->node.restore_memory(memory);
  return after;
}

TEST(Memory, AnEdgeWhoseOnlyJoinRelayIsDeadFindsTheServersThatItKnew) {
  Site site;
  auto edge = std::make_unique<Machine>(site.network, "other-edge", Role::kEdge);
  edge->join({site.relay.address});
  site.run_until(kTrouble - 200);
  site.isolate(site.relay);
  edge = restart(std::move(edge), "other-edge");
  edge->join({site.relay.address});
  site.run_until(kFrames);
  EXPECT_FALSE(edge->played.empty());
}

TEST(Memory, ASourceThatRestartsCutOffResumesItsTimeline) {
  for (const bool edge_restarts_too : {false, true}) {
    test::TestNetwork network;
    auto source = std::make_unique<Machine>(network, "source", Role::kSource);
    auto edge = std::make_unique<Machine>(network, "edge", Role::kEdge);
    source->input = encode_frames(1);
    edge->join({source->address});
    network.run_for(6s);
    const Frame last = *edge->played.back();

    network.loss = 1;
    source = restart(std::move(source), "source");
    source->input = encode_frames(2);
    if (edge_restarts_too) edge = restart(std::move(edge), "edge");
    network.run_for(4s);
    EXPECT_EQ(source->count("epoch"), 0);
    network.loss = 0;
    network.run_for(7s);

    const Frame& next = *edge->played.back();
    EXPECT_EQ(source->count("epoch"), 1);
    EXPECT_GT(next.epoch, last.epoch);
    EXPECT_GT(next.number, last.number + 400);
    EXPECT_GT(next.first_datagram, last.first_datagram);
    EXPECT_NEAR(to_seconds(next.capture - last.capture), 10, 2);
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

TEST(Takeover, TwoInputsThatKeepLosingCostNoFrameAndNoTakeover) {
  Site site;
  site.source.arrivals = losing([](int frame) { return frame >= kTrouble && frame % 30 == 10; });
  site.standby.arrivals = losing([](int frame) { return frame >= kTrouble && frame % 30 == 25; });
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.source.count("epoch") + site.standby.count("epoch"), 1);
}

TEST(Takeover, ASourceThatHasJustGivenWayCanCarryOnFromItsOwnFrames) {
  Site site;
  site.run_until(kTrouble);
  // The new leader's record gets through, and none of its frames.
  site.drops = [&](const test::Datagram& sent) {
    return sent.from == site.standby.address && is_large(sent);
  };
  site.source.frozen_until = site.network.now + 350ms;
  ASSERT_TRUE(site.network.run_until([&] { return site.source.count("standby") > 0; }, 400ms));
  site.isolate(site.standby);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, AStandbyThatIsIsolatedWhileTheEncoderStuttersDoesNotLead) {
  for (Duration after = 0ms; after < 300ms; after += 12ms) {
    Site site;
    site.source_distance = 25ms;
    site.source.arrivals = site.standby.arrivals = stuttering(kTrouble, 200ms);
    site.run_until(kTrouble, after);
    site.isolate(site.standby);
    site.run_until(kTrouble + 80);
    site.cuts.clear();
    EXPECT_EQ(site.finish(), Site::every_frame()) << to_ms(after);
    EXPECT_EQ(site.standby.count("epoch"), 0) << to_ms(after);
  }
}

TEST(Takeover, AStandbyThatReachesOnlyWellFedEdgesDoesNotLead) {
  Site site;
  site.isolate(site.relay);
  site.run_until(kTrouble);
  site.cuts.emplace_back(&site.source, &site.standby);
  site.run_until(kFrames);
  EXPECT_EQ(site.standby.count("epoch"), 0);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, NoPictureIsPlayedTwiceWhenTwoSourcesTimeItDifferently) {
  for (Duration late = 40ms; late < 240ms; late += 40ms) {
    Site site;
    // The standby never hears the leader's last frames, and cannot count on across its own hole.
    site.standby.arrivals = [=](int frame) -> std::optional<Duration> {
      if (frame >= kTrouble - 16 && frame < kTrouble - 2) return std::nullopt;
      return (frame * kFrameTime) + (frame >= kTrouble - 2 ? late : 0ms);
    };
    site.isolate(site.relay);
    site.run_until(kTrouble - 20);
    site.cuts.emplace_back(&site.source, &site.standby);
    site.run_until(kTrouble + 8);
    site.isolate(site.source);
    const std::vector<int> played = site.finish();
    EXPECT_EQ(std::ranges::adjacent_find(played, std::greater_equal{}), played.end())
        << to_ms(late);
    EXPECT_EQ(played.back(), Site::kEndJudged - 1);
  }
}

TEST(Takeover, NoFrameIsLostWhenOnlyTheStandbysInputCameInABurst) {
  Site site;
  site.standby.arrivals = stuttering(kTrouble - 8, 200ms);
  site.run_until(kTrouble);
  site.isolate(site.source);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, GoingBackForFramesIsNotTakenForAClashOfNumbers) {
  for (int last = kTrouble; last < kTrouble + 10; ++last) {
    Site site;
    site.run_until(last - 12);
    site.drops = [&](const test::Datagram& sent) {
      return sent.to == site.standby.address && is_large(sent);
    };
    site.run_until(last);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame()) << last;
    EXPECT_EQ(site.standby.count("epoch"), 1) << last;
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnWithTheSameEncoder) {
  Site site;
  site.run_until(kTrouble);
  site.isolate(site.source);
  ASSERT_EQ(site.finish(), Site::every_frame());
  const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
    return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size());
  };
  EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
}

/// The first RTP header of each picture that `edge` played, by its place in `input`.
std::map<int, io::RtpHeader> rtp_headers(const Machine& edge, const std::vector<Bytes>& input) {
  std::map<int, io::RtpHeader> headers;
  RtpNumbering numbering(kRtpPayloadBytes);
  for (const FramePtr& frame : edge.played) {
    const auto place = static_cast<int>(std::ranges::find(input, frame->bytes) - input.begin());
    headers[place] = numbering.header(*frame, 0);
  }
  return headers;
}

TEST(Takeover, TwinsThatPlayAPictureFromDifferentSourcesGiveItOneRtpHeader) {
  // The phase changes every 73 frames, and the leader may be lost at any point between.
  for (int lost_at = kTrouble - 80; lost_at < kTrouble; lost_at += 9) {
    Site site;
    Machine twin(site.network, "twin", Role::kEdge);
    twin.join({site.source.address});
    // The encoder's clock is slow, and the standby's input shifts just as the leader is lost.
    site.source.arrivals = [](int frame) { return frame * (kFrameTime + 2us); };
    site.standby.arrivals = [&](int frame) {
      return *site.source.arrivals(frame) + (frame < lost_at ? 500us : 0us);
    };
    site.run_until(lost_at);
    for (const Machine* other : {&site.standby, &site.relay, &site.edge}) {
      site.cuts.emplace_back(&site.source, other);
      site.cuts.emplace_back(&twin, other);
    }
    site.run_until(lost_at + 140);
    ASSERT_NE(twin.played.back()->epoch, site.edge.played.back()->epoch);
    const auto one = rtp_headers(site.edge, site.source.input);
    const auto other = rtp_headers(twin, site.source.input);
    for (int place = lost_at - 10; place < lost_at + 70; ++place) {
      ASSERT_EQ(one.at(place), other.at(place)) << lost_at << " " << place;
    }
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnWhenTheStandbyHasSeenBeaconsButNoFrame) {
  for (int lost_at = kTrouble; lost_at < kTrouble + 5; ++lost_at) {
    Site site;
    // The beacons are small, and no frame fits in a small packet.
    site.drops = [&](const test::Datagram& sent) {
      return sent.to == site.standby.address && is_large(sent);
    };
    site.run_until(lost_at);
    site.isolate(site.source);
    ASSERT_EQ(site.finish(), Site::every_frame()) << lost_at;
    ASSERT_EQ(site.standby.count("epoch"), 1);
    const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
      return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size());
    };
    EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnAfterAPauseInWhichTheLeaderWasLost) {
  constexpr int kNeverMade = 130;
  ts::TestStream stream(
      {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .keyframe_bytes = 4000});
  std::vector<Bytes> frames = stream.frames(kTrouble);
  for (int index = 0; index < kNeverMade; ++index) stream.drop_frame();
  std::ranges::move(stream.frames(kFrames - kTrouble), std::back_inserter(frames));

  // The standby's input loses a picture just before it leads, which is no reason for a hole here.
  for (const bool loses_later : {false, true}) {
    Site site;
    site.source.input = site.standby.input = frames;
    const Arrivals paused = [](int frame) {
      return on_time(frame < kTrouble ? frame : frame + kNeverMade);
    };
    site.source.arrivals = paused;
    site.standby.new_sender_at = kTrouble;
    site.standby.arrivals = [&](int frame) {
      return loses_later && frame == kTrouble + 5 ? std::nullopt : paused(frame);
    };
    site.run_until(kTrouble + kNeverMade - 24);
    site.isolate(site.source);
    site.run_until(kFrames + kNeverMade);
    const auto cut =
        std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
    ASSERT_NE(cut, site.edge.played.end());
    ASSERT_TRUE(cut[0]->bytes == frames[kTrouble - 1] && cut[1]->bytes == frames[kTrouble]);
    EXPECT_EQ(cut[1]->first_datagram, cut[0]->first_datagram + datagrams_for(cut[0]->bytes.size()));
    for (const Event& event : site.edge.events) {
      EXPECT_THAT(event.message, testing::Not(testing::HasSubstr("skipped frames 400")));
    }
  }
}

TEST(Takeover, TheCountOfDatagramsGoesOnPastAnEpochThatHadNoInput) {
  // The standby moves above that epoch, or by chance follows it and may then miss some pictures.
  for (int run = 0; run < 8; ++run) {
    Site site;
    site.source.arrivals = site.standby.arrivals = [](int frame) {
      return (frame * kFrameTime) + (frame < kTrouble ? 0ms : 5000ms);
    };
    site.run_until(100);
    Machine idle(site.network, fmt::format("idle-{}", run), Role::kSource);
    Machine its_edge(site.network, "other-edge", Role::kEdge);
    idle.join({site.source.address, site.relay.address});
    its_edge.join({idle.address});
    site.run_until(kTrouble, 500ms + (run * 40ms));
    for (const Machine* other : {&site.source, &site.standby, &site.relay, &site.edge}) {
      site.cuts.emplace_back(&idle, other);
      site.cuts.emplace_back(&its_edge, other);
    }
    site.isolate(site.source);
    site.run_until(kTrouble, 4100ms);
    ASSERT_EQ(idle.count("epoch"), 1);
    ASSERT_EQ(site.standby.count("epoch"), 1);
    site.cuts.clear();
    site.isolate(site.source);
    site.run_until(kFrames, 7s);
    ASSERT_EQ(site.edge.played.back()->bytes, site.source.input.back()) << run;
    const auto jumps = [&](const FramePtr& frame, const FramePtr& next) {
      return next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size()) &&
             std::ranges::find(site.source.input, frame->bytes)[1] == next->bytes;
    };
    EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end()) << run;
  }
}

TEST(Takeover, NoCountJumpsWhenTheLeaderMeetsASourceThatLedWithAnEmptyDisk) {
  Site site;
  site.run_until(kTrouble - 250);
  Machine newcomer(site.network, "newcomer", Role::kSource);
  newcomer.input = encode_frames(2);
  site.run_until(kTrouble);
  ASSERT_EQ(newcomer.count("epoch"), 1);
  newcomer.join({site.source.address, site.relay.address});
  ASSERT_EQ(site.finish(), Site::every_frame());
  ASSERT_EQ(newcomer.status().epoch, site.source.status().epoch);
  const auto jumps = [](const FramePtr& frame, const FramePtr& next) {
    return next->number != frame->number + 1 ||
           next->first_datagram != frame->first_datagram + datagrams_for(frame->bytes.size()) ||
           marks_of(*next)->segment > marks_of(*frame)->segment + 1;
  };
  EXPECT_EQ(std::ranges::adjacent_find(site.edge.played, jumps), site.edge.played.end());
}

/// Runs to the end, and returns where viewers' segments and parts were cut, by frame.
std::map<FrameNumber, Bytes> cuts_played(Site& site) {
  site.finish();
  std::map<FrameNumber, Bytes> cuts;
  for (const FramePtr& frame : site.edge.played) {
    Marks marks = *marks_of(*frame);
    marks.date_offset_ms = 0;
    if (frame->number < Site::kEndJudged) cuts[frame->number] = encode(marks, frame->opening);
  }
  return cuts;
}

TEST(Takeover, ViewersCutsGoOnWithTheSameEncoder) {
  Site undisturbed;
  const auto expected = cuts_played(undisturbed);
  for (int fails_at = kTrouble - 60; fails_at < kTrouble; fails_at += 7) {
    Site site;
    site.run_until(fails_at);
    site.isolate(site.source);
    EXPECT_TRUE(cuts_played(site) == expected) << fails_at;
    EXPECT_EQ(site.standby.count("epoch"), 1);
  }
}

TEST(Takeover, ViewersCutsGoOnAfterFramesThatWereTooOldToSend) {
  Site undisturbed;
  const auto expected = cuts_played(undisturbed);
  Site site;
  site.run_until(kTrouble - 60);
  site.isolate(site.source);
  site.standby.frozen_until = site.network.now + 1300ms;
  const auto cuts = cuts_played(site);
  EXPECT_LT(cuts.size(), expected.size());
  EXPECT_TRUE(cuts.contains(kTrouble + 100));
  EXPECT_TRUE(std::ranges::includes(expected, cuts));
}

TEST(Takeover, AnotherEncoderTakesOverAtAKeyframe) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble);
  site.isolate(site.source);
  site.finish();
  const auto cut = std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
  ASSERT_NE(cut, site.edge.played.end());
  EXPECT_EQ(cut[1]->bytes, site.standby.input[kTrouble + 20]);
  EXPECT_TRUE(cut[1]->traits.keyframe);
  EXPECT_TRUE(cut[1]->traits.discontinuity);
  EXPECT_GT(cut[1]->first_datagram, cut[0]->first_datagram + datagrams_for(cut[0]->bytes.size()));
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

/// The edge stays with the source, while the standby leads the relay. Returns the first frame that
/// the edge plays of the standby's, and the one before.
std::pair<Frame, Frame> heal_a_split(Site& site, int heals_at) {
  site.run_until(kTrouble - 100);
  for (const Machine* one : {&site.source, &site.edge}) {
    for (const Machine* other : {&site.standby, &site.relay}) site.cuts.emplace_back(one, other);
  }
  site.run_until(heals_at);
  site.cuts.clear();
  site.finish();
  const auto cut = std::ranges::adjacent_find(site.edge.played, std::not_equal_to{}, &Frame::epoch);
  if (cut == site.edge.played.end()) throw std::runtime_error("the edge kept to one epoch");
  return {*cut[0], *cut[1]};
}

TEST(Takeover, TheLosingSideOfASplitChangesEncoderAtAKeyframe) {
  for (int heals_at = kTrouble; heals_at < kTrouble + 60; heals_at += 13) {
    Site site;
    site.standby.input = encode_frames(2);
    const auto [last, first] = heal_a_split(site, heals_at);
    EXPECT_TRUE(first.traits.keyframe) << heals_at;
    EXPECT_LT(first.capture - last.capture, 60 * kFrameTime + 10ms) << heals_at;
    EXPECT_GT(site.edge.count("gap"), 0) << heals_at;
  }
}

TEST(Takeover, WithOneEncoderTheLosingSideOfASplitWaitsForNothing) {
  Site site;
  const auto [last, first] = heal_a_split(site, kTrouble);
  EXPECT_FALSE(first.traits.keyframe);
  EXPECT_EQ(first.number, last.number + 1);
  EXPECT_EQ(site.finish(), Site::every_frame());
}

TEST(Takeover, AnotherEncoderThatIsCutOffAsItLeadsUnseatsNobodyOnItsReturn) {
  Site site;
  site.standby.input = encode_frames(2);
  site.run_until(kTrouble + 16);
  site.source.frozen_until = site.network.now + 400ms;
  site.drops = [&](const test::Datagram& sent) {
    const bool concerns_it = sent.from == site.standby.address || sent.to == site.standby.address;
    return concerns_it && site.standby.count("epoch") > 0;
  };
  site.run_until(kTrouble + 100);
  site.drops = {};
  EXPECT_EQ(site.finish(), Site::every_frame());
  EXPECT_EQ(site.standby.count("epoch"), 1);
}

TEST(Takeover, AStandbyThatLeadsLateInAStutterNumbersPicturesAsTheLeaderDoes) {
  for (const int lost : {0, 1, 3}) {
    Site site;
    site.source.arrivals = stuttering(kTrouble + 5, 1800ms);
    site.standby.arrivals = [&](int frame) {
      const bool is_lost = frame >= kTrouble + 4 - lost && frame < kTrouble + 4;
      return is_lost ? std::nullopt : site.source.arrivals(frame);
    };
    site.run_until(kTrouble);
    site.cuts = {{&site.source, &site.standby}, {&site.source, &site.relay}};
    site.cuts.emplace_back(&site.source, &site.edge);
    site.finish();
    ASSERT_EQ(site.standby.count("epoch"), 1);
    const Frame& first = *site.edge.played.front();
    const Frame& last = *site.edge.played.back();
    ASSERT_NE(first.epoch, last.epoch);
    const auto from = std::ranges::find(site.source.input, first.bytes);
    const auto to = std::ranges::find(site.source.input, last.bytes);
    EXPECT_EQ(last.number - first.number, to - from) << site.edge.log();
    if (lost > 0) continue;
    DatagramNumber datagram = first.first_datagram;
    for (const Bytes& frame : std::span(from, to)) datagram += datagrams_for(frame.size());
    EXPECT_EQ(last.first_datagram, datagram);
  }
}

TEST(Takeover, PicturesThatTheEncoderNeverMadeAreNoGap) {
  constexpr int kNeverMade = 25;
  ts::TestStream stream(
      {.frame_ticks = ts::kTicksPerSecond / 50, .picture_bytes = 1500, .keyframe_bytes = 4000});
  std::vector<Bytes> frames = stream.frames(kTrouble);
  for (int index = 0; index < kNeverMade; ++index) stream.drop_frame();
  std::ranges::move(stream.frames(kFrames - kTrouble), std::back_inserter(frames));

  // In the second case the standby does not know that the leader has gone on after the pause.
  for (const bool leader_dies : {true, false}) {
    Site site;
    site.source.input = site.standby.input = frames;
    site.source.arrivals = site.standby.arrivals = [](int frame) {
      return on_time(frame < kTrouble ? frame : frame + kNeverMade);
    };
    site.run_until(kTrouble + kNeverMade - 2);
    site.cuts = {{&site.source, &site.standby}, {&site.source, &site.relay}};
    if (leader_dies) site.isolate(site.source);
    site.run_until(kTrouble + kNeverMade + 10);
    site.isolate(site.source);
    EXPECT_EQ(site.finish(), Site::every_frame()) << leader_dies;
    EXPECT_EQ(site.standby.count("epoch"), 1);
    for (const Event& event : site.edge.events) {
      EXPECT_TRUE(event.name != "gap" || event.severity == Severity::kInfo) << event.message;
    }
  }
}

TEST(Contact, AnEdgeThatThawsDoesNotSayThatItLostContact) {
  for (const Duration freeze : {300ms, 450ms, 1000ms, 4000ms, 15000ms}) {
    Site site;
    site.network.one_way = 100ms;
    site.run_until(kTrouble - 100);
    // No answer waits in its socket at the thaw.
    const LocalTime thaw = site.network.now + 100ms + freeze;
    site.drops = [&](const test::Datagram& sent) {
      return sent.to == site.edge.address && site.network.now < thaw;
    };
    site.network.run_for(100ms);
    site.edge.frozen_until = thaw;
    site.network.run_for(freeze + 3s);
    EXPECT_EQ(site.edge.count("lost_contact"), 0) << site.edge.log();
    site.isolate(site.edge);
    site.network.run_for(2500ms);
    EXPECT_EQ(site.edge.count("lost_contact"), 1);
  }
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
}  // namespace lockstep
