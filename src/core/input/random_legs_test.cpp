// Random inputs through Legs and the framer, in virtual time. The judge knows the true order of all
// pictures. --gtest_repeat with --gtest_shuffle tries other worlds.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>
#include <set>
#include <unordered_map>

#include "core/input/legs.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

constexpr int kRate = 25;
constexpr Duration kPeriod = 40ms;
constexpr int kLength = 30 * kRate;
constexpr int kLoop = 4 * kRate;
constexpr ts::Pid kVideoPid = ts::TestStreamShape{}.video_pid;

enum class Kind : std::uint8_t { kClear, kScrambled, kFewStamps, kSoundAlone, kLoops };

/// One of the encoder's frames, as each of two muxers packs it.
struct Made {
  int tick = 0;
  bool opens = false;
  std::array<Bytes, 2> bytes;
};

void disguise(Bytes& frame, Kind kind, int number) {
  for (MutableBytes rest = frame; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
    const ts::Packet packet(rest);
    if (packet.pid() != kVideoPid || !packet.has_payload()) continue;
    if (kind == Kind::kScrambled) rest[3] |= 0x80U;
    if (kind == Kind::kFewStamps && packet.starts_unit() && number % 15 != 0)
      rest[ts::kPacketBytes - packet.payload().size() + 7] = 0;
  }
}

std::vector<Made> encode(Kind kind, int count, ts::Ticks first_dts, std::uint64_t seed) {
  std::vector<Made> run(count);
  for (const size_t muxer : {0, 1}) {
    ts::TestStreamShape shape{.pcr_pid = muxer == 0 ? kVideoPid : ts::Pid{0x30},
                              .first_dts = first_dts,
                              .frame_ticks = ts::kTicksPerSecond / kRate,
                              .picture_bytes = 1500,
                              .keyframe_bytes = 4000,
                              .keyframe_every = kRate,
                              .seed = seed};
    if (kind == Kind::kSoundAlone) {
      shape.video_pid = ts::kNullPid;
      shape.pcr_pid = muxer == 0 ? ts::TestStream::kAudioPid : 0x30;
    }
    ts::TestStream stream(shape);
    for (int number = 0; number < count; ++number) {
      run[number].tick = number;
      run[number].bytes[muxer] = stream.next_frame();
      disguise(run[number].bytes[muxer], kind, number);
    }
  }
  run.front().opens = true;
  return run;
}

class World {
 public:
  /// `has_copies`: the legs bring equal datagrams within 150 ms, and one of them has no fault.
  World(Kind kind, std::uint64_t seed, bool has_copies = false)
      : kind_(kind), has_copies_(has_copies), random_(seed) {
    make_match();
    const bool is_near = random_.chance(0.4) || has_copies;
    std::vector<std::string> names(1 + draw(3), "leg");
    if (has_copies) {
      names.emplace_back("leg");
      whole_leg_ = random_.below(names.size());
    }
    for (size_t leg = 0; leg < names.size(); ++leg) send(leg, is_near);
    legs_.emplace(names, test_.events);
    for (size_t leg = 0; leg < names.size(); ++leg) ports_.push_back({.leg = leg});
    legs_->set_slack(random_.chance(0.5) || has_copies ? 800ms : 0ms);
    if (random_.chance(0.3) && !has_copies) add_slate(names.size());
  }

  /// Reloads will drop legs and list them again, mostly just as another leg shows a loss.
  void add_reloads() { has_reloads_ = true; }

  void keep_only_whole_leg() {
    std::erase_if(arrivals_, [this](const auto& any) { return any.second.first != whole_leg_; });
  }

  /// Returns what went wrong, if anything.
  std::string run() {
    while (test_.now < time_of(kLength + (15 * kRate))) {
      for (; !arrivals_.empty() && arrivals_.begin()->first <= test_.now;
           arrivals_.erase(arrivals_.begin())) {
        auto& [path, chunk] = arrivals_.begin()->second;
        if (has_reloads_ && random_.chance(chunk.lost > 0 ? 0.5 : 0.001)) reload();
        deliver(ports_[path], std::move(chunk));
      }
      legs_->advance(test_.now, test_.framer);
      close_unneeded();
      test_.wait_until(test_.now + 10ms);
    }
    for (auto cut = test_.cuts.begin(); cut != test_.cuts.end(); ++cut) {
      // Sound is cut by its PCR, so a restart is marked only once its tables and two PCRs have
      // come.
      const auto until = std::min(cut + (kind_ == Kind::kSoundAlone ? 8 : 1), test_.cuts.end());
      is_marked_ |=
          std::any_of(cut, until, [](const auto& any) { return any.traits.discontinuity; });
      judge(*cut);
    }
    return fault_;
  }

