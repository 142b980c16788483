// Holds the product's channel to the model, frame for frame. DAYS=N and FIRST_DAY=N choose others.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/base/message.h"
#include "core/control/schedule.h"
#include "core/egress/channel_numbering.h"
#include "core/marks/marks.h"
#include "lab/schedule/day.h"

namespace lockstep::lab {
namespace {

using Frames = std::vector<std::pair<std::string, Frame>>;

double seconds_at(UtcTime date) { return to_seconds(date - RandomDay::date_of(0)); }

Frames frames_of(const RandomDay& day, Random& random) {
  Frames all;
  for (const std::string& feed : day.feeds()) {
    const Duration span = random.chance(0.5) ? 125ms : 200ms;
    const std::uint64_t group = 1 + random.below(14);
    constexpr std::array kLatencies{700ms, 1200ms, 1200ms, 1200ms, 2100ms};
    Frame frame{.epoch = 1, .latency = kLatencies.at(random.below(kLatencies.size()))};
    frame.capture_utc = RandomDay::date_of(0) + std::chrono::microseconds(random.below(span / 1us));
    frame.first_datagram = random.below(1'000'000);
    frame.bytes.resize(188);
    for (Milliseconds opened{}; seconds_at(due_date(frame)) < RandomDay::kLength;) {
      frame.traits = {.keyframe = frame.number % group == 0, .span = span};
      if (frame.traits.keyframe) opened = date_of(frame);
      frame.marks = encode_body(
          Marks{.start = Marks::Start::kKnown,
                .date_offset_ms = static_cast<std::int16_t>((date_of(frame) - opened).count())});
      all.emplace_back(feed, frame);
      ++frame.number;
      ++frame.first_datagram;
      frame.capture_utc += span;
    }
  }
  std::ranges::stable_sort(all, {}, [](const auto& one) { return due_date(one.second); });
  return all;
}

struct Habits {
  Duration hears_after{};
  Duration starts_feed_in{};
  /// It is down for 2 s from then.
  UtcTime restarts_at = UtcTime::max();
};

struct Given {
  std::uint16_t number = 0;
  bool may_differ_from_twin = false;
  /// It is one of the few frames in which twins leap to the same numbers.
  bool is_leaping = false;
};

/// An edge's channel for a day. It has the frames of the feeds that it has heard it may draw.
class Edge {
 public:
  Edge(const RandomDay& day, const Frames& frames, const Habits& habits)
      : day_(day), habits_(habits), unheard_(std::next(day.views().begin())) {
    follow();
    for (const auto& [feed, periods] : rights_) opened_at_[feed] = {};
    for (size_t index = 0, cued = 0; index < frames.size(); ++index) {
      const auto& [feed, frame] = frames[index];
      advance(due_date(frame));
      for (; cued < frames.size() && due_date(frames[cued].second) < due_date(frame) + 200ms;
           ++cued) {
        const auto& [its, coming] = frames[cued];
        if (has(its, coming)) switcher_.foresee(its, coming);
      }
      if (has(feed, frame)) offer(index, feed, frame);
    }
  }

  std::map<size_t, Given> given;

 private:
  void follow() {
    const Decisions& view = std::prev(unheard_)->second;
    switcher_.set_schedule(schedule_of(view, RandomDay::kEdge, day_.feeds(), day_.first_feed()));
    for (const std::string& feed : day_.feeds())
      rights_[feed] = view.rights().periods(node_id(RandomDay::kEdge), feed);
  }

  void advance(UtcTime now) {
    if (now >= habits_.restarts_at) {
      for (const std::string& feed : day_.feeds()) opened_at_[feed] = now + 2s;
      habits_.restarts_at = UtcTime::max();
      switcher_ = {};
      numbering_.recall(std::exchange(numbering_, {}).leads());
      follow();
    }
    if (unheard_ != day_.views().end() && now >= unheard_->first + habits_.hears_after) {
      ++unheard_;
      follow();
    }
    for (const auto& [feed, periods] : rights_) {
      const auto is_open = [now](const Period& right) {
        return right.overlaps({now - 2400ms, now});
      };
      opened_at_.try_emplace(feed, now);
      if (std::ranges::none_of(periods, is_open)) opened_at_.erase(feed);
    }
  }

  [[nodiscard]] bool has(const std::string& feed, const Frame& frame) const {
    return opened_at_.contains(feed) &&
           due_date(frame) >= opened_at_.at(feed) + habits_.starts_feed_in &&
           std::ranges::any_of(rights_.at(feed), [&](const Period& right) {
             return right.contains(frame.capture_utc);
           });
  }

  void offer(size_t index, const std::string& feed, const Frame& frame) {
    const Switcher::Choice choice = switcher_.choose(feed, frame);
    if (!choice.passes()) return;
    since_joining_ = choice.joins_twins() ? 0 : since_joining_ + 1;
    const Frame sent = numbering_.renumber(frame, switcher_.turn(), choice, {true}).value();
    given[index] = {static_cast<std::uint16_t>(sent.first_datagram),
                    numbering_.leads().may_differ_from_twin, since_joining_ < 2};
  }

  const RandomDay& day_;
  Habits habits_;
  std::map<UtcTime, Decisions>::const_iterator unheard_;
  std::map<std::string, std::vector<Period>> rights_;
  std::map<std::string, UtcTime> opened_at_;
  Switcher switcher_;
  ChannelNumbering numbering_;
  int since_joining_ = 0;
};

struct Trial {
  explicit Trial(std::uint64_t seed) : random(~seed), day(seed), frames(frames_of(day, random)) {
    std::vector<model::Picture> pictures;
    for (const auto& [feed, frame] : frames) {
      const auto captured = (frame.capture_utc - RandomDay::date_of(0)) / 1us;
      pictures.push_back({feed, captured, captured + (frame.latency / 1us), frame.traits.keyframe});
    }
    aired = day.model().aired(pictures);
  }

