#include <gtest/gtest.h>

#include <functional>
#include <ranges>
#include <set>

#include "core/base/message.h"
#include "core/base/random.h"
#include "core/egress/channel_numbering.h"
#include "core/egress/near_cut.h"
#include "core/egress/receiver.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};

struct Offered {
  std::string feed;
  Frame frame;
};
using Offers = std::vector<Offered>;

/// Adds 30 s of a feed, and keeps all in the order of their deadlines.
void add_feed(Offers& all, const std::string& feed, Duration span, int group, Duration latency,
              std::uint64_t seed) {
  Random random(seed);
  Frame frame{.epoch = 1, .number = random.next() % 100'000, .latency = latency};
  frame.first_datagram = random.next() % 1'000'000;
  frame.capture_utc = kStart + Duration(random.next() % span.count());
  Milliseconds opened{};
  for (int index = 0; frame.capture_utc < kStart + 30s; ++index) {
    frame.traits = {.keyframe = index % group == 0, .span = span};
    if (frame.traits.keyframe) opened = date_of(frame);
    frame.marks = encode_body(
        Marks{.start = Marks::Start::kKnown,
              .date_offset_ms = static_cast<std::int16_t>((date_of(frame) - opened).count())});
    frame.bytes.assign(188 * (1 + (random.next() % 30)), 0);
    frame.first_packet = frame.first_datagram * kRtpPackets;
    all.push_back({feed, frame});
    ++frame.number;
    frame.first_datagram += datagrams_for(frame.bytes.size());
    frame.capture_utc += span;
    frame.capture += span;
    frame.stamp += std::chrono::floor<StreamTime>(span).count();
  }
  std::ranges::stable_sort(all, {}, [](const Offered& one) { return due_date(one.frame); });
}

Offers two_feeds(std::uint64_t seed = 1, Duration latency_of_b = 1200ms) {
  Offers all;
  add_feed(all, "a", 20ms, 50, 1200ms, 2 * seed);
  add_feed(all, "b", 40ms, 43, latency_of_b, (2 * seed) + 1);
  return all;
}

using Lacks = std::function<bool(size_t)>;

struct Site {
  explicit Site(const std::vector<Turn>& turns, bool is_twin = true) : has_twin(is_twin) {
    switcher.set_schedule(turns);
  }

  void cue(const Offers& all, size_t cued, const Lacks& lacks) {
    if (comes_early && all[cued].frame.capture_utc >= comes_early->first)
      switcher.foresee(comes_early->second.feed, comes_early->second.frame);
    if (!lacks(cued) && cued != comes_late) switcher.foresee(all[cued].feed, all[cued].frame);
    if (comes_late && cued == *comes_late + 4)
      switcher.foresee(all[*comes_late].feed, all[*comes_late].frame);
  }

  /// Frames are cued 200 ms before they are due.
  void play(const Offers& all, const Lacks& lacks = [](size_t) { return false; }) {
    for (size_t index = 0, cued = 0; index < all.size(); ++index) {
      const auto& [feed, frame] = all[index];
      for (; cued < all.size() && due_date(all[cued].frame) < due_date(frame) + 200ms; ++cued) {
        cue(all, cued, lacks);
      }
      if (lacks(index)) continue;
      const Switcher::Choice choice = switcher.choose(feed, frame);
      if (choice.verdict == Switcher::Verdict::kUnsure) unsure.insert(index);
      if (choice.verdict == Switcher::Verdict::kCutsIn) cuts.push_back(index);
      if (!choice.passes()) continue;
      const Frame out = numbering.renumber(frame, switcher.turn(), choice, {has_twin}).value();
      EXPECT_EQ(out.bytes, frame.bytes);
      whole[index] = cutter.headers(out);
      for (const auto& datagram : pacer.cut(out, LocalTime{due_date(frame) - kStart}))
        paced[index].push_back(datagram.header);
    }
  }

  using Sent = std::map<size_t, std::vector<io::RtpHeader>>;
  bool has_twin;
  /// It is cued after the next frame of its feed.
  std::optional<size_t> comes_late;
  /// It is foreseen before any frame from that date on.
  std::optional<std::pair<UtcTime, Offered>> comes_early;
  Switcher switcher;
  ChannelNumbering numbering;
  Cutter cutter{Cutter::Settings{.datagrams{.is_rtp = true}}};
  Cutter pacer{Cutter::Settings{.datagrams{.is_rtp = true}, .paced = true}};
  Sent whole;
  Sent paced;
  std::vector<size_t> cuts;
  std::set<size_t> unsure;
};

/// It also expects that stamps never step back, nor leap.
int longest_step(const Site& site) {
  int longest = 0;
  for (const Site::Sent* sent : {&site.whole, &site.paced}) {
    std::optional<io::RtpPacket> last;
    for (const auto& [index, headers] : *sent) {
      for (const io::RtpHeader& header : headers) {
        const io::RtpPacket packet = io::parse_rtp(header).value_or(io::RtpPacket{});
        if (last) {
          const auto skipped = static_cast<std::uint16_t>(packet.sequence - last->sequence - 1);
          longest = std::max(longest, skipped + 1);
          EXPECT_LT(packet.stamp - last->stamp, 3 * 90'000U);
        }
        last = packet;
      }
    }
  }
  return longest;
}

std::vector<Turn> there_and_back() {
  return {{{}, "a"}, {kStart + 6s, "b"}, {kStart + 19500ms, "a"}};
}

std::vector<std::vector<io::RtpHeader>> headers_in(const Site::Sent& sent) {
  const auto headers = std::views::values(sent);
  return {headers.begin(), headers.end()};
}

TEST(Switcher, AnUpgradeAtAnyMomentThatIsAllowedChangesNothing) {
  int allowed = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Random random(seed);
    const Duration latency_of_b = from_ms(random.between(500, 3000));
    const Offers all = two_feeds(seed, latency_of_b);
    std::vector<Turn> turns = there_and_back();
    if (random.chance(0.5)) turns[1].until = kStart + 14s;
    Site twin(turns);
    twin.play(all);

    const UtcTime date = kStart + from_seconds(random.between(4, 25));
    Offers past;
    Offers in_hand;
    Offers to_come;
    for (const Offered& one : all) {
      const bool has_come = one.frame.capture_utc < date - (one.feed == "a" ? 50ms : 250ms);
      (due_date(one.frame) < date ? past : has_come ? in_hand : to_come).push_back(one);
    }
    Site site(turns);
    std::vector<std::vector<io::RtpHeader>> sent;
    const auto play = [&](const Offers& some) {
      site.play(some);
      std::ranges::move(headers_in(std::exchange(site.whole, {})), std::back_inserter(sent));
    };
    play(past);
    const auto held_for = [&](const std::string& feed) {
      return feed == "a" ? 1200ms : latency_of_b;
    };
    if (is_near_cut(turns, site.switcher.turn(), date, held_for)) continue;
    ++allowed;
    using Passed = std::tuple<Switcher::Position, ChannelNumbering>;
    const Passed passed =
        decode_body<Passed>(encode_body(site.switcher.position(), site.numbering)).value();
    play(in_hand);
    site.switcher = {};
    site.switcher.resume(std::get<0>(passed));
    site.switcher.set_schedule(turns);
    site.numbering = std::get<1>(passed);
    play(to_come);
    EXPECT_TRUE(sent == headers_in(twin.whole))
        << "at " << to_seconds(date - kStart) << " s, with b at " << to_ms(latency_of_b) << " ms";
  }
  EXPECT_GT(allowed, 25);
}

TEST(Switcher, AnUpgradeWaitsForAFeedThatStartsLongAfterItsTurnBegan) {
  const auto held_for = [](const std::string& /*feed*/) { return 1200ms; };
  const std::vector<Turn> turns{{{}, "a"}, {kStart, "b"}};
  EXPECT_TRUE(is_near_cut(turns, {}, kStart - 1h, held_for));
  EXPECT_FALSE(is_near_cut(turns, turns[0], kStart - 1h, held_for));
  EXPECT_TRUE(is_near_cut(turns, turns[0], kStart + 1h, held_for));
  EXPECT_FALSE(is_near_cut(turns, turns[1], kStart + 1h, held_for));
}

TEST(Switcher, CutsAtTheFirstKeyframeFromTheNamedTimeAndNumbersRunOn) {
  for (const Duration latency : {500ms, 1200ms, 3000ms}) {
    const Offers all = two_feeds(1, latency);
    Site site(there_and_back());
    site.play(all);
    ASSERT_EQ(site.cuts.size(), 2U);
    for (size_t cut = 0; cut < 2; ++cut) {
      const Turn turn = there_and_back()[cut + 1];
      const auto key = std::ranges::find_if(all, [&](const Offered& one) {
        return one.feed == turn.feed && one.frame.traits.keyframe &&
               one.frame.capture_utc >= turn.at;
      });
      EXPECT_EQ(&all[site.cuts[cut]], &*key);
      const Offered& before = all[std::prev(site.whole.find(site.cuts[cut]))->first];
      EXPECT_NE(before.feed, turn.feed);
      EXPECT_LE(due_date(key->frame) - due_date(before.frame), before.frame.traits.span + 8ms);
    }
    EXPECT_EQ(longest_step(site), 1);
    EXPECT_TRUE(site.unsure.empty());
  }
}

TEST(Switcher, UnderLossASiteShowsNothingThatOthersDoNotAndKnowsWhatItWithheld) {
  int differing = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    const Offers all = two_feeds(seed, seed % 2 == 0 ? 1200ms : 700ms);
    Site sound(there_and_back());
    sound.play(all);
    Random random(seed);
    const size_t outage = sound.cuts[0] - (random.next() % 120);
    const size_t length = random.next() % 120;
    const Lacks lacks = [&](size_t index) {
      return mix((seed << 20U) + index) % 50 == 0 || (index >= outage && index < outage + length &&
                                                      (seed % 3 == 0 || all[index].feed == "b"));
    };
    Site lossy(there_and_back());
    lossy.play(all, lacks);
    const bool may_differ = lossy.numbering.leads().may_differ_from_twin;
    differing += may_differ ? 1 : 0;
    for (const auto& [index, headers] : lossy.whole) {
      ASSERT_TRUE(sound.whole.contains(index));
      ASSERT_TRUE(may_differ ||
                  (headers == sound.whole[index] && lossy.paced[index] == sound.paced[index]));
    }
    for (const auto& [index, headers] : sound.whole)
      ASSERT_TRUE(lacks(index) || lossy.whole.contains(index) || lossy.unsure.contains(index));
    EXPECT_LT(lossy.unsure.size(), 250U);
    EXPECT_LT(longest_step(lossy), 32'768);
  }
  EXPECT_GT(differing, 0);
  EXPECT_LT(differing, 60);
}

TEST(Switcher, ATwinThatRestartsAfterACutSendsTheSameHeaders) {
  const Offers all = two_feeds();
  Site steady(there_and_back());
  steady.play(all);
  const size_t stop = steady.cuts[0] + 100;
  Site before(there_and_back());
  before.play(all, [&](size_t index) { return index >= stop; });
  Site after(there_and_back());
  after.numbering.recall(before.numbering.leads());
  after.play(all, [&](size_t index) { return index < stop + 200; });
  steady.whole.erase(steady.whole.begin(), steady.whole.lower_bound(stop + 200));
  EXPECT_EQ(after.whole, steady.whole);
  EXPECT_FALSE(after.numbering.leads().may_differ_from_twin);
}

TEST(Switcher, ATwinThatMissedACutSaysSoAndASwitchToTheSameFeedMovesNoNumber) {
  const Offers all = two_feeds();
  const std::vector<Turn> turns{{{}, "a"}, {kStart + 6s, "b"}, {kStart + 20s, "b"}};
  Site steady(turns);
  steady.play(all);
  Site late(turns);
  late.play(all, [](size_t index) { return index < 900 || index >= 1200; });
  EXPECT_TRUE(late.numbering.leads().may_differ_from_twin);
  late.play(all, [](size_t index) { return index < 1200; });
  EXPECT_TRUE(late.numbering.leads().may_differ_from_twin);
  EXPECT_EQ(longest_step(steady), 1);
}

TEST(Switcher, ABlackoutHoldsEvenIfTheOtherFeedNeverComes) {
  const Offers all = two_feeds();
  Site site({{{}, "a"}, {kStart + 6s, "b"}}, false);
  site.play(all, [&](size_t index) { return all[index].feed == "b"; });
  const UtcTime last = all[site.whole.rbegin()->first].frame.capture_utc;
  EXPECT_TRUE(last < kStart + 6s && last > kStart + 5950ms);
}

TEST(Switcher, AFeedThatHasLeftStaysOffWhenTheNextComesBackFromAPause) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    const UtcTime stops = kStart + from_seconds(random.between(5, 6));
    const Duration pause = from_seconds(random.between(1.5, 10));
    Offers all = two_feeds(seed);
    for (auto& [feed, frame] : all) {
      if (feed == "b" && frame.capture_utc > stops) frame.capture_utc += pause;
    }
    std::ranges::stable_sort(all, {}, [](const Offered& one) { return due_date(one.frame); });
    Site site({{{}, "a"}, {kStart + 6s, "b"}});
    site.play(all);
    EXPECT_EQ(site.cuts.size(), 1U);
    for (const auto& [index, headers] : site.whole)
      ASSERT_TRUE(all[index].feed == "b" || all[index].frame.capture_utc < kStart + 6100ms);
  }
}