  /// How many pictures reached some leg, and how many played.
  [[nodiscard]] size_t offered() const { return offered_.size(); }
  [[nodiscard]] size_t played() const { return played_; }

 private:
  /// Where a path ends, and the leg that reads there.
  struct Port {
    std::optional<Legs::Id> leg;
    bool is_listed = true;
    bool is_new = false;
  };

  void deliver(Port& port, Chunk chunk) {
    if (!port.leg) return;
    if (std::exchange(port.is_new, false)) {
      chunk.under_way |= chunk.join != Join::kNewSender;
      chunk.join = Join::kNewSender;
      chunk.lost = 0;
    }
    legs_->add(test_.now, *port.leg, std::move(chunk));
  }

  void reload() {
    Port& changed = ports_[random_.below(ports_.size())];
    changed.is_listed = !changed.is_listed;
    if (!changed.leg) changed = {.leg = legs_->open("leg", {}), .is_new = true};
    std::vector<Legs::Id> ids;
    for (const Port& port : ports_) {
      if (port.is_listed) ids.push_back(port.leg.value());
    }
    changed.is_listed |= ids.empty();
    if (!ids.empty()) legs_->list(test_.now, ids);
    close_unneeded();
  }

  void close_unneeded() {
    for (Port& port : ports_) {
      if (port.is_listed || !port.leg || legs_->is_needed(test_.now, *port.leg)) continue;
      legs_->close(*port.leg);
      port.leg.reset();
    }
  }

  int draw(int bound) { return static_cast<int>(random_.below(bound)); }
  [[nodiscard]] LocalTime time_of(int tick) const { return start_ + (kPeriod * tick); }

  /// A picture's bytes, or those of the first packet of a piece of sound.
  [[nodiscard]] std::vector<std::string> pictures_in(ByteView frame) const {
    std::vector<std::string> all;
    if (kind_ != Kind::kSoundAlone) return {ts::picture_of(frame)};
    ts::for_each_packet(frame, [&all](const ts::Packet& packet) {
      if (packet.pid() == ts::TestStream::kAudioPid && packet.starts_unit())
        all.emplace_back(text_of(packet.payload().first(100)));
    });
    return all;
  }

  void make_match() {
    const ts::Ticks first_dts = 100 * ts::kTicksPerSecond;
    for (int tick = 0; tick < kLength;) {
      const bool loops = kind_ == Kind::kLoops;
      // The first run outlasts any lag, since docs/limits.md leaves a restart before that open.
      const int count = loops ? kLoop : (tick == 0 ? 8 * kRate : kRate) + draw(kLength);
      const ts::Ticks leap = loops || random_.chance(0.5) ? 0 : draw(40) * ts::kTicksPerSecond;
      for (Made& made : encode(kind_, count, first_dts + leap, loops ? 1 : random_.next())) {
        made.tick += tick;
        if (made.tick >= kLength) break;
        made.opens &= !loops || tick == 0;
        for (std::string& picture : pictures_in(made.bytes[0]))
          places_.try_emplace(std::move(picture), places_.size());
        made_.push_back(std::move(made));
      }
      tick += count + (loops ? 0 : draw(2 * kRate));
    }
  }

  void add_slate(size_t leg) {
    std::vector<Legs::Id> ids(leg);
    std::iota(ids.begin(), ids.end(), 0);
    ids.push_back(legs_->open("slate", {.is_slate = random_.chance(0.5)}));
    ports_.push_back({.leg = ids.back()});
    legs_->list(start_, ids);
    const std::vector<Made> clip = encode(kind_, kLoop, draw(120) * ts::kTicksPerSecond, 2);
    for (const Made& made : clip)
      std::ranges::copy(pictures_in(made.bytes[0]), std::inserter(slate_, slate_.end()));
    for (int tick = 0; tick < kLength; ++tick) {
      const LocalTime at = time_of(tick) + 5ms;
      const Made& made = clip[tick % kLoop];
      arrivals_.emplace(
          at, std::pair(leg, Chunk{.arrived = at,
                                   .bytes = made.bytes[0],
                                   .join = made.opens ? Join::kNewSender : Join::kFollows}));
    }
  }

  /// When each begins and ends.
  std::map<Duration, Duration> spells(int count, double most_seconds) {
    std::map<Duration, Duration> all;
    for (; count > 0; --count) {
      const Duration from = from_seconds(random_.between(0, to_seconds(kPeriod * kLength)));
      all[from] = from + from_seconds(most_seconds * std::exp2(random_.between(-8, 0)));
    }
    return all;
  }
  static std::optional<Duration> end_of(const std::map<Duration, Duration>& spells, Duration at) {
    const auto spell =
        std::ranges::find_if(spells, [at](auto one) { return at >= one.first && at < one.second; });
    return spell == spells.end() ? std::nullopt : std::optional(spell->second);
  }

