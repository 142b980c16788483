// A feed's slate, from its file to frames, in virtual time.

#include "core/source/slate_switch.h"

#include <gmock/gmock.h>

#include "core/input/legs.h"
#include "core/ts/counter.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr ts::Ticks kStep = ts::kTicksPerSecond / 50;
constexpr Duration kFrameTime = 20ms;

std::vector<Bytes> clip_of(size_t pictures) {
  return ts::TestStream(
             {.frame_ticks = kStep, .picture_bytes = 500, .keyframe_bytes = 2000, .seed = 9})
      .frames(pictures);
}

/// A leading source's way from its legs to its intake.
struct Leader : ts::FrameCollector {
  void wait_until(LocalTime time) {
    now = time;
    framer.advance(now);
    for (next = std::max(next, intake.begin_serial()); intake.holds(next) && intake[next].ended;
         ++next) {
      const Intake::Piece& piece = intake[next];
      cuts.push_back({piece.capture, piece.bytes, piece.traits, piece.follows_loss});
    }
  }
  [[nodiscard]] InputStatus status() const { return slate.describe(framer.status(now)); }

  LocalTime now{1000s};
  ts::EventCollector events;
  Intake intake;
  SlateSwitch slate{intake, events};
  Framer framer{slate, events};
  Intake::Serial next = 0;
};

/// The parameter is the clip's length in pictures.
class Slate : public testing::TestWithParam<size_t> {
 protected:
  /// Pictures in a row of the match, or of the slate.
  struct Stretch {
    bool is_slate = false;
    int pictures = 0;
  };
  enum class Encoder : std::uint8_t { kWell, kSilent, kPadding };

  void run(Duration length, Encoder encoder, bool is_on = false) {
    SlateSwitch& slate = test_.slate;
    slate.set_clip(clip_);
    slate.hold(is_on && clip_);
    for (Duration passed{}; passed < length; passed += 5ms) {
      if (passed % kFrameTime == 10ms) send(encoder);
      legs_.advance(test_.now, test_.framer);
      const size_t before = test_.cuts.size();
      test_.wait_until(test_.now);
      const bool is_due = is_on ? test_.cuts.size() > before || before == 0
                                : before > 0 && !slate.has_pictures(test_.now, 1s);
      if (is_due && clip_ && !slate.is_up()) slate.raise(test_.now, test_.now, kLongAgo);
      slate.advance(test_.now, 800ms, longest_wait_);
      test_.wait_until(test_.now + 5ms);
    }
  }

  Duration longest_wait_{};

  void send(Encoder encoder) {
    Bytes frame = match_.next_frame();
    match_pictures_.insert(ts::picture_of(frame));
    if (encoder == Encoder::kSilent) return;
    if (encoder == Encoder::kPadding) {
      frame = {ts::kSyncByte, 0x1f, 0xff, 0x10};
      frame.resize(ts::kPacketBytes);
    }
    legs_.add(test_.now, 0,
              {.arrived = test_.now,
               .bytes = frame,
               .join = std::exchange(join_, Join::kFollows),
               .may_hide_loss = true});
  }

  /// Each must open with a keyframe at a cut, and then lack nothing.
  std::vector<Stretch> stretches() {
    EXPECT_THAT(test_.having(&FrameTraits::damaged), IsEmpty());
    std::vector<Stretch> all;
    ts::Ticks last = 0;
    bool is_cut = true;
    for (const ts::FrameCollector::Cut& cut : test_.cuts) {
      is_cut |= cut.traits.discontinuity;
      const std::string picture = ts::picture_of(cut.bytes);
      if (picture.empty()) continue;
      const bool is_slate = !match_pictures_.contains(picture);
      const bool opens = all.empty() || all.back().is_slate != is_slate;
      const ts::Ticks stamp = ts::pes_start(ts::Packet(cut.bytes)).value().dts.value();
      EXPECT_EQ(std::exchange(is_cut, false), opens) << all.size();
      const bool is_keyframe =
          (stamp - match_.shape.first_dts) / kStep % match_.shape.keyframe_every == 0;
      EXPECT_TRUE(opens ? is_keyframe : stamp == last + kStep) << all.size();
      EXPECT_FALSE(cut.follows_loss) << all.size();
      if (opens) all.push_back({is_slate});
      ++all.back().pictures;
      last = stamp;
    }
    return all;
  }

