// A site's two hosts, with the notes between them, in virtual time.

#include <gtest/gtest.h>

#include <set>

#include "core/channel/lane.h"
#include "core/egress/receiver.h"
#include "core/hls/packager.h"
#include "core/hls/test_source.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};
constexpr Duration kLength = 30s;

struct Offered {
  std::string feed;
  Frame frame;
  /// When it is due.
  Duration time{};
};

struct Outage {
  Duration from{};
  Duration until{};
  /// The only one that the host lacks. With none, it hears nothing at all.
  std::string feed;
  bool restarts = false;
  bool loses_disk = false;

  [[nodiscard]] bool covers(Duration time) const { return time >= from && time < until; }
};

struct Sent {
  std::vector<io::RtpHeader> headers;
  /// FEC's matrix goes by it.
  DatagramNumber count = 0;
  std::vector<io::RtpHeader> paced;

  bool operator==(const Sent&) const = default;
};

std::uint16_t sequence_of(const io::RtpHeader& header) {
  return io::parse_rtp(header).value_or(io::RtpPacket{}).sequence;
}

struct Process {
  ChannelLane lane;
  TwinTalk talk;
  Cutter cutter{Cutter::Settings{.datagrams{.is_rtp = true}}};
  Cutter pacer{Cutter::Settings{.datagrams{.is_rtp = true}, .paced = true}};
  Cutter small{Cutter::Settings{.datagrams{.datagram_bytes = 752, .is_rtp = true}, .paced = true}};
  std::optional<std::uint16_t> small_sequence;
  Packager packager;
  std::optional<std::uint32_t> segment;
  std::optional<std::uint16_t> sequence;
};

struct Twin {
  std::vector<Outage> outages;
  /// It plays the standby's copy of so many of the frames, which is dated a little later.
  double spares = 0;
  Process process;
  std::map<size_t, Sent> sent;
  std::set<size_t> passed;
  int longest_step = 1;
  bool has_skipped_segments = false;
  std::multimap<Duration, std::pair<Duration, Bytes>> notes;
  Duration newest_note{};

  [[nodiscard]] bool lacks(Duration time, const std::string& feed = "") const {
    return std::ranges::any_of(outages, [&](const Outage& one) {
      return one.covers(time) && (one.feed.empty() || one.feed == feed);
    });
  }
};

class Day {
 public:
  explicit Day(std::uint64_t seed) : random(seed) {}

  Random random;
  std::vector<Turn> turns{{{}, "a"}, {kStart + 6s, "b"}, {kStart + 14s, "a"}};
  Duration b_is_ahead_by{};
  /// No site has these frames.
  Outage dead;
  double notes_lost = 0;
  std::array<Twin, 2> twins;

  void play() {
    add_feed("a", 50, {});
    add_feed("b", 25, b_is_ahead_by);
    std::ranges::stable_sort(all_, {}, &Offered::time);
    for (Twin& twin : twins) twin.process.lane.switcher.set_schedule(turns);
    for (Duration time = -1s; time < 0s; time += 20ms) talk(time);
    for (size_t index = 0, cued = 0; index < all_.size(); ++index) {
      talk(all_[index].time);
      for (; cued < all_.size() && all_[cued].time < all_[index].time + 200ms; ++cued) {
        const auto& [feed, frame, time] = all_[cued];
        for (Twin& twin : twins) {
          if (!twin.lacks(time, feed)) twin.process.lane.switcher.foresee(feed, frame);
        }
      }
      for (Twin& twin : twins) offer(twin, index);
    }
  }

  /// Whether the two sent the same for each frame that was due from then on.
  [[nodiscard]] bool agree_from(Duration time) const {
    const auto first = static_cast<size_t>(
        std::ranges::lower_bound(all_, time, {}, &Offered::time) - all_.begin());
    const auto& [one, other] = twins;
    return one.sent.lower_bound(first) != one.sent.end() &&
           std::equal(one.sent.lower_bound(first), one.sent.end(), other.sent.lower_bound(first),
                      other.sent.end());
  }

