#include "app/ops/as_run.h"

#include <algorithm>
#include <cmath>

namespace lockstep {
namespace {

/// The times of missed frames are estimates, so seams shorter than this mean nothing.
constexpr Duration kSeam = 250ms;
/// An entry grows for 10 s, and then waits for a report that gets through.
constexpr Duration kStillOnItsWay = 20s;

/// The part of `entry` whose frames were captured in [from, to), taking them as evenly spaced.
Entry cut(Entry entry, UtcTime from, UtcTime to) {
  const auto share_before = [&entry](UtcTime time) {
    if (time <= entry.from) return 0.0;
    return time >= entry.to ? 1.0
                            : to_seconds(time - entry.from) / to_seconds(entry.to - entry.from);
  };
  const auto frames_before = [&](UtcTime time) {
    constexpr double kRounding = 1e-3;
    const double frames = share_before(time) * static_cast<double>(entry.frames);
    return static_cast<std::uint64_t>(std::ceil(std::max(0.0, frames - kRounding)));
  };
  const std::uint64_t head = frames_before(from);
  const std::uint64_t tail = entry.frames - frames_before(to);
  // Played frames are spoiled only up to a keyframe, so that time lies at the entry's start.
  const Duration spoiled =
      entry.kind == kGapEntry
          ? from_seconds(to_seconds(entry.spoiled) * (share_before(to) - share_before(from)))
          : std::min(entry.from + entry.spoiled, to) - std::max(entry.from, from);

  entry.frames -= head + tail;
  entry.first += head;
  entry.last -= tail;
  entry.spoiled = std::max<Duration>(spoiled, 0s);
  entry.from = std::max(entry.from, from);
  entry.to = std::min(entry.to, to);
  return entry;
}

/// A long gap is recorded in pieces.
std::vector<Entry> whole_gaps(std::vector<Entry> pieces) {
  std::ranges::sort(pieces, {}, [](const Entry& gap) { return std::tie(gap.from, gap.first); });
  std::vector<Entry> gaps;
  for (Entry& piece : pieces) {
    if (gaps.empty() || piece.epoch != gaps.back().epoch || piece.first != gaps.back().last + 1 ||
        piece.subject != gaps.back().subject) {
      gaps.push_back(std::move(piece));
      continue;
    }
    gaps.back().to = piece.to;
    gaps.back().last = piece.last;
    gaps.back().frames += piece.frames;
    gaps.back().spoiled += piece.spoiled;
  }
  return gaps;
}

}  // namespace

void AsRun::add(const SiteEntry& named) {
  const Entry& whole = named.entry;
  if (whole.kind == kOnAirEntry && whole.from < to_ && whole.to > from_) {
    on_air_.push_back({std::max(whole.from, from_), std::min(whole.to, to_)});
  }
  if (named.role != Role::kEdge || whole.from >= to_) return;
  Site& site = sites_[named.site];
  if ((whole.kind != kPlayedEntry && whole.kind != kGapEntry) || whole.to < from_) return;
  if (!site.seen.insert((std::uint64_t{named.boot} << 32U) ^ named.number).second) return;

  const Entry entry = cut(whole, from_, to_);
  site.recorded.push_back({entry.from, entry.to});
  if (entry.frames == 0) return;
  SiteReport& report = site.report;
  report.spoiled += entry.spoiled;
  report.worst_clock_error = std::max(report.worst_clock_error, entry.clock_error);
  if (entry.kind == kPlayedEntry) {
    report.frames_played += entry.frames;
    on_air_.push_back({entry.from, entry.to});
  } else {
    report.frames_missed += entry.frames;
    report.gaps.push_back(entry);
  }
}

std::vector<AsRun::Span> AsRun::joined(std::vector<Span> spans) {
  std::ranges::sort(spans);
  std::vector<Span> result;
  for (const Span& span : spans) {
    if (result.empty() || span.from > result.back().to + kSeam) result.push_back(span);
    result.back().to = std::max(result.back().to, span.to);
  }
  return result;
}

Duration AsRun::uncovered(const std::vector<Span>& whole, const std::vector<Span>& covered) {
  Duration total{};
  const auto count = [&total](Duration hole) { total += hole > kSeam ? hole : 0s; };
  for (const Span& span : whole) {
    UtcTime reached = span.from;
    auto piece = std::ranges::upper_bound(covered, span.from, {}, &Span::to);
    for (; piece != covered.end() && piece->from < span.to; ++piece) {
      count(piece->from - reached);
      reached = piece->to;
    }
    count(span.to - reached);
  }
  return total;
}

std::vector<SiteReport> AsRun::sites(UtcTime now) const {
  std::vector<Span> on_air = joined(on_air_);
  for (Span& span : on_air) span.to = std::min(span.to, now - kStillOnItsWay);
  std::vector<SiteReport> reports;
  for (const auto& [name, site] : sites_) {
    SiteReport& report = reports.emplace_back(site.report);
    report.site = name;
    report.unrecorded = uncovered(on_air, joined(site.recorded));
    report.gaps = whole_gaps(std::move(report.gaps));
  }
  return reports;
}

}  // namespace lockstep
