#include "core/telemetry/coverage.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/feed/cause.h"

namespace lockstep {
namespace {

/// The times of frames inside an entry are estimates, but never by this much.
constexpr Duration kNear = 1s;
constexpr Duration kRoundingOfTime = 10ms;

/// The frames from index `begin` to before `end`, with the times given.
Entry slice(Entry entry, std::uint64_t begin, std::uint64_t end, UtcTime from, UtcTime to) {
  // Played frames are spoiled only up to a keyframe, so that time lies at the entry's start.
  Duration spoiled = std::min(entry.from + entry.spoiled, to) - from;
  if (entry.kind == kGapEntry) {
    const double share = entry.to > entry.from
                             ? to_seconds(to - from) / to_seconds(entry.to - entry.from)
                             : static_cast<double>(end > begin);
    spoiled = from_seconds(to_seconds(entry.spoiled) * share);
  }
  if (!entry.timed) {
    entry.first += begin;
    entry.last -= entry.frames - end;
  }
  entry.frames = end - begin;
  entry.spoiled = std::max<Duration>(spoiled, 0s);
  entry.from = from;
  entry.to = to;
  return entry;
}

/// How many of the entry's frames were captured before `time`, give or take `rounding` of a frame.
std::uint64_t frames_before(const Entry& entry, UtcTime time, double rounding) {
  if (time <= entry.from) return 0;
  if (time >= entry.to) return entry.frames;
  const double share = to_seconds(time - entry.from) / to_seconds(entry.to - entry.from);
  const double frames = std::ceil(share * static_cast<double>(entry.frames) - rounding);
  return std::min(entry.frames, static_cast<std::uint64_t>(std::max(0.0, frames)));
}

UtcTime time_at(const Entry& entry, std::uint64_t index, std::uint64_t count) {
  if (index == count) return entry.to;
  return entry.from + from_seconds(to_seconds(entry.to - entry.from) * static_cast<double>(index) /
                                   static_cast<double>(count));
}

/// Its numbers had been played in an earlier epoch, as other pictures.
bool is_spent(const Entry& gap) { return gap.subject == to_string(Cause::kNumberUsed); }

/// A place in an entry: before the frame with this index, and at this time.
struct Place {
  std::uint64_t index = 0;
  UtcTime time;
};

/// Where `cover` begins and ends in `entry`. Numbers are exact, within epochs that count alike.
std::pair<Place, Place> find(const Entry& cover, const Entry& entry,
                             const Successions& successions) {
  const bool count_alike =
      entry.epoch == cover.epoch || (successions.contains(std::minmax(entry.epoch, cover.epoch)) &&
                                     !is_spent(entry) && !is_spent(cover));
  const bool by_number = entry.is_numbered() && cover.is_numbered() && count_alike;
  const auto place = [&](FrameNumber number, UtcTime time) {
    time = std::clamp(time, entry.from, entry.to);
    if (!by_number) return Place{frames_before(entry, time, 0.5), time};
    const std::uint64_t index = std::clamp(number, entry.first, entry.last + 1) - entry.first;
    return Place{index, index == 0 ? entry.from : index == entry.frames ? entry.to : time};
  };
  return {place(cover.first, cover.from), place(cover.last + 1, cover.to)};
}

/// The gaps without the numbers that `covers` have in the same epoch. An edge that was cut off
/// across a break can only guess on which side of it a number lay, so these may be any time apart.
std::vector<Entry> without_numbers(std::vector<Entry> gaps, const std::vector<Entry>& covers) {
  if (gaps.empty()) return gaps;
  const auto is_exact = [](const Entry& one) { return one.is_numbered() && !is_spent(one); };
  // By timeline and epoch: the first and last numbers, in order and apart.
  using Runs = std::vector<std::pair<FrameNumber, FrameNumber>>;
  std::map<std::pair<std::uint32_t, Epoch>, Runs> covered;
  for (const Entry& cover : covers) {
    if (is_exact(cover))
      covered[{cover.dating.timeline, cover.epoch}].emplace_back(cover.first, cover.last);
  }
  for (auto& [epoch, runs] : covered) std::ranges::sort(runs);
  std::vector<Entry> rest;
  for (Entry& gap : gaps) {
    const auto runs = covered.find({gap.dating.timeline, gap.epoch});
    if (!is_exact(gap) || runs == covered.end()) {
      rest.push_back(std::move(gap));
      continue;
    }
    std::uint64_t reached = 0;
    const auto keep_until = [&](std::uint64_t end) {
      if (end <= reached) return;
      rest.push_back(slice(gap, reached, end, time_at(gap, reached, gap.frames),
                           time_at(gap, end, gap.frames)));
    };
    auto run = std::ranges::lower_bound(runs->second, gap.first, {}, &Runs::value_type::second);
    for (; run != runs->second.end() && run->first <= gap.last; ++run) {
      keep_until(std::max(run->first, gap.first) - gap.first);
      reached = std::max(reached, std::clamp(run->second, gap.first, gap.last) + 1 - gap.first);
    }
    keep_until(gap.frames);
  }
  return rest;
}

void sort_by_time(std::vector<Entry>& entries) {
  std::ranges::sort(entries, {}, [](const Entry& one) { return std::tie(one.from, one.to); });
}

void append(std::vector<Entry>& entries, std::vector<Entry> more) {
  std::ranges::move(more, std::back_inserter(entries));
  sort_by_time(entries);
}

/// A host's picture is spoiled from its own gap to the next keyframe. The site's is spoiled there
/// only if the site had the gap too.
void mend_pictures(Coverage& site) {
  auto gap = site.gaps.begin();
  bool awaiting_keyframe = false;
  for (Entry& run : site.played) {
    for (; gap != site.gaps.end() && gap->from < run.from; ++gap) awaiting_keyframe = true;
    if (!awaiting_keyframe) run.spoiled = 0s;
    awaiting_keyframe = run.spoiled > 0s && run.spoiled + kRoundingOfTime >= run.to - run.from;
  }
}

}  // namespace

Entry cut(Entry entry, UtcTime from, UtcTime to) {
  constexpr double kRounding = 1e-3;
  const std::uint64_t begin = frames_before(entry, from, kRounding);
  const std::uint64_t end = std::max(begin, frames_before(entry, to, kRounding));
  from = std::clamp(from, entry.from, entry.to);
  to = std::clamp(to, from, entry.to);
  return slice(std::move(entry), begin, end, from, to);
}

void Coverage::add(const Entry& entry) {
  std::vector<Entry>& list = entry.kind == kPlayedEntry ? played : gaps;
  if (entry.holes.empty() || !entry.is_numbered()) {
    list.push_back(entry);
    return;
  }
  const std::uint64_t count = entry.last - entry.first + 1;
  const size_t first_run = list.size();
  Duration spoiled = entry.spoiled;
  std::uint64_t begin = 0;
  for (size_t hole = 0; hole <= entry.holes.size(); ++hole) {
    const std::uint64_t end =
        hole < entry.holes.size() ? std::min<std::uint64_t>(entry.holes[hole], count) : count;
    if (end > begin) {
      Entry& run = list.emplace_back(entry);
      run.holes = {};
      run.first = entry.first + begin;
      run.last = entry.first + end - 1;
      run.frames = end - begin;
      run.from = time_at(entry, begin, count);
      run.to = time_at(entry, end, count);
      // The picture is spoiled after a hole. Whatever is left over was so from the start.
      run.spoiled = begin > 0 ? std::min(spoiled, run.to - run.from) : 0s;
      spoiled -= run.spoiled;
    }
    begin = std::max(begin, end + 1);
  }
  if (list.size() > first_run) list[first_run].spoiled += spoiled;
}

Successions successions_in(const std::vector<Coverage>& parts) {
  Successions successions;
  for (const Coverage& part : parts) {
    std::map<Epoch, std::pair<FrameNumber, FrameNumber>> numbers;
    for (const Entry& run : part.played) {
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

std::vector<Entry> without(const std::vector<Entry>& entries, const std::vector<Entry>& covers,
                           const Successions& successions) {
  std::vector<Entry> rest;
  auto first_cover = covers.begin();
  for (const Entry& entry : entries) {
    Place reached{0, entry.from};
    const auto keep_until = [&](const Place& end) {
      if (end.index > reached.index) {
        rest.push_back(
            slice(entry, reached.index, end.index, reached.time, std::max(reached.time, end.time)));
      }
    };
    while (first_cover != covers.end() && first_cover->to + kNear < entry.from) ++first_cover;
    for (auto cover = first_cover; cover != covers.end() && cover->from < entry.to + kNear;
         ++cover) {
      const auto [begin, end] = find(*cover, entry, successions);
      if (begin.index == end.index && begin.time == end.time) continue;
      keep_until(begin);
      reached = {std::max(reached.index, end.index), std::max(reached.time, end.time)};
    }
    keep_until({entry.frames, entry.to});
  }
  return rest;
}

Coverage overlay(std::vector<Coverage> parts) {
  const Successions successions = successions_in(parts);
  Coverage all;
  bool overlapped = false;
  const auto frames_in = [](const Coverage& one) {
    std::uint64_t frames = 0;
    for (const Entry& run : one.played) frames += run.frames;
    for (const Entry& gap : one.gaps) frames += gap.frames;
    return frames;
  };
  for (Coverage& part : parts) {
    sort_by_time(part.played);
    sort_by_time(part.gaps);
    const std::uint64_t apart = frames_in(all) + frames_in(part);
    const auto less = [&](const std::vector<Entry>& gaps, const std::vector<Entry>& covers) {
      return without_numbers(without(gaps, covers, successions), covers);
    };
    std::vector<Entry> gaps = less(all.gaps, part.played);
    append(gaps, less(less(part.gaps, all.played), all.gaps));
    all.gaps = std::move(gaps);
    append(all.played, without(part.played, all.played, successions));
    overlapped = overlapped || frames_in(all) < apart;
  }
  if (overlapped) mend_pictures(all);
  return all;
}

}  // namespace lockstep
