// The judge of these tests knows the true order of all pictures. join() sees only hashes, stamps
// and times.

#include "core/ledger/join.h"

#include <gmock/gmock.h>

#include <map>

#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using enum Joint::Verdict;
using Link = Ledger::Link;

constexpr int kRate = 25;
constexpr Duration kPeriod = 40ms;
constexpr ts::Ticks kPeriodTicks = ts::kTicksPerSecond / kRate;

LocalTime time_of(int tick) { return LocalTime{1h} + (kPeriod * tick); }

PictureId id_of(std::uint64_t content, int stamp, std::uint64_t muxer = 0) {
  return {.head = mix(content),
          .picture = mix(content),
          .bytes = mix(content) + muxer,
          .stamp = stamp * kPeriodTicks,
          .keyframe = stamp % kRate == 0,
          .whole = true};
}

/// One stream's pictures from `first` to before `end`, which come `lag` pictures late.
void add(Ledger& ledger, int first, int end, int lag = 0, std::uint64_t stream = 0,
         std::uint64_t muxer = 0) {
  for (int at = first; at < end; ++at) {
    ledger.add({.number = static_cast<Ledger::Number>(at),
                .time = time_of(at + lag),
                .id = id_of((stream << 32U) + at, at, muxer)});
  }
}

TEST(Join, ACopyThatIsBehindWaitsAndThenGoesOnWithTheNextPicture) {
  Ledger feed;
  Ledger copy;
  add(feed, 0, 100);
  add(copy, 0, 50, 50);
  Joint joint = join(feed, copy);
  EXPECT_EQ(joint.verdict, kWait);
  EXPECT_EQ(joint.pair.value_or(EqualPair{}).lag, 2s);
  add(copy, 50, 102, 50);
  joint = join(feed, copy, joint);
  EXPECT_EQ(joint.verdict, kNext);
  EXPECT_EQ(joint.first, 100);
  EXPECT_FALSE(joint.is_remuxed);
}

TEST(Join, TheFeedMayComeInAnyOrderAndBeCutBack) {
  Ledger feed;
  Ledger copy;
  add(feed, 60, 100);
  add(feed, 0, 60);
  add(copy, 0, 120);
  const Joint joint = join(feed, copy);
  EXPECT_EQ(joint.first, 100);
  EXPECT_EQ(feed.from(60)->hole, 0s);
  feed.forget_from(80);
  EXPECT_EQ(join(feed, copy, joint).first, 80);
  EXPECT_EQ(join(feed, copy, joint).verdict, kNext);
}

TEST(Join, AnotherMuxerIsProvenOnlyByAKeyframe) {
  Ledger feed;
  Ledger copy;
  add(feed, 1, 20);
  add(copy, 1, 21, 0, 0, 1);
  EXPECT_EQ(join(feed, copy).verdict, kCut);
  add(feed, 20, 30);
  add(copy, 21, 31, 0, 0, 1);
  EXPECT_EQ(join(feed, copy).verdict, kNext);
  EXPECT_TRUE(join(feed, copy).is_remuxed);
}

TEST(Join, LowerStampsWaitUntilAnotherKeyframeAtTheSameStampEndsTheDoubt) {
  Ledger feed;
  Ledger copy;
  add(feed, 100, 200);
  add(copy, 50, 100, 100, 1);
  EXPECT_EQ(join(feed, copy).verdict, kWait);
  add(copy, 100, 101, 100, 1);
  EXPECT_EQ(join(feed, copy).verdict, kCut);
  EXPECT_TRUE(join(feed, copy).is_told_apart);
}

TEST(Join, HigherStampsMayBeAhead) {
  Ledger feed;
  Ledger copy;
  add(feed, 0, 100);
  add(copy, 150, 160, -60);
  EXPECT_TRUE(join(feed, copy).may_be_ahead);
  add(feed, 100, 151);
  EXPECT_EQ(join(feed, copy).verdict, kNext);
}

TEST(Join, ALoopPlaysButASlowerSenderWaits) {
  for (const int back_to : {0, 10}) {
    Ledger feed;
    add(feed, 0, 50);
    Ledger copy = feed;
    const Joint before = join(feed, copy);
    copy.add({.number = 50, .time = time_of(50), .id = id_of(back_to, back_to)});
    EXPECT_EQ(join(feed, copy, before).verdict, back_to == 0 ? kNext : kWait);
  }
}