TEST(Switcher, ASegmentThatWasOpenedByTimeIsNoPlaceToCut) {
  Offers all;
  add_feed(all, "a", 20ms, 50, 1200ms, 1);
  add_feed(all, "b", 40ms, 300, 1200ms, 2);
  for (auto& [feed, frame] : all) {
    if (feed != "b" || frame.capture_utc < kStart + 12s) continue;
    frame.traits.keyframe &= frame.capture_utc > kStart + 20s;
    Marks marks = marks_of(frame).value();
    marks.target_seconds = 12;
    frame.marks = encode_body(marks);
  }
  for (const size_t lost : {0, 10}) {
    Site site({{{}, "a"}, {kStart + 2s, "b"}});
    site.play(all, [&](size_t index) { return index >= 400 && index < 400 + lost; });
    const auto first = std::ranges::find_if(
        site.whole, [&](const auto& one) { return all[one.first].feed == "b"; });
    ASSERT_NE(first, site.whole.end());
    EXPECT_TRUE(all[first->first].frame.traits.keyframe);
  }
}

TEST(Switcher, ATurnThatItHearsOfTooLateBeginsAtTheNextKeyframe) {
  const Offers all = two_feeds();
  Site site({Turn{.feed = "a"}});
  site.play(all, [](size_t index) { return index >= 900; });
  site.switcher.set_schedule({{{}, "a"}, {kStart + 6s, "b"}});
  site.play(all, [](size_t index) { return index < 900; });
  const Offered& first = all[site.whole.lower_bound(900)->first];
  EXPECT_EQ(first.feed, "b");
  EXPECT_TRUE(first.frame.traits.keyframe);
}

