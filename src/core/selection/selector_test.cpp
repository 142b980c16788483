#include "core/selection/selector.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "core/base/message.h"
#include "core/selection/test_multiplex.h"

namespace lockstep {
namespace {

using enum Selector::Rest;
using testing::ElementsAre;
using testing::HasSubstr;

const TrackSelection kTwoLanguages{1, {"eng", "fra"}};

/// Empty for a table, a clock or a null packet.
std::string label_in(const ts::Packet& packet) {
  const std::string_view text = text_of(packet.payload());
  return std::string(text.starts_with('<') ? text.substr(0, text.find('>') + 1) : "");
}

/// By the labels alone, and not by the tables.
bool is_wanted(const std::string& label, const TrackSelection& selection) {
  if (selection.program != 0 && label[1] != '0' + selection.program) return false;
  if (selection.audio.empty() || label.ends_with(" 27 >") || label.ends_with(" 134 >")) return true;
  const std::string named = label.substr(label.size() - 4, 3);
  const std::string language = named == "fre" ? "fra" : named.ends_with(' ') ? "und" : named;
  return std::ranges::count(selection.audio, language) > 0;
}

Bytes tracks_in(ByteView bytes, const TrackSelection& selection = {}) {
  Bytes tracks;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
    const std::string label = label_in(packet);
    if (!label.empty() && is_wanted(label, selection)) Writer(tracks).raw(packet.bytes());
  });
  return tracks;
}

/// As "PROGRAM: PID PID".
std::vector<std::string> listed_in(ByteView bytes) {
  ts::Tables tables;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) { tables.add(packet); });
  std::vector<std::string> listed;
  for (const ts::Program& program : tables.programs()) {
    std::string& text = listed.emplace_back(std::to_string(program.number) + ":");
    for (const ts::Stream& stream : program.streams) text += fmt::format(" {}", stream.pid);
  }
  return listed;
}

std::vector<ts::Ticks> clock_in(ByteView bytes, ts::Pid pid) {
  std::vector<ts::Ticks> clock;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
    if (packet.pid() == pid && packet.pcr()) clock.push_back(packet.pcr().value_or(0));
  });
  return clock;
}

bool counters_run_on(ByteView bytes) {
  std::map<ts::Pid, unsigned> last;
  bool run_on = true;
  ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
    if (packet.pid() == ts::kNullPid) return;
    const auto [known, is_new] = last.try_emplace(packet.pid(), packet.counter());
    const unsigned next = (known->second + (packet.has_payload() ? 1 : 0)) % 16;
    run_on &= is_new || packet.counter() == next;
    known->second = packet.counter();
  });
  return run_on;
}

struct Played {
  Bytes in;
  Bytes out;
  int withheld = 0;
};

Played play(TestMultiplex& feed, Selector& selector, const TrackSelection& selection, int frames) {
  Played played;
  for (; frames > 0; --frames) {
    const Frame frame = feed.next();
    Writer(played.in).raw(frame.bytes);
    const FramePtr selected = selector.select(frame, selection, kLeftOut);
    selected ? Writer(played.out).raw(selected->bytes) : void(++played.withheld);
  }
  return played;
}