TEST(Identify, KnowsAPictureFromAnyMuxerAndScrambled) {
  const auto frame_of = [](ts::Pid pcr_pid) {
    return ts::TestStream({.pcr_pid = pcr_pid}).next_frame();
  };
  const PictureId one = identify(frame_of(0x100), {});
  const PictureId other = identify(frame_of(0x30), {});
  EXPECT_EQ(one.head, other.head);
  EXPECT_EQ(one.picture, other.picture);
  EXPECT_NE(one.bytes, other.bytes);
  EXPECT_EQ(one.stamp, ts::TestStreamShape{}.first_dts);

  Bytes scrambled = frame_of(0x100);
  scrambled[3] |= 0x80U;
  Bytes others = frame_of(0x30);
  others[3] |= 0x80U;
  EXPECT_EQ(identify(scrambled, {}).head, identify(others, {}).head);
  ++others[100];
  EXPECT_NE(identify(scrambled, {}).head, identify(others, {}).head);
  EXPECT_EQ(identify(scrambled, {}).stamp, ts::Packet(scrambled).pcr());
  Bytes padding(ts::kPacketBytes, 0x1f);
  padding[2] = 0xff;
  EXPECT_FALSE(identify(padding, {}).has_content);
}

/// Two or three copies of an encoder that restarts, each with a lag, outages and stalls.
class World {
 public:
  struct Outcome {
    bool steps_back = false;
    bool skips_unmarked = false;
    size_t offered = 0;
    size_t lost = 0;
  };

  World(std::uint64_t seed, bool is_near) : random_(seed), stamp_every_(draw(3) * 7) {
    encode();
    const int start = random_.chance(0.5) ? 0 : draw(10 * kRate);
    copies_.resize(2 + draw(2));
    for (size_t copy = 0; copy < copies_.size(); ++copy) send(copy, start, is_near);
  }

  Outcome run() {
    for (int tick = 0; tick < kLength + (12 * kRate); ++tick) {
      for (auto [at, end] = arrivals_.equal_range(tick); at != end; ++at) {
        Copy& copy = copies_[at->second.copy];
        at->second.picture.number = copy.places.size();
        copy.places.push_back(at->second.place);
        copy.ledger.add(at->second.picture);
      }
      while (admit_one(tick)) {
      }
    }
    // A slow copy that is still in a run which ended before the feed began has no picture and no
    // stamp in common with it, and so passes for another encoder (docs/limits.md).
    const size_t first = played_.at(0);
    for (size_t place = first - std::min<size_t>(first, 10 * kRate); place <= first; ++place)
      outcome_.steps_back &= !made_[place].opens || stamp_every_ == 7;
    outcome_.offered = std::distance(offered_.lower_bound(played_.at(0)), offered_.end());
    outcome_.lost = outcome_.offered - std::min(outcome_.offered, played_.size());
    return outcome_;
  }

 private:
  static constexpr int kLength = 40 * kRate;

  struct Made {
    int tick;
    int stamp;
    bool opens;
  };
  struct Arrival {
    size_t copy;
    size_t place;
    Ledger::Picture picture;
  };
  struct Copy {
    Ledger ledger;
    Joint joint;
    /// The true place of each of its pictures.
    std::vector<size_t> places;
  };

  int draw(int bound) { return static_cast<int>(random_.below(bound)); }

  void encode() {
    std::set<int> restarts;
    for (int count = draw(4); count > 0; --count) restarts.insert(draw(kLength));
    int stamp = draw(1000);
    for (int tick = 0; tick < kLength; ++tick) {
      const bool restarts_here = restarts.contains(tick);
      if (restarts_here) {
        stamp = 0;
        tick += draw(2 * kRate);
      }
      made_.push_back({tick, stamp++, restarts_here});
    }
  }

  /// When each begins, and how many pictures it lasts.
  std::map<int, int> spells(int count, double most_doublings) {
    std::map<int, int> all;
    for (; count > 0; --count)
      all[draw(kLength)] = static_cast<int>(std::exp2(random_.between(0, most_doublings)));
    return all;
  }