  void expect_one_playlist_and_no_trouble() const {
    EXPECT_EQ(twins[0].process.packager.playlist().next_part(),
              twins[1].process.packager.playlist().next_part());
    EXPECT_EQ(twins[0].process.packager.playlist().segments.back().discontinuities,
              twins[1].process.packager.playlist().segments.back().discontinuities);
    for (const Twin& twin : twins) EXPECT_EQ(twin.process.talk.trouble(), std::nullopt);
  }

 private:
  void add_feed(const std::string& feed, double fps, Duration ahead) {
    TestSource source;
    source.fps = fps;
    source.keyframe_every = 12 + random.below(14);
    const Duration phase = from_ms(random.between(0, 20));
    for (Duration time{}; time < kLength;) {
      source.packets_in_frame = 1 + random.below(12);
      Frame frame = source.next();
      time = frame.capture.time_since_epoch() + phase;
      frame.capture_utc += phase + ahead;
      if (feed != dead.feed || !dead.covers(time)) all_.push_back({feed, std::move(frame), time});
    }
  }

  void talk(Duration time) {
    const LocalTime now{1h + time};
    for (size_t index = 0; index < 2; ++index) {
      Twin& twin = twins[index];
      auto& notes = twin.notes;
      for (; !notes.empty() && notes.begin()->first <= time; notes.erase(notes.begin())) {
        const auto& [sent, note] = notes.begin()->second;
        if (twin.lacks(time) || sent < twin.newest_note) continue;
        twin.newest_note = sent;
        twin.process.talk.hear(now, "twin", note);
      }
      if (!twin.process.talk.is_time_to_speak(now)) continue;
      ChannelWords words;
      twin.process.lane.tell(now, words);
      const auto note = twin.process.talk.speak(now, words, twin.process.lane.has_frames(now));
      if (!note || twin.lacks(time) || random.chance(notes_lost)) continue;
      twins[1 - index].notes.emplace(time + from_ms(random.between(10, 150)),
                                     std::pair(now.time_since_epoch(), *note));
    }
  }

  void offer(Twin& twin, size_t index) {
    auto [feed, frame, time] = all_[index];
    for (Outage& outage : twin.outages) {
      if (time >= outage.from && std::exchange(outage.restarts, false))
        restart(twin.process, outage.loses_disk);
    }
    if (twin.lacks(time, feed)) return;
    if (random.chance(twin.spares)) frame.capture_utc += 50us;
    Process& process = twin.process;
    const auto [choice, numbered, marked] =
        process.lane.offer(feed, frame, LocalTime{1h + time}, &process.talk, true);
    if (choice.passes()) twin.passed.insert(index);
    if (numbered) send(twin, index, *numbered);
    if (!marked) return;
    const std::uint32_t segment = marks_of(*marked).value().segment;
    twin.has_skipped_segments |=
        segment - std::exchange(process.segment, segment).value_or(segment) > 1;
    for (const auto& [name, bytes] : process.packager.add(*marked).parts)
      EXPECT_EQ(parts_.try_emplace(name, bytes).first->second, bytes) << name.to_string();
  }

  void restart(Process& process, bool loses_disk) const {
    const ChannelLane former = std::exchange(process, {}).lane;
    process.lane.switcher.set_schedule(turns);
    if (loses_disk) return;
    process.lane.numbering.recall(former.numbering.leads(), former.numbering.anchor());
    process.lane.marks.recall(former.marks.leads());
  }

  void send(Twin& twin, size_t index, const Frame& frame) {
    Process& process = twin.process;
    Sent& sent = twin.sent[index] = {process.cutter.headers(frame), process.cutter.first_number()};
    for (const auto& datagram : process.pacer.cut(frame, LocalTime{all_[index].time}))
      sent.paced.push_back(datagram.header);
    for (const auto& datagram : process.small.cut(frame, LocalTime{all_[index].time})) {
      const std::uint16_t next = sequence_of(datagram.header);
      EXPECT_GT(static_cast<std::int16_t>(
                    next - std::exchange(process.small_sequence, next).value_or(next - 1)),
                0);
    }
    for (const io::RtpHeader& header : sent.headers) {
      const std::uint16_t sequence = sequence_of(header);
      const auto step =
          static_cast<std::int16_t>(sequence - process.sequence.value_or(sequence - 1));
      EXPECT_GT(step, 0);
      twin.longest_step = std::max<int>(twin.longest_step, step);
      process.sequence = sequence;
      const size_t former =
          std::exchange(bearers_.try_emplace(sequence, index).first->second, index);
      EXPECT_TRUE(former == index || all_[index].time > all_[former].time + 1s)
          << "two frames bear one number at " << to_seconds(all_[index].time) << " s";
    }
  }

