#include "core/account/runs.h"

#include <cmath>
#include <map>
#include <set>

namespace lockstep {
namespace {

/// The times of frames inside a run are estimates, but never by this much.
constexpr Duration kNear = 1s;
constexpr Duration kRoundingOfTime = 10ms;
/// No real entry has as many, and no sum of them overflows.
constexpr std::uint64_t kMostFrames = std::uint64_t{1} << 40U;

/// How many of the run's frames were captured before `time`, give or take `rounding` of a frame.
std::uint64_t frames_before(const Run& run, UtcTime time, double rounding) {
  if (time <= run.span.from) return 0;
  if (time >= run.span.to) return run.frames;
  const double share = to_seconds(time - run.span.from) / to_seconds(run.span.length());
  const double frames = std::ceil((share * static_cast<double>(run.frames)) - rounding);
  return std::min(run.frames, static_cast<std::uint64_t>(std::max(0.0, frames)));
}

/// The time from the index `begin` to before `end`, of `count` frames that share `span`.
Span time_of(const Span& span, std::uint64_t begin, std::uint64_t end, std::uint64_t count) {
  const auto at = [&](std::uint64_t index) {
    const double share = static_cast<double>(index) / static_cast<double>(count);
    return index == count ? span.to : span.from + from_seconds(to_seconds(span.length()) * share);
  };
  return {at(begin), at(end)};
}

bool runs_on(const Run& run, const Run& next) {
  const Duration step = next.dating.step_to(run.dating);
  return run.is_numbered() && next.is_numbered() && next.epoch == run.epoch &&
         next.cause == run.cause && next.first == run.last + 1 && next.spoiled == 0s &&
         run.spoiled == 0s && next.dating.timeline == run.dating.timeline &&
         std::chrono::abs(step) < 2ms &&
         std::chrono::abs(next.span.from + step - run.span.to) < 10us;
}

Runs without_holes(const Entry& entry) {
  const Run whole = run_of(entry);
  if (entry.holes.empty() || !entry.is_numbered()) return {whole};
  const std::uint64_t count = entry.last - entry.first + 1;
  Runs runs;
  Duration spoiled = entry.spoiled;
  std::uint64_t begin = 0;
  for (size_t hole = 0; hole <= entry.holes.size(); ++hole) {
    const std::uint64_t end =
        hole < entry.holes.size() ? std::min<std::uint64_t>(entry.holes[hole], count) : count;
    if (end > begin) {
      Run& run = runs.emplace_back(whole);
      run.first = entry.first + begin;
      run.last = entry.first + end - 1;
      run.frames = std::min(end - begin, kMostFrames);
      run.span = time_of(whole.span, begin, end, count);
      // The picture is spoiled after a hole. Whatever is left over was so from the start.
      run.spoiled = begin > 0 ? std::min(spoiled, run.span.length()) : 0s;
      spoiled -= run.spoiled;
    }
    begin = std::max(begin, end + 1);
  }
  if (!runs.empty()) runs.front().spoiled += spoiled;
  return runs;
}

/// Epochs, the earlier first, that count on from each other, as one host has seen by playing both.
/// Otherwise one number may name two pictures, and only times can be compared.
using Successions = std::set<std::pair<Epoch, Epoch>>;

Successions successions_in(const std::vector<Coverage>& parts) {
  Successions successions;
  for (const Coverage& part : parts) {
    std::map<Epoch, std::pair<FrameNumber, FrameNumber>> numbers;
    for (const Run& run : part.played) {
      auto& [first, last] = numbers.try_emplace(run.epoch, run.first, run.last).first->second;
      first = std::min(first, run.first);
      last = std::max(last, run.last);
    }
    for (auto later = numbers.begin(); later != numbers.end(); ++later) {
      if (later == numbers.begin()) continue;
      const auto& [epoch, before] = *std::prev(later);
      if (later->second.first == before.second + 1) successions.emplace(epoch, later->first);
    }
  }
  return successions;
}

/// A place in a run: before the frame with this index, and at this time.
struct Place {
  std::uint64_t index = 0;
  UtcTime time;
};

/// Where `cover` begins and ends in `run`. Numbers are exact, within epochs that count alike.
std::pair<Place, Place> find(const Run& cover, const Run& run, const Successions& successions) {
  const bool count_alike =
      run.epoch == cover.epoch ||
      (successions.contains(std::minmax(run.epoch, cover.epoch)) &&
       !run.has_cause(Cause::kNumberUsed) && !cover.has_cause(Cause::kNumberUsed));
  const bool by_number = run.is_numbered() && cover.is_numbered() && count_alike;
  const auto place = [&](FrameNumber number, UtcTime time) {
    time = std::clamp(time, run.span.from, run.span.to);
    if (!by_number) return Place{frames_before(run, time, 0.5), time};
    const std::uint64_t index = std::min(std::max(number, run.first) - run.first, run.frames);
    return Place{index, index == 0 ? run.span.from : index == run.frames ? run.span.to : time};
  };
  return {place(cover.first, cover.span.from), place(cover.last + 1, cover.span.to)};
}

/// The parts of `runs` that `covers` lacks at about the same time. Both are in order of time.
Runs without(const Runs& runs, const Runs& covers, const Successions& successions) {
  Runs rest;
  auto first_cover = covers.begin();
  for (const Run& run : runs) {
    Place reached{0, run.span.from};
    const auto keep_until = [&](const Place& end) {
      if (end.index <= reached.index) return;
      rest.push_back(
          slice(run, reached.index, end.index, {reached.time, std::max(reached.time, end.time)}));
    };
    while (first_cover != covers.end() && first_cover->span.to + kNear < run.span.from)
      ++first_cover;
    for (auto cover = first_cover; cover != covers.end() && cover->span.from < run.span.to + kNear;
         ++cover) {
      const auto [begin, end] = find(*cover, run, successions);
      if (begin.index == end.index && begin.time == end.time) continue;
      keep_until(begin);
      reached = {std::max(reached.index, end.index), std::max(reached.time, end.time)};
    }
    keep_until({run.frames, run.span.to});
  }
  return rest;
}

/// The gaps without the numbers that `covers` have in the same epoch. An edge that was cut off
/// cannot know when each number was captured, so these may be any time apart.
Runs without_numbers(Runs gaps, const Runs& covers) {
  if (gaps.empty()) return gaps;
  const auto is_exact = [](const Run& one) {
    return one.is_numbered() && !one.has_cause(Cause::kNumberUsed);
  };
  // By timeline and epoch: the first and last numbers, in order and apart.
  using Numbers = std::vector<std::pair<FrameNumber, FrameNumber>>;
  std::map<std::pair<std::uint32_t, Epoch>, Numbers> covered;
  for (const Run& cover : covers) {
    if (is_exact(cover))
      covered[{cover.dating.timeline, cover.epoch}].emplace_back(cover.first, cover.last);
  }
  for (auto& [epoch, numbers] : covered) std::ranges::sort(numbers);
  Runs rest;
  for (Run& gap : gaps) {
    const auto numbers = covered.find({gap.dating.timeline, gap.epoch});
    if (!is_exact(gap) || numbers == covered.end()) {
      rest.push_back(std::move(gap));
      continue;
    }
    std::uint64_t reached = 0;
    const auto keep_until = [&](std::uint64_t end) {
      if (end > reached)
        rest.push_back(slice(gap, reached, end, time_of(gap.span, reached, end, gap.frames)));
    };
    auto at =
        std::ranges::lower_bound(numbers->second, gap.first, {}, &Numbers::value_type::second);
    for (; at != numbers->second.end() && at->first <= gap.last; ++at) {
      keep_until(std::max(at->first, gap.first) - gap.first);
      reached = std::max(reached, std::clamp(at->second, gap.first, gap.last) + 1 - gap.first);
    }
    keep_until(gap.frames);
  }
  return rest;
}

void merge_into(Runs& runs, Runs more) {
  std::ranges::move(more, std::back_inserter(runs));
  sort_by_time(runs);
}

std::uint64_t frames_in(const Runs& runs) {
  std::uint64_t frames = 0;
  for (const Run& run : runs) frames += run.frames;
  return frames;
}

}  // namespace

Run run_of(const Entry& entry) {
  return {.span = entry.span().moved(0s),
          .dating = entry.dating,
          .epoch = entry.epoch,
          .first = entry.first,
          .last = entry.last,
          .frames = std::min(entry.frames, kMostFrames),
          .is_estimate = entry.timed,
          .is_missed = entry.kind != kPlayedEntry,
          .cause = entry.subject,
          .spoiled = entry.spoiled,
          .clock_error = entry.clock_error};
}

Run slice(Run run, std::uint64_t begin, std::uint64_t end, Span span) {
  // Played frames are spoiled only up to a keyframe, so that time lies at the run's start.
  Duration spoiled = std::min(run.span.from + run.spoiled, span.to) - span.from;
  if (run.is_missed) {
    const double share = run.span.length() > 0s
                             ? to_seconds(span.length()) / to_seconds(run.span.length())
                             : static_cast<double>(end > begin);
    spoiled = from_seconds(to_seconds(run.spoiled) * std::min(share, 1.0));
  }
  if (!run.is_estimate) {
    run.first += begin;
    run.last -= run.frames - end;
  }
  run.frames = end - begin;
  run.spoiled = std::max<Duration>(spoiled, 0s);
  run.span = span;
  return run;
}

Run cut(const Run& run, Span span) {
  constexpr double kRounding = 1e-3;
  if (span.from <= run.span.from && span.to > run.span.to) return run;
  const std::uint64_t begin = frames_before(run, span.from, kRounding);
  const std::uint64_t end = std::max(begin, frames_before(run, span.to, kRounding));
  span.from = std::clamp(span.from, run.span.from, run.span.to);
  span.to = std::clamp(span.to, span.from, run.span.to);
  return slice(run, begin, end, span);
}

Runs outside(const Runs& runs, const Spans& spans) {
  Runs rest;
  for (const Run& run : runs) {
    // Frames that came in a burst may take no time.
    if (!spans.meets({run.span.from, std::max(run.span.to, run.span.from + 1ns)})) {
      rest.push_back(run);
      continue;
    }
    for (const Span& span : run.span - spans) {
      if (Run piece = cut(run, span); piece.frames > 0 || run.frames == 0)
        rest.push_back(std::move(piece));
    }
  }
  return rest;
}

Spans spans_of(const Runs& runs) {
  std::vector<Span> spans(runs.size());
  std::ranges::transform(runs, spans.begin(), &Run::span);
  return Spans(std::move(spans));
}

Runs spread(const Runs& gaps, const Spans& time) {
  const Run all{.span = {UtcTime{}, UtcTime{time.total()}}, .frames = frames_in(gaps)};
  Runs pieces;
  auto gap = gaps.begin();
  std::uint64_t used = 0;
  UtcTime passed{};
  for (const Span& span : time) {
    const std::uint64_t before = frames_before(all, passed, 0.5);
    passed += span.length();
    const std::uint64_t room = frames_before(all, passed, 0.5) - before;
    for (std::uint64_t placed = 0; placed < room;) {
      for (; used == gap->frames; used = 0) ++gap;
      const std::uint64_t count = std::min(room - placed, gap->frames - used);
      Run& piece = pieces.emplace_back(
          slice(*gap, used, used + count, time_of(span, placed, placed + count, room)));
      piece.spoiled = piece.span.length();
      used += count;
      placed += count;
    }
  }
  return pieces;
}

void sort_by_time(Runs& runs) { std::ranges::stable_sort(runs, {}, &Run::span); }

void Coverage::add(const Entry& entry, Duration longest) {
  for (Run& run : without_holes(entry)) {
    if (run.frames == 0) continue;
    if (run.is_missed) {
      gaps.push_back(std::move(run));
    } else if (std::exchange(longest_run, longest) != longest || played.empty() ||
               !runs_on(played.back(), run) || run.span.to - played.back().span.from > longest) {
      played.push_back(std::move(run));
    } else {
      Run& longer = played.back();
      longer.span.to = run.span.to + run.dating.step_to(longer.dating);
      longer.last = run.last;
      longer.frames += run.frames;
      longer.clock_error = std::max(longer.clock_error, run.clock_error);
    }
  }
}

// A host's picture is spoiled from its own gap to the next keyframe. The site's is spoiled there
// only if the site had the gap too.
void mend_pictures(Coverage& site) {
  auto gap = site.gaps.begin();
  bool awaiting_keyframe = false;
  for (Run& run : site.played) {
    for (; gap != site.gaps.end() && gap->span.from < run.span.from; ++gap)
      awaiting_keyframe = true;
    if (!awaiting_keyframe) run.spoiled = 0s;
    awaiting_keyframe = run.spoiled > 0s && run.spoiled + kRoundingOfTime >= run.span.length();
  }
}

Coverage overlay(std::vector<Coverage> parts) {
  const Successions successions = successions_in(parts);
  // The first part that has a frame speaks for it.
  const size_t count = parts.size();
  for (const std::string_view lesser : {kWrittenLate, kStandingBy}) {
    const auto is_lesser = [&](const Run& run) { return run.cause == lesser; };
    for (size_t index = 0; index < count; ++index) {
      Runs runs;
      std::ranges::copy_if(parts[index].played, std::back_inserter(runs), is_lesser);
      if (std::erase_if(parts[index].played, is_lesser) > 0) parts.push_back({std::move(runs)});
    }
  }
  const auto less = [&](const Runs& gaps, const Runs& covers) {
    return without_numbers(without(gaps, covers, successions), covers);
  };
  Coverage all;
  std::uint64_t apart = 0;
  for (Coverage& part : parts) {
    sort_by_time(part.played);
    sort_by_time(part.gaps);
    apart += frames_in(part.played) + frames_in(part.gaps);
    Runs gaps = less(all.gaps, part.played);
    merge_into(gaps, less(less(part.gaps, all.played), all.gaps));
    all.gaps = std::move(gaps);
    merge_into(all.played, without(part.played, all.played, successions));
  }
  if (frames_in(all.played) + frames_in(all.gaps) < apart) mend_pictures(all);
  return all;
}

}  // namespace lockstep