TEST(Switcher, ASwitchToTheSameFeedRenewsItAtAKeyframeAndLosesNothing) {
  Switcher switcher;
  switcher.set_schedule({{{}, "b"}, {kStart + 6s, "b"}});
  int renewals = 0;
  for (const auto& [feed, frame] : two_feeds()) {
    const Switcher::Choice choice = switcher.choose(feed, frame);
    ASSERT_EQ(choice.passes(), feed == "b");
    if (choice.verdict != Switcher::Verdict::kRenews) continue;
    EXPECT_TRUE(frame.traits.keyframe);
    ++renewals;
  }
  EXPECT_EQ(renewals, 1);
}

TEST(Switcher, AnEdgeThatStartsAfterAMatchKnowsThatItsFirstFeedOnlyWaits) {
  const Offers all = two_feeds();
  Site site({{{}, "a"}, {kStart + 2s, "b", kStart + 5s}});
  site.play(all, [&](size_t index) { return index < 900 || all[index].feed == "b"; });
  EXPECT_TRUE(site.whole.empty());
  EXPECT_TRUE(site.unsure.empty());
}

TEST(Switcher, AFrameThatIsRepairedInTimeIsNoHole) {
  const Offers all = two_feeds();
  Site sound(there_and_back());
  sound.play(all);
  Site repaired(there_and_back());
  repaired.comes_late = sound.cuts[0] - 3;
  ASSERT_EQ(all[*repaired.comes_late].feed, "b");
  repaired.play(all);
  EXPECT_EQ(repaired.whole, sound.whole);
}