TEST(Selector, KeepsTheChosenPacketsAndListsOnlyThose) {
  TestMultiplex feed;
  Selector selector;
  const auto [in, out, withheld] = play(feed, selector, kTwoLanguages, 50);
  EXPECT_EQ(withheld, 0);
  EXPECT_EQ(tracks_in(out), tracks_in(in, kTwoLanguages));
  EXPECT_THAT(listed_in(out), ElementsAre("1: 256 257 258 260"));
  EXPECT_TRUE(counters_run_on(out));
  EXPECT_EQ(selector.trouble(), "");
  EXPECT_THAT(clock_in(in, 0x103), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(clock_in(out, 0x103), clock_in(in, 0x103)) << "from the sound that is left out";
}

TEST(Selector, LanguagesAloneApplyToEveryProgram) {
  TestMultiplex feed;
  Selector selector;
  EXPECT_THAT(listed_in(play(feed, selector, {0, {"fra", "und"}}, 10).out),
              ElementsAre("1: 256 258 260", "2: 512 514"));
}

TEST(Selector, SaysWhatIsAbsentAndSendsNothingInItsPlace) {
  TestMultiplex feed;
  Selector selector;
  EXPECT_EQ(play(feed, selector, {3}, 10).withheld, 10);
  EXPECT_THAT(selector.trouble(), HasSubstr("no program 3"));
  const Played silent = play(feed, selector, {2, {"deu"}}, 10);
  EXPECT_EQ(silent.withheld, 0) << "a reload may choose another program";
  EXPECT_THAT(listed_in(silent.out), ElementsAre("2: 512"));
  EXPECT_EQ(selector.trouble(), "program 2 has no sound in deu");

  feed.services[1].tracks[1].language = "GER";
  EXPECT_THAT(listed_in(play(feed, selector, {2, {"deu"}}, 10).out), ElementsAre("2: 512 513"));
  EXPECT_EQ(selector.trouble(), "");
  feed.services.pop_back();
  EXPECT_EQ(play(feed, selector, {2, {"deu"}}, 10).withheld, 9);
  EXPECT_THAT(selector.trouble(), HasSubstr("no program 2"));
}

TEST(Selector, AFeedWithoutTablesHasNoProgram) {
  Selector selector;
  TestMultiplex feed;
  for (int count = 0; count < 40; ++count) {
    Frame frame = feed.next();
    frame.bytes = tracks_in(frame.bytes);
    frame.opening.clear();
    EXPECT_EQ(selector.select(frame, kTwoLanguages, kLeftOut), nullptr);
    EXPECT_EQ(selector.trouble().empty(), count * 20ms < Selector::kLongestWaitForPmts);
  }
}

TEST(Selector, AnOpeningHasTheChosenProgramsTables) {
  for (const auto& [program, listed] : {std::pair(1, "1: 256 257 260"), {2, "2: 512 513"}}) {
    TestMultiplex feed;
    Selector selector;
    const TrackSelection selection{static_cast<std::uint16_t>(program), {"eng"}};
    play(feed, selector, selection, TestMultiplex::kGroup);
    const FramePtr keyframe = selector.select(feed.next(), selection, kLeftOut);
    EXPECT_THAT(listed_in(keyframe->opening), ElementsAre(listed));
    Bytes stream = keyframe->opening;
    Writer(stream).raw(keyframe->bytes);
    Writer(stream).raw(play(feed, selector, selection, 10).out);
    EXPECT_TRUE(counters_run_on(stream));
  }
}

TEST(Selector, StartsAtAKeyframeOrAfterTheNextTables) {
  for (const int start : {TestMultiplex::kGroup, TestMultiplex::kGroup + 1}) {
    TestMultiplex feed;
    for (int count = 0; count < start; ++count) feed.next();
    Selector selector;
    EXPECT_EQ(play(feed, selector, kTwoLanguages, 20).withheld,
              start == TestMultiplex::kGroup ? 0 : TestMultiplex::kTablesEvery);
  }
}

TEST(Selector, DoesNotStartAtAKeyframeInWhichLanguagesSwap) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestMultiplex feed(seed);
    for (int count = 0; count < TestMultiplex::kGroup; ++count) feed.next();
    std::swap(feed.services[0].tracks[1].language, feed.services[0].tracks[2].language);
    Selector selector;
    const TrackSelection english{1, {"eng"}};
    const auto [in, out, withheld] = play(feed, selector, english, 20);
    EXPECT_TRUE(tracks_in(out) == tracks_in(out, english)) << seed;
    EXPECT_LE(withheld, 1) << seed;
  }
}

/// Whether an output leaks a language if it starts at a keyframe in which two swap. `opening_of`
/// makes that frame's opening.
bool leaks_at_a_swap(std::uint64_t seed, const auto& opening_of) {
  TestMultiplex feed(seed);
  for (int count = 0; count < TestMultiplex::kGroup; ++count) feed.next();
  std::swap(feed.services[0].tracks[1].language, feed.services[0].tracks[2].language);
  Frame frame = feed.next();
  frame.opening = opening_of(frame);
  const TrackSelection english{1, {"eng"}};
  const FramePtr selected = Selector().select(frame, english, kLeftOut);
  return selected && tracks_in(selected->bytes) != tracks_in(selected->bytes, english);
}

TEST(Selector, DoesNotStartThereEvenIfThoseAreTheSourcesFirstTables) {
  const auto first_opening = [](const Frame& frame) { return Openings().add(frame.bytes, true); };
  for (std::uint64_t seed = 1; seed <= 100; ++seed)
    EXPECT_FALSE(leaks_at_a_swap(seed, first_opening)) << seed;
}

// An open bug: a source of 0.4.0 does not flag a table that has changed within the frame.
TEST(Selector, DISABLED_DoesNotStartThereEvenIfTheSourceFlagsNoChange) {
  const auto unflagged = [](const Frame& frame) {
    Bytes opening = frame.opening;
    for (size_t start = 0; start < opening.size(); start += ts::kPacketBytes) {
      if (ts::Packet(ByteView(opening).subspan(start)).discontinuity()) opening[start + 5] = 0;
    }
    return opening;
  };
  for (std::uint64_t seed = 1; seed <= 100; ++seed)
    ASSERT_FALSE(leaks_at_a_swap(seed, unflagged)) << "another language leaks";
}