  static auto shows(bool is_slate, int least, int most) {
    return testing::FieldsAre(is_slate, testing::AllOf(testing::Ge(least), testing::Le(most)));
  }
  static auto match(int least, int most) { return shows(false, least, most); }
  static auto slate(int least, int most) { return shows(true, least, most); }

  ts::TestStream match_{{.frame_ticks = kStep, .picture_bytes = 900, .keyframe_bytes = 3000}};
  std::set<std::string> match_pictures_;
  Join join_ = Join::kNewSender;
  std::shared_ptr<const SlateClip> clip_ =
      std::make_shared<SlateClip>(SlateClip::of(ts::joined(clip_of(GetParam()))));
  Leader test_;
  Legs legs_{{"encoder"}, test_.events};
};

INSTANTIATE_TEST_SUITE_P(Pictures, Slate, testing::Values(4, 37, 499));

TEST_P(Slate, IsSilentWhileTheInputIsWell) {
  run(5s, Encoder::kWell);
  EXPECT_THAT(stretches(), ElementsAre(match(249, 250)));
  EXPECT_EQ(test_.status().legs.size(), 1);
  EXPECT_EQ(test_.events.count("slate") + test_.events.count("leg"), 0);
}

TEST_P(Slate, CoversEachFailureOfTheInput) {
  run(3s, Encoder::kWell);
  for (const Encoder failure : {Encoder::kSilent, Encoder::kPadding}) {
    run(42'200ms, failure);
    EXPECT_TRUE(test_.status().legs.back().plays_slate);
    run(5800ms, Encoder::kWell);
  }
  EXPECT_THAT(stretches(), ElementsAre(match(150, 150), slate(2079, 2081), match(270, 270),
                                       slate(2079, 2081), match(269, 270)));
  EXPECT_EQ(test_.events.count("slate_up"), 2);
  EXPECT_EQ(test_.events.count("slate_down"), 2);
}

TEST_P(Slate, GoesUpAtOnceByCommandAndDownAtTheNextKeyframe) {
  run(3s, Encoder::kWell);
  for (const Duration length : {200ms, 3200ms, 30'200ms}) {
    run(length, Encoder::kWell, true);
    run(1s, Encoder::kWell);
  }
  EXPECT_THAT(stretches(),
              ElementsAre(match(150, 150), slate(29, 31), match(30, 30), slate(179, 181),
                          match(30, 30), slate(1529, 1531), match(29, 30)));
  EXPECT_EQ(test_.events.count("leg_trouble"), 0);
}

TEST_P(Slate, IsFollowedByTheInputsTablesAndAMarkedKeyframe) {
  run(3s, Encoder::kWell);
  run(2s, Encoder::kWell, true);
  const auto since = std::ssize(test_.cuts);
  run(2s, Encoder::kWell);
  const auto first = std::find_if(test_.cuts.begin() + since, test_.cuts.end(), [&](auto& cut) {
    return match_pictures_.contains(ts::picture_of(cut.bytes));
  });
  ASSERT_NE(first, test_.cuts.end());
  EXPECT_TRUE(first->traits.keyframe);
  ts::Tables tables;
  ts::for_each_packet(first[-1].bytes, [&](const ts::Packet& one) { tables.add(one); });
  EXPECT_NE(tables.main_program(), nullptr);
  std::map<ts::Pid, ts::Counter> counters;
  for (auto cut = first - 1; cut != test_.cuts.end(); ++cut) {
    ts::for_each_packet(cut->bytes, [&](const ts::Packet& one) {
      EXPECT_NE(counters[one.pid()].add(one), ts::Counter::Step::kJump);
    });
  }
}

TEST_P(Slate, ThatIsOnFromTheStartLetsNoPictureOfTheInputBy) {
  run(4s, Encoder::kWell, true);
  EXPECT_THAT(stretches(), ElementsAre(slate(199, 200)));
}

TEST_P(Slate, StaysWhenItIsTurnedOffWithNoInput) {
  run(3s, Encoder::kWell);
  run(1s, Encoder::kWell, true);
  run(2s, Encoder::kSilent, true);
  run(2s, Encoder::kSilent);
  // A slate that may have to give way holds each picture for 50 ms, and must then hand it over.
  EXPECT_THAT(stretches(), ElementsAre(match(150, 150), slate(245, 250)));
  run(50ms, Encoder::kSilent);
  EXPECT_THAT(stretches(), ElementsAre(match(150, 150), slate(248, 250)));
}

TEST_P(Slate, ComesDownAtAFirstKeyframeThatHasWaitedForALoan) {
  longest_wait_ = 300ms;
  run(3s, Encoder::kWell);
  run(3s, Encoder::kSilent);
  const LocalTime arrived = test_.now;
  run(230ms, Encoder::kSilent);
  ASSERT_TRUE(test_.slate.is_up());
  test_.slate.note_skipped(0);
  test_.slate.begin_frame(test_.now, arrived, /*follows_loss=*/false);
  test_.slate.add_bytes(test_.now, ts::TestStream().next_frame(), /*keyframe=*/true);
  EXPECT_FALSE(test_.slate.is_up());
}

TEST_P(Slate, GivesWayToAFeedOfSoundAlone) {
  match_.shape.video_pid = ts::kNullPid;
  run(3s, Encoder::kWell);
  EXPECT_EQ(test_.events.count("slate_up"), 0);
  run(3s, Encoder::kWell, true);
  run(1s, Encoder::kWell);
  EXPECT_EQ(test_.events.count("slate_down"), 1);
}

TEST_P(Slate, MayBeReplacedOrRemovedWhileItIsUp) {
  run(1s, Encoder::kWell);
  run(1s, Encoder::kWell, true);
  clip_ = std::make_shared<SlateClip>(*clip_);
  run(1s, Encoder::kWell, true);
  EXPECT_TRUE(is_slate_up(test_.status().legs));
  clip_.reset();
  run(1s, Encoder::kWell, true);
  EXPECT_TRUE(match_pictures_.contains(ts::picture_of(test_.cuts.back().bytes)));
  EXPECT_THAT(test_.having(&FrameTraits::damaged), IsEmpty());
}

TEST_P(Slate, CountsOnInEveryPidFromRoundToRound) {
  SlatePlayer player(clip_, {});
  std::map<ts::Pid, ts::Counter> counters;
  ts::Ticks last_pcr = 0;
  for (size_t count = 0; count <= 3 * GetParam(); ++count) {
    ts::for_each_packet(player.take().bytes, [&](const ts::Packet& one) {
      EXPECT_NE(counters[one.pid()].add(one), ts::Counter::Step::kJump);
      if (const auto pcr = one.pcr()) {
        EXPECT_LT(std::exchange(last_pcr, *pcr), *pcr);
      }
    });
  }
  EXPECT_EQ(player.next_capture(), LocalTime{} + (3 * static_cast<int>(GetParam()) * kFrameTime));
}

TEST(SlateClip, ThatIsCutAnywhereKeepsItsWholePicturesFromAKeyframeOn) {
  const std::vector<Bytes> frames = clip_of(61);
  Bytes file = ts::joined({frames.begin() + 3, frames.end() - 1});
  file.insert(file.end(), frames.back().begin(), frames.back().begin() + 500);
  EXPECT_EQ(SlateClip::of(ByteView(file).subspan(77)).pictures.size(), 30);
}

TEST(SlateClip, ThatEndsAmongReorderedPicturesLastsUntilTheLastIsShown) {
  EXPECT_EQ(SlateClip::of(ts::joined(clip_of(2))).length, 4 * kStep);
}

TEST(SlateClip, SaysWhatIsWrongWithIt) {
  const std::vector<Bytes> frames = clip_of(20);
  const std::vector<std::pair<Bytes, std::string>> files{
      {{}, "not MPEG-TS"},
      {ts::joined(ts::TestStream({.frame_ticks = ts::kTicksPerSecond}).frames(3)), "under 5"},
      {Bytes(5000, 'x'), "not MPEG-TS"},
      {ts::joined(ts::TestStream({.video_pid = ts::kNullPid}).frames(20)), "no video"},
      {ts::joined({frames.begin() + 1, frames.end()}), "no keyframe"},
      {ts::joined({ts::joined(frames), ts::joined(frames)}), "time stamps"}};
  for (const auto& file : files) {
    EXPECT_THAT([&] { return SlateClip::of(file.first); },
                ThrowsMessage<std::runtime_error>(HasSubstr(file.second)));
  }
}

}  // namespace
}  // namespace lockstep::io