  std::vector<Offered> all_;
  std::map<std::uint16_t, size_t> bearers_;
  std::map<MediaName, Bytes> parts_;
};

TEST(ChannelTwins, OneThatWasDownAtACutSendsTheSameHeaders) {
  Day day(1);
  day.twins[1].outages = {{.from = 5s, .until = 9s, .restarts = true, .loses_disk = true}};
  day.play();
  for (const auto& [index, sent] : day.twins[1].sent) ASSERT_EQ(sent, day.twins[0].sent.at(index));
  EXPECT_TRUE(day.agree_from(10s));
  EXPECT_EQ(day.twins[0].longest_step, 1);
  day.expect_one_playlist_and_no_trouble();
}

TEST(ChannelTwins, NumbersRunOnFromAFeedThatHasStopped) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Day day(seed);
    day.turns.pop_back();
    day.dead = {4s, kLength * 2, "a"};
    day.twins[1].outages = {{4s - (seed % 2 * 100ms), 4s, "a"}};
    day.play();
    EXPECT_TRUE(day.agree_from(4s));
    EXPECT_EQ(day.twins[0].longest_step, 1);
    EXPECT_EQ(day.twins[1].sent.size(), day.twins[1].passed.size());
    day.expect_one_playlist_and_no_trouble();
  }
}

TEST(ChannelTwins, OneThatRestartsWhileTheChannelIsSilentGoesOnFromTheOthersEnd) {
  for (const bool loses_disk : {false, true}) {
    Day day(1);
    day.turns = {{{}, "a"}, {kStart + 9s, "b"}};
    day.dead = {4s, kLength * 2, "a"};
    day.twins[1].outages = {{5s, 6s, "", true, loses_disk}};
    day.play();
    EXPECT_TRUE(day.agree_from(4s));
    EXPECT_EQ(day.twins[0].longest_step, 1);
    EXPECT_FALSE(day.twins[0].has_skipped_segments);
    day.expect_one_playlist_and_no_trouble();
  }
}

TEST(ChannelTwins, NumbersRunOnBetweenFeedsWhoseDatesDiffer) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Day day(seed);
    day.b_is_ahead_by = from_ms(day.random.between(-150, 150));
    day.play();
    EXPECT_TRUE(day.agree_from(0s));
    EXPECT_EQ(day.twins[0].longest_step, 1);
    EXPECT_EQ(day.twins[0].sent.size(), day.twins[0].passed.size());
  }
}

TEST(ChannelTwins, ASwitchToTheFeedThatTheyHaveCostsViewersNothing) {
  Day day(1);
  day.turns = {{{}, "a"}, {kStart + 9s, "a"}};
  day.play();
  EXPECT_FALSE(day.twins[0].has_skipped_segments);
  day.expect_one_playlist_and_no_trouble();
}

TEST(ChannelTwins, ASwitchToTheFeedThatTheyHaveMovesNoNumber) {
  Day day(1);
  day.turns.back().feed = day.turns[1].feed;
  day.play();
  EXPECT_TRUE(day.agree_from(0s));
  EXPECT_EQ(day.twins[0].longest_step, 1);
}

TEST(ChannelTwins, StampsAreAlikeWhicheverSourcesCopyEachPlays) {
  Day day(1);
  day.turns.resize(1);
  day.twins[1].spares = 0.1;
  day.twins[1].outages = {{.from = 9s, .until = 9s, .restarts = true}};
  day.play();
  EXPECT_TRUE(day.agree_from(3s));
}