TEST(Languages, DualMonoHasTwoAndSubtitlesAreNoSound) {
  const Bytes two{0x0a, 8, 'e', 'n', 'g', 0, 'f', 'r', 'e', 0};
  const Bytes subtitles{0x59, 0};
  EXPECT_THAT(languages_of({1, 0x03, {two}}), ElementsAre("eng", "fra"));
  EXPECT_THAT(languages_of({1, 0x85, {two}}), ElementsAre("eng", "fra"));
  EXPECT_THAT(languages_of({1, 0x06, {two, subtitles}}), ElementsAre());
  EXPECT_THAT(languages_of({1, 0x1b, {two}}), ElementsAre());
}

/// One edge that has every frame, and a twin that misses some, restarts and is upgraded.
class RandomTwins {
 public:
  explicit RandomTwins(std::uint64_t seed) : random_(seed), feed_(seed) {
    feed_.padding = random_.chance(0.5) ? 0 : random_.below(150);
    feed_.table_chance = random_.chance(0.5) ? 1 : 0.2;
    if (random_.chance(0.2)) feed_.services[1].pmt_pid = feed_.services[0].pmt_pid;
    selection_.program = random_.below(3);
    for (const char* language : {"eng", "fra", "spa", "und"}) {
      if (random_.chance(0.4)) selection_.audio.emplace_back(language);
    }
    if (selection_.is_whole_feed()) selection_.program = 2;
    rest_ = random_.chance(0.5) ? kLeftOut : kMadeNull;
  }

  /// The tables may change at that frame of each group, and the twin may start at a later keyframe.
  void run(int changes_at, double start_chance) {
    for (int count = 0; count < 300 && !testing::Test::HasFailure(); ++count) {
      const int place = count % TestMultiplex::kGroup;
      if (place == changes_at && feed_.is_settled() && random_.chance(0.5)) change_tables();
      if (place == 0 && start_chance > 0 && random_.chance(start_chance)) start_or_resume();
      step();
    }
    for (int count = 0; count < 30; ++count) step();
    EXPECT_GT(compared_, 100);
    EXPECT_EQ(listed_in(all_), expected_list());
  }

 private:
  void change_tables() {
    auto& tracks = feed_.services[random_.below(2)].tracks;
    std::swap(tracks[1].language, tracks[2].language);
  }

  void start_or_resume() {
    if (random_.chance(0.5)) {
      twin_ = {};
    } else {
      twin_.select(Frame{.epoch = 2}, selection_, rest_);
    }
  }

  [[nodiscard]] std::vector<std::string> expected_list() const {
    std::vector<std::string> listed;
    for (const TestMultiplex::Service& service : feed_.services) {
      if (selection_.program != 0 && selection_.program != service.number) continue;
      std::string& text = listed.emplace_back(std::to_string(service.number) + ":");
      for (const TestMultiplex::Track& track : service.tracks) {
        if (is_wanted(TestMultiplex::label(service, track), selection_))
          text += fmt::format(" {}", track.pid);
      }
    }
    return listed;
  }

  void step() {
    const Frame frame = feed_.next();
    SCOPED_TRACE(frame.number);
    const FramePtr whole = first_.select(frame, selection_, rest_);
    ASSERT_NE(whole, nullptr);
    EXPECT_TRUE(tracks_in(whole->bytes) == tracks_in(frame.bytes, selection_));
    EXPECT_TRUE(rest_ == kLeftOut || whole->bytes.size() == frame.bytes.size());
    Writer(all_).raw(whole->bytes);

    if (random_.chance(0.01)) twin_ = {};
    if (random_.chance(0.02)) return;
    const bool is_upgraded = random_.chance(0.1);
    Selector successor = decode_body<Selector>(encode_body(twin_)).value_or(Selector{});
    const FramePtr same = twin_.select(frame, selection_, rest_);
    if (is_upgraded) {
      const FramePtr next = successor.select(frame, selection_, rest_);
      EXPECT_TRUE(same ? next && next->bytes == same->bytes : !next);
      twin_ = successor;
    }
    if (!same) return;
    ++compared_;
    EXPECT_TRUE(same->bytes == whole->bytes);
    EXPECT_TRUE(same->opening == whole->opening);
  }

  Random random_;
  TestMultiplex feed_;
  TrackSelection selection_;
  Selector::Rest rest_;
  Selector first_;
  Selector twin_;
  Bytes all_;
  int compared_ = 0;
};

TEST(Selector, TwinsGiveTheSameBytesAndNothingThatWasNotChosen) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomTwins(seed).run(5, 0);
    // Slow tables that set out before a keyframe end in it too.
    RandomTwins(seed).run(seed % 4 == 0 ? TestMultiplex::kGroup - 5 : 0, 0.5);
  }
}

}  // namespace
}  // namespace lockstep