  /// One leg's way from the encoder.
  struct Path {
    size_t leg = 0;
    bool is_raw = false;
    size_t muxer = 0;
    size_t datagram_bytes = 0;
    Duration lag{};
    std::map<Duration, Duration> outages;
    std::map<Duration, Duration> stalls;
    Chunk next{.join = Join::kNewSender};
    Duration arrives{};
  };

  void send(size_t leg, bool is_near) {
    const auto lag = [&] {
      return draw(is_near ? 150 : kind_ == Kind::kLoops ? 1500 : 6000) * 1ms;
    };
    Path path{.leg = leg,
              .is_raw = random_.chance(0.2),
              .muxer = random_.chance(0.2) ? 1U : 0U,
              .datagram_bytes = random_.chance(0.8) ? 1316U : 752U,
              .lag = lag(),
              .outages = spells(draw(5), 8),
              .stalls = spells(is_near ? 0 : draw(3), 1.5)};
    has_raw_leg_ |= path.is_raw;
    // A second sender may take its place, by another way.
    size_t replaced_at = random_.chance(0.3) ? draw(kLength) : SIZE_MAX;
    if (has_copies_) {
      path.muxer = 0;
      path.datagram_bytes = 1316;
      replaced_at = SIZE_MAX;
      if (leg == whole_leg_) path.outages.clear();
    }
    for (size_t at = 0; at < made_.size(); ++at) {
      if (at == replaced_at) {
        replaced_at = SIZE_MAX;
        path.lag = lag();
        path.muxer = draw(2);
        path.next = {.join = Join::kNewSender, .under_way = true};
        at = std::ranges::lower_bound(made_, (path.arrives + 300ms - path.lag) / kPeriod + 1, {},
                                      &Made::tick) -
             made_.begin();
        if (at == made_.size()) break;
      }
      send(path, at);
    }
  }

  void send(Path& path, size_t place) {
    const Made& made = made_[place];
    if (made.opens) path.next = {.join = Join::kNewSender};
    const Bytes& frame = made.bytes[path.muxer];
    bool is_whole = true;
    for (size_t at = 0; at < frame.size(); at += path.datagram_bytes) {
      // What raw UDP loses within a picture need not show, so it loses only whole ones.
      const Duration sent =
          (kPeriod * made.tick) + (path.is_raw ? 0ms : 20ms * std::int64_t(at) / std::ssize(frame));
      if (end_of(path.outages, sent)) {
        path.next.under_way = true;
        path.next.lost += path.is_raw || path.next.join == Join::kNewSender ? 0 : 1;
        is_whole = false;
        continue;
      }
      const Duration due = sent + path.lag;
      path.arrives = std::max(path.arrives, end_of(path.stalls, due).value_or(due));
      Chunk chunk = std::exchange(path.next, {});
      const ByteView piece =
          ByteView(frame).subspan(at, std::min(path.datagram_bytes, frame.size() - at));
      chunk.arrived = start_ + path.arrives;
      chunk.bytes = {piece.begin(), piece.end()};
      chunk.may_hide_loss = path.is_raw;
      arrivals_.emplace(start_ + path.arrives, std::pair(path.leg, std::move(chunk)));
    }
    if (is_whole && !pictures_in(frame).empty()) offered_.insert(place);
  }

  void judge(const ts::FrameCollector::Cut& cut) {
    is_marked_ |= cut.follows_loss || cut.traits.follows_hole || cut.traits.is_flawed();
    if (cut.traits.damaged) return;
    for (const std::string& picture : pictures_in(cut.bytes)) {
      if (picture.empty()) continue;
      const auto found = places_.find(picture);
      if (found == places_.end()) {
        if (!slate_.contains(picture)) blame(cut, "a picture that was never made");
        continue;
      }
      auto step = static_cast<int>(found->second) - last_;
      // No copy can show which round of a loop it is in, so a leap there may look like a step back.
      if (kind_ == Kind::kLoops && (is_marked_ || step == 1 - kLoop)) step = 1;
      if (step <= 0) blame(cut, fmt::format("picture {} follows {}", found->second, last_));
      if (step > 1 && last_ >= 0 && !is_marked_ && !has_raw_leg_)
        blame(cut, fmt::format("nothing marks the leap from {} to {}", last_, found->second));
      last_ = static_cast<int>(found->second);
      // A loss is laid to the frame that was open, and to the sound in it.
      is_marked_ = kind_ == Kind::kSoundAlone && cut.traits.incomplete;
      ++played_;
    }
  }