Outage random_outage(Random& random) {
  const Duration from = (random.chance(0.5) ? 6s : 14s) + from_seconds(random.between(-1.5, 1));
  const Duration until = from + from_seconds(random.between(0, random.chance(0.5) ? 0.4 : 4));
  if (random.chance(0.4)) return {from, until, random.chance(0.5) ? "a" : "b"};
  if (random.chance(0.5)) return {from, until};
  return {from, until + 500ms, "", true, random.chance(0.5)};
}

void check_random_day(std::uint64_t seed) {
  SCOPED_TRACE(seed);
  Day day(seed);
  Random& random = day.random;
  const bool renews = random.chance(0.25);
  if (renews) day.turns.back().feed = day.turns[1].feed;
  const bool is_withdrawn = random.chance(0.25);
  if (is_withdrawn || random.chance(0.25))
    day.turns[1] = {kStart + 6s, "b", kStart + 12s, is_withdrawn};
  day.b_is_ahead_by = from_ms(random.chance(0.5) ? random.between(-80, 80) : 0);
  if (random.chance(0.3)) day.dead = {from_seconds(random.between(3, 5)), 10s, "a"};
  day.notes_lost = 0.1;
  day.twins[1].spares = 0.05;
  day.twins[1].outages = {random_outage(random), random_outage(random)};
  const bool is_one_steady = random.chance(0.5);
  if (!is_one_steady)
    day.twins[0].outages = {random.chance(0.5) ? day.twins[1].outages[0] : random_outage(random)};
  day.play();
  EXPECT_TRUE(day.agree_from(25s));
  day.expect_one_playlist_and_no_trouble();
  if (!is_one_steady) return;
  EXPECT_TRUE(!day.twins[0].has_skipped_segments || renews || is_withdrawn);
  // To run on from a dead feed, it needs the other's word.
  if (!day.dead.feed.empty()) return;
  EXPECT_EQ(day.twins[0].sent.size(), day.twins[0].passed.size());
  EXPECT_TRUE(day.twins[0].longest_step == 1 || is_withdrawn);
}

TEST(ChannelTwins, WhateverEachMissesNoNumberHasTwoContentsAndTheyComeToAgree) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) check_random_day(seed);
}

TEST(ChannelTwins, NoNumberComesTwiceAfterSeveralFaultsAtACut) { check_random_day(21'317); }

TEST(ChannelTwins, NoNumberComesTwiceAfterBothLoseTheirDisks) { check_random_day(32'750); }

TEST(ChannelTwins, OneThatRestartsOntoAnOldLeadersFramesDoesNotStepBack) {
  using enum Switcher::Verdict;
  const auto counted = [](Epoch epoch, DatagramNumber first) {
    Frame frame{.epoch = epoch, .bytes = Bytes(kRtpPayloadBytes)};
    frame.first_datagram = first;
    return frame;
  };
  const Turn first{UtcTime{1h}, "a"};
  const Turn second{UtcTime{2h}, "b"};
  ChannelNumbering sound;
  const Frame sent = sound.renumber(counted(1, 8550), first, {kCutsIn}, {.exist = true}).value();
  ChannelNumbering restarted;
  restarted.recall(sound.leads());
  // The count of the second feed has leapt at a takeover.
  sound.renumber(counted(2, 17'306), second, {kCutsIn, true}, {.exist = true});
  const std::vector words{sound.word(false)};
  const auto next = restarted.renumber(counted(1, 14'901), second, {kJoins}, {true, true, words});
  EXPECT_TRUE(!next || next->first_datagram > sent.first_datagram) << "the number steps back";
}

TEST(ChannelTwins, OneWhoseTwinNeverAnswersDoesNotWaitAndSaysSo) {
  Day day(1);
  day.notes_lost = 1;
  day.twins[1].outages = {{5s, 9s}};
  day.play();
  EXPECT_EQ(day.twins[1].sent.size(), day.twins[1].passed.size());
  EXPECT_EQ(day.twins[0].process.talk.trouble(), std::nullopt);
  EXPECT_NE(day.twins[1].process.talk.trouble(), std::nullopt);
}

}  // namespace
}  // namespace lockstep