TEST(Switcher, AFeedThatANewSourceCountsAfreshIsCutToLikeAnyOther) {
  Offers all = two_feeds();
  for (auto& [feed, frame] : all) {
    if (feed == "b" && frame.capture_utc < kStart + 3s)
      std::tie(frame.epoch, frame.timeline) = std::pair(9, TimelineId{9});
  }
  Site site(there_and_back());
  site.play(all);
  EXPECT_EQ(site.cuts.size(), 2U);
  EXPECT_TRUE(site.unsure.empty());
}

TEST(Switcher, ATurnHoldsWhenTheDateStepsALittleBack) {
  Offers all = two_feeds();
  const std::vector<Turn> turns{{{}, "a"}, {kStart + 6s, "b"}};
  Site sound(turns);
  sound.play(all);
  Switcher switcher;
  switcher.set_schedule(turns);
  for (size_t index = 0; index < all.size(); ++index) {
    if (index > sound.cuts[0]) all[index].frame.capture_utc -= 1900ms;
    const bool passes = switcher.choose(all[index].feed, all[index].frame).passes();
    ASSERT_TRUE(index < sound.cuts[0] || passes == sound.whole.contains(index));
  }
}

TEST(Switcher, AStepOfTheSourcesDateDoesNotShowInTheStamps) {
  for (const Duration step : {-1900ms, 60ms, 4000ms}) {
    Offers all;
    add_feed(all, "a", 20ms, 50, 1200ms, 1);
    Site steady({Turn{.feed = "a"}}, false);
    steady.play(all);
    for (Offered& one : std::span(all).subspan(500)) one.frame.capture_utc += step;
    Site stepped({Turn{.feed = "a"}}, false);
    stepped.play(all);
    EXPECT_TRUE(stepped.whole == steady.whole);
  }
}