  void blame(const ts::FrameCollector::Cut& cut, const std::string& what) {
    if (fault_.empty())
      fault_ = fmt::format("at {:.3f} s, {}", to_seconds(cut.capture - start_), what);
  }

  Kind kind_;
  bool has_copies_;
  size_t whole_leg_ = 0;
  Random random_;
  ts::TestFramer test_;
  LocalTime start_ = test_.now;
  std::optional<Legs> legs_;
  std::vector<Made> made_;
  std::multimap<LocalTime, std::pair<size_t, Chunk>> arrivals_;
  std::vector<Port> ports_;
  bool has_raw_leg_ = false;
  bool has_reloads_ = false;

  std::unordered_map<std::string, size_t> places_;
  std::set<std::string> slate_;
  std::set<size_t> offered_;
  int last_ = -1;
  bool is_marked_ = false;
  size_t played_ = 0;
  std::string fault_;
};

class RandomLegs : public testing::TestWithParam<Kind> {};

INSTANTIATE_TEST_SUITE_P(Streams, RandomLegs,
                         testing::Values(Kind::kClear, Kind::kScrambled, Kind::kFewStamps,
                                         Kind::kSoundAlone, Kind::kLoops));

/// Under the sanitizers too, since the share that plays in a few worlds is mostly chance.
constexpr std::uint64_t kWorlds = 100;

std::uint64_t first_seed() {
  return GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kWorlds : 0;
}

void run_worlds(Kind kind, bool has_reloads) {
  const std::uint64_t first = first_seed();
  size_t offered = 0;
  size_t played = 0;
  for (std::uint64_t seed = first; seed < first + kWorlds; ++seed) {
    World world(kind, seed);
    if (has_reloads) world.add_reloads();
    EXPECT_EQ(world.run(), "") << "seed " << seed;
    offered += world.offered();
    played += world.played();
  }
  // Playing nothing is no way to pass. A reload may have dropped the only leg that had a picture.
  EXPECT_GT(played, offered * (has_reloads ? 8 : 9) / 10);
  std::cout << played << " of the " << offered << " pictures that some leg had were played\n";
}

TEST_P(RandomLegs, PlayNoWrongRepeatedOrReorderedPictureAndMarkEachSkip) {
  run_worlds(GetParam(), /*has_reloads=*/false);
}

TEST_P(RandomLegs, DoTheSameWhileReloadsDropAndAddLegs) {
  run_worlds(GetParam(), /*has_reloads=*/true);
}

TEST_P(RandomLegs, ThatAreCopiesLoseNothingWhileOneIsWhole) {
  for (std::uint64_t seed = first_seed(); seed < first_seed() + (kWorlds / 4); ++seed) {
    World world(GetParam(), seed, /*has_copies=*/true);
    EXPECT_EQ(world.run(), "") << "seed " << seed;
    World alone(GetParam(), seed, /*has_copies=*/true);
    alone.keep_only_whole_leg();
    alone.run();
    EXPECT_GE(alone.played() + 10, alone.offered()) << "seed " << seed;
    EXPECT_GE(world.played(), alone.played()) << "seed " << seed;
  }
}

TEST(MergedLegs, WhoseCountsSlipWhileOneIsAwayRepeatNoSound) {
  for (const std::uint64_t seed : {1109, 1302, 1360})
    EXPECT_EQ(World(Kind::kSoundAlone, seed).run(), "") << seed;
}

std::string run_with_reloads(Kind kind, std::uint64_t seed) {
  World world(kind, seed);
  world.add_reloads();
  return world.run();
}

TEST(OpenLegs, WhatALegWithoutPicturesBroughtBeforeItStoppedDoesNotAirLater) {
  EXPECT_EQ(run_with_reloads(Kind::kScrambled, 1121), "");
  EXPECT_EQ(run_with_reloads(Kind::kFewStamps, 1121), "");
}

TEST(OpenLegs, OneThatHasAiredOnlyAPictureInPartIsNotTakenForAnotherStream) {
  EXPECT_EQ(run_with_reloads(Kind::kSoundAlone, 1385), "");
}

TEST(OpenLegs, AScrambledTailAfterALossDoesNotPlayWhileTheTablesAreUnknown) {
  EXPECT_EQ(World(Kind::kScrambled, 1385).run(), "");
  EXPECT_EQ(run_with_reloads(Kind::kScrambled, 1385), "");
}

TEST(OpenLegs, APictureThatStopsAfterPaddingIsNotPlayed) {
  EXPECT_EQ(World(Kind::kClear, 5031).run(), "");
}

}  // namespace
}  // namespace lockstep::io