  Edge edge(Duration hears_within, UtcTime restarts_at = UtcTime::max()) {
    return {day,
            frames,
            {from_seconds(random.between(0, to_seconds(hears_within))),
             from_seconds(random.between(0.5, 4)), restarts_at}};
  }

  /// An edge lets go of a withdrawn feed at once, and cannot show one that it has yet to draw.
  [[nodiscard]] bool is_owed(size_t index) const {
    const double due = seconds_at(due_date(frames[index].second));
    const auto is_within = [due](double length) {
      return [=](model::Second from) { return due >= from && due < from + length; };
    };
    return aired[index] && std::ranges::none_of(day.withdrawals(), is_within(2.2)) &&
           std::ranges::none_of(day.model().hasty_turns(), is_within(8));
  }

  /// An edge that has had no frame of the next feed cannot know that its latency is shorter. So it
  /// plays what was captured before that turn's time to the end.
  [[nodiscard]] bool may_air(size_t index, bool has_just_started = false) const {
    const Frame& frame = frames[index].second;
    return aired[index] || std::ranges::any_of(day.model().turns(), [&](const model::Turn& next) {
             return Period{frame.capture_utc, due_date(frame)}.contains(
                        RandomDay::date_of(next.at)) &&
                    (has_just_started ||
                     std::ranges::count(day.model().hasty_turns(), next.at) > 0);
           });
  }

  [[nodiscard]] std::string story(size_t index) const {
    const auto& [feed, frame] = frames[index];
    std::string text = fmt::format("the frame of {} at {:.3f} s\n{}the model:", feed,
                                   seconds_at(frame.capture_utc), day.diary());
    for (const model::Turn& turn : day.model().turns())
      text += fmt::format(" {} {}-{}", turn.feed, turn.at, turn.until);
    text += "\nthe product, then:";
    const Decisions& view = std::prev(day.views().upper_bound(due_date(frame)))->second;
    for (const Turn& turn : schedule_of(view, RandomDay::kEdge, day.feeds(), day.first_feed()))
      text +=
          fmt::format(" {} {:.0f}-{:.0f}", turn.feed, seconds_at(turn.at), seconds_at(turn.until));
    return text;
  }

  Random random;
  RandomDay day;
  Frames frames;
  std::vector<bool> aired;
};

void for_each_day(void (*check)(Trial&)) {
  const auto setting = [](const char* name, std::uint64_t usual) -> std::uint64_t {
    const char* given = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return given != nullptr ? std::stoull(given) : usual;
  };
  const std::uint64_t first = setting("FIRST_DAY", 1);
  for (auto seed = first; seed < first + setting("DAYS", 100) && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("FIRST_DAY={}", seed));
    Trial trial(seed);
    check(trial);
  }
}

TEST(RandomDays, TwinsAirWhatTheModelSaysUnderTheSameNumbers) {
  for_each_day([](Trial& trial) {
    ASSERT_EQ(trial.day.disputed_orders(), 0) << trial.day.diary();
    const std::array twins{trial.edge(250ms).given, trial.edge(250ms).given};
    bool was_all_owed = true;
    for (size_t index = 0; index < trial.frames.size(); ++index) {
      // Twins that had yet to draw a feed cannot know that none of it aired.
      const auto& hasty = trial.day.model().hasty_turns();
      was_all_owed &=
          trial.aired[index] == trial.is_owed(index) &&
          (hasty.empty() || seconds_at(due_date(trial.frames[index].second)) < hasty.front());
      for (const auto& given : twins) {
        ASSERT_TRUE(given.contains(index) ? trial.may_air(index) : !trial.is_owed(index))
            << (trial.aired[index] ? "lacks " : "gave ") << trial.story(index);
      }
      if (!twins[0].contains(index) || !twins[1].contains(index)) continue;
      const Given one = twins[0].at(index);
      const Given other = twins[1].at(index);
      ASSERT_TRUE(one.may_differ_from_twin || other.may_differ_from_twin
                      ? !was_all_owed
                      : one.number == other.number || one.is_leaping || other.is_leaping)
          << "twins part at " << trial.story(index);
    }
  });
}

TEST(RandomDays, AnEdgeThatRestartsFindsItsPlace) {
  for_each_day([](Trial& trial) {
    const UtcTime restart =
        RandomDay::date_of(0) + from_seconds(trial.random.between(1, RandomDay::kLength));
    const auto given = trial.edge(250ms, restart).given;
    for (size_t index = 0; index < trial.frames.size(); ++index) {
      const bool is_down =
          Period{restart, restart + 10s}.contains(due_date(trial.frames[index].second));
      ASSERT_TRUE(given.contains(index) ? trial.may_air(index, is_down)
                                        : is_down || !trial.is_owed(index))
          << "restarted at " << seconds_at(restart) << (trial.aired[index] ? ", lacks " : ", gave ")
          << trial.story(index);
    }
  });
}

TEST(RandomDays, AnEdgeThatHearsLateSoonAirsWhatTheOthersDo) {
  for_each_day([](Trial& trial) {
    const auto given = trial.edge(2500ms).given;
    for (size_t index = 0; index < trial.frames.size(); ++index) {
      const UtcTime due = due_date(trial.frames[index].second);
      if (due < std::prev(trial.day.views().upper_bound(due))->first + 11s) continue;
      ASSERT_TRUE(given.contains(index) ? trial.may_air(index) : !trial.is_owed(index))
          << trial.story(index);
    }
  });
}

}  // namespace
}  // namespace lockstep::lab