TEST(Switcher, ItGoesBackToTheRightTurnWhenAWrongDateIsCorrected) {
  Switcher switcher;
  switcher.set_schedule({{kStart, "a", kStart + 1h}, {kStart + 3h, "b"}});
  for (auto& [feed, frame] : two_feeds()) {
    const Duration since = frame.capture_utc - kStart;
    if (since < 10s) frame.capture_utc += 3h;
    const bool passes = switcher.choose(feed, frame).passes();
    ASSERT_TRUE(since < 13s || passes == (feed == "a"));
  }
}

TEST(Switcher, AFeedThatAWrongDateHasSilencedPlaysWhenThatIsCorrected) {
  Switcher switcher;
  switcher.set_schedule({{{}, "a"}, {kStart + 1h, "c"}});
  for (auto& [feed, frame] : two_feeds()) {
    const bool is_wrong = frame.capture_utc > kStart + 5s && frame.capture_utc < kStart + 10s;
    if (is_wrong) frame.capture_utc += 3h;
    ASSERT_EQ(switcher.choose(feed, frame).passes(), feed == "a" && !is_wrong);
  }
}

TEST(Switcher, NumbersRunOnFromAMatchThatHasEnded) {
  Site site({{kStart + 1s, "a", kStart + 5s}, {kStart + 6s, "b", kStart + 9s}});
  site.play(two_feeds());
  EXPECT_EQ(site.cuts.size(), 2U);
  EXPECT_EQ(longest_step(site), 1);
}