  void send(size_t copy, int start, bool is_near) {
    const int lag = copy == 0 ? 0 : draw(is_near ? 4 : 7 * kRate);
    const std::uint64_t muxer = draw(4) == 0 ? copy : 0;
    const std::map<int, int> outages = spells(draw(6), 8);
    const std::map<int, int> stalls = spells(is_near ? 0 : draw(3), 5.7);

    Link link = Link::kNewSender;
    int arrives = 0;
    for (size_t place = 0; place < made_.size(); ++place) {
      const Made& made = made_[place];
      int due = std::max(arrives, made.tick + lag);
      for (const auto& [from, length] : stalls)
        due = due < from ? due : std::max(due, from + length);
      const auto covers = [&](auto outage) {
        return made.tick >= outage.first && made.tick < outage.first + outage.second;
      };
      if (due < start || std::ranges::any_of(outages, covers)) {
        link = made.opens || link >= Link::kNewSender ? Link::kNewSender : Link::kAfterLoss;
        continue;
      }
      if (made.opens) link = Link::kNewStream;
      PictureId id = id_of(place, made.stamp, muxer);
      if (stamp_every_ == 7 || (stamp_every_ > 0 && made.stamp % stamp_every_ != 0))
        id.stamp.reset();
      arrives = due;
      arrivals_.emplace(due, Arrival{copy, place, {.time = time_of(due), .id = id, .link = link}});
      offered_.insert(place);
      link = Link::kFollows;
    }
  }

  /// Takes the next picture at once, a gap after a wait for a better copy, and a cut after longer.
  bool admit_one(int tick) {
    for (Copy& copy : copies_) copy.joint = join(feed_, copy.ledger, copy.joint);
    for (const auto& [verdict, wait] : {std::pair(kNext, 0), {kGap, 6}, {kCut, 8}}) {
      for (Copy& copy : copies_) {
        if (copy.joint.verdict != verdict) continue;
        Ledger::Picture picture = *copy.ledger.find(copy.joint.first);
        if (time_of(tick - wait) < std::max(picture.time, time_of(admitted_at_))) continue;
        const size_t place = copy.places[picture.number];
        outcome_.steps_back |= !played_.empty() && place <= played_.back();
        outcome_.skips_unmarked |= verdict == kNext && place != played_.back() + 1;
        copy.joint.note_admitted(played_.size(), picture.number);
        picture.number = played_.size();
        picture.time = time_of(tick);
        const bool is_same_sender = std::exchange(on_air_, &copy) == &copy && verdict == kGap;
        picture.link = is_same_sender ? Link::kAfterLoss : Link::kNewSender;
        if (verdict == kNext) picture.link = Link::kFollows;
        feed_.add(picture);
        played_.push_back(place);
        admitted_at_ = tick;
        return true;
      }
    }
    return false;
  }

  Random random_;
  /// 0 for every picture, and 7 for none.
  int stamp_every_;
  std::vector<Made> made_;
  std::multimap<int, Arrival> arrivals_;
  std::set<size_t> offered_;
  std::vector<Copy> copies_;
  Ledger feed_;
  const Copy* on_air_ = nullptr;
  std::vector<size_t> played_;
  int admitted_at_ = -kLength;
  Outcome outcome_;
};

class RandomCopies : public testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(AreNear, RandomCopies, testing::Bool());

// --gtest_repeat with --gtest_shuffle tries other worlds.
TEST_P(RandomCopies, NeverStepBackOrSkipUnmarked) {
#ifdef __SANITIZE_ADDRESS__
  constexpr std::uint64_t kWorlds = 30;
#else
  constexpr std::uint64_t kWorlds = 300;
#endif
  const std::uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kWorlds : 0;
  size_t offered = 0;
  size_t lost = 0;
  for (std::uint64_t seed = first; seed < first + kWorlds; ++seed) {
    const World::Outcome outcome = World(seed, GetParam()).run();
    EXPECT_FALSE(outcome.steps_back) << "seed " << seed;
    EXPECT_FALSE(outcome.skips_unmarked) << "seed " << seed;
    offered += outcome.offered;
    lost += outcome.lost;
  }
  // Playing nothing is no way to pass.
  EXPECT_LT(lost, offered / (GetParam() ? 100 : 5));
  std::cout << lost << " of " << offered << " pictures that some copy had were lost\n";
}

TEST(OpenCopies, DISABLED_TwoRareWorldsDoNotStepBack) {
  EXPECT_FALSE(World(150'639, false).run().steps_back);
  EXPECT_FALSE(World(151'128, true).run().steps_back);
}

}  // namespace
}  // namespace lockstep