TEST(Switcher, ADropoutOfTheNextFeedCostsNothingAndTheOtherSourceMayFillIt) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const UtcTime from = kStart + from_seconds(random.between(5.5, 7));
    const UtcTime until = from + from_seconds(random.between(0.1, 0.9));
    const bool is_filled = random.chance(0.5);
    const auto is_lost = [&](const Offered& one) {
      return one.feed == "b" && one.frame.capture_utc >= from && one.frame.capture_utc < until;
    };
    Offers all = two_feeds(seed);
    const auto after = std::ranges::find_if(
        all, [&](const Offered& one) { return one.feed == "b" && one.frame.capture_utc >= until; });
    after->frame.traits.lost_before = std::ranges::count_if(all, is_lost);
    const Frame back = after->frame;
    if (!is_filled) std::erase_if(all, is_lost);
    Site site({{{}, "a"}, {kStart + 6s, "b"}});
    site.comes_early = {from, {"b", back}};
    site.play(all);
    const auto key = std::ranges::find_if(all, [](const Offered& one) {
      return one.feed == "b" && one.frame.traits.keyframe && one.frame.capture_utc >= kStart + 6s;
    });
    EXPECT_EQ(site.cuts, std::vector{static_cast<size_t>(key - all.begin())});
    EXPECT_TRUE(site.unsure.empty());
  }
}

TEST(Switcher, AScrambledFeedThatHasFlaggedNoKeyframeIsCutToAtOnce) {
  for (const bool is_scrambled : {false, true}) {
    Offers all;
    add_feed(all, "a", 20ms, 50, 1200ms, 1);
    for (auto& [feed, frame] : all) {
      frame.traits.keyframe = false;
      frame.marks = encode_body(Marks{});
      frame.bytes[3] = is_scrambled ? 0x80 : 0;
    }
    Site site({{kStart + 6s, "a"}});
    site.play(all);
    EXPECT_EQ(site.whole.size(), is_scrambled ? 1200U : 0U);
  }
}

TEST(Switcher, TheOldFeedPlaysUpToTheKeyframeOfOneWhoseDatesAreBehind) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const Duration behind = from_seconds(Random(seed).between(0, 1));
    const auto leaves = [&](const Offered& one) {
      return due_date(one.frame) + (one.feed == "b" ? behind : 0s);
    };
    Offers all = two_feeds(seed);
    std::ranges::stable_sort(all, {}, leaves);
    Switcher switcher;
    switcher.set_schedule({{{}, "a"}, {kStart + 6s, "b"}});
    for (auto due = all.begin(); switcher.turn().feed != "b"; ++due) {
      ASSERT_LT(leaves(*due), kStart + 20s);
      for (auto held = due; leaves(*held) < leaves(*due) + 1100ms; ++held) {
        if (leaves(*held) < leaves(*due) + 200ms || switcher.needs_more_of(held->feed))
          switcher.foresee(held->feed, held->frame);
      }
      ASSERT_NE(switcher.choose(due->feed, due->frame).verdict, Switcher::Verdict::kUnsure);
    }
  }
}

TEST(Switcher, OneThatStartsOnAFeedWithNoSegmentsCannotTellWhetherItOnlyWaits) {
  Switcher switcher;
  switcher.set_schedule({{kStart + 1s, "a"}});
  int waited = 0;
  for (auto [feed, frame] : two_feeds()) {
    if (feed != "a" || frame.capture_utc < kStart + 1300ms) continue;
    frame.marks = {};
    const Switcher::Choice choice = switcher.choose(feed, frame);
    if (choice.passes()) break;
    EXPECT_FALSE(choice.only_waits);
    EXPECT_TRUE(choice.may_only_wait);
    ++waited;
  }
  EXPECT_GT(waited, 0);
}

TEST(Switcher, AFeedThatHasLeftOnlyWaitsThoughTheNextIsSilent) {
  for (const Duration stops : {0ms, 5000ms, 6500ms}) {
    Switcher switcher;
    switcher.set_schedule({{{}, "a"}, {kStart + 6s, "b"}});
    for (const auto& [feed, frame] : two_feeds()) {
      if (feed == "b" && frame.capture_utc >= kStart + stops) continue;
      ASSERT_TRUE(switcher.choose(feed, frame).only_waits || frame.capture_utc < kStart + 8s);
    }
  }
}

}  // namespace
}  // namespace lockstep
