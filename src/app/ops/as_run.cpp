#include "app/ops/as_run.h"

namespace lockstep {
namespace {

/// The times of missed frames are estimates, so seams shorter than this mean nothing.
constexpr Duration kSeam = 250ms;
/// An entry grows for 10 s, and then waits for a report that gets through.
constexpr Duration kStillOnItsWay = 20s;
/// Steady play is held in runs this long, or a match at a thousand sites would fill the memory.
constexpr Duration kLongestRun = 5min;

bool runs_on(const Entry& run, const Entry& next) {
  return run.is_numbered() && next.is_numbered() && next.epoch == run.epoch &&
         next.first == run.last + 1 && next.spoiled == 0s && run.spoiled == 0s &&
         std::chrono::abs(next.from - run.to) < kSeam && next.to < run.from + kLongestRun;
}

void add_within(Coverage& coverage, const Entry& entry, UtcTime from, UtcTime to) {
  Coverage runs;
  runs.add(entry);
  for (const Entry& whole : runs.played) {
    Entry run = cut(whole, from, to);
    if (run.frames == 0) continue;
    if (coverage.played.empty() || !runs_on(coverage.played.back(), run)) {
      coverage.played.push_back(std::move(run));
      continue;
    }
    Entry& longer = coverage.played.back();
    longer.to = run.to;
    longer.last = run.last;
    longer.frames += run.frames;
    longer.clock_error = std::max(longer.clock_error, run.clock_error);
  }
  for (const Entry& whole : runs.gaps) {
    Entry gap = cut(whole, from, to);
    if (gap.frames > 0 || whole.frames == 0 || gap.timed) coverage.gaps.push_back(std::move(gap));
  }
}

bool is_rest_of(const Entry& gap, const Entry& piece) {
  if (piece.subject != gap.subject) return false;
  if (gap.is_numbered() && piece.is_numbered()) {
    return piece.epoch == gap.epoch && piece.first == gap.last + 1;
  }
  return std::chrono::abs(piece.from - gap.to) < 1ms;
}

/// A long gap is recorded in pieces, and its numbers may be in only one of them.
std::vector<Entry> whole_gaps(std::vector<Entry> pieces) {
  std::vector<Entry> gaps;
  for (Entry& piece : pieces) {
    if (gaps.empty() || !is_rest_of(gaps.back(), piece)) {
      if (piece.frames > 0 || piece.to > piece.from) gaps.push_back(std::move(piece));
      continue;
    }
    Entry& gap = gaps.back();
    if (!piece.timed) {
      if (std::exchange(gap.timed, false)) gap.first = piece.first;
      gap.last = piece.last;
    }
    gap.to = piece.to;
    gap.frames += piece.frames;
    gap.spoiled += piece.spoiled;
  }
  return gaps;
}

std::vector<Span> excluded_spans(const std::map<UtcTime, bool>& changes) {
  std::vector<Span> spans;
  for (auto change = changes.begin(); change != changes.end(); ++change) {
    const auto next = std::next(change);
    // The feed stops a moment before the source notes it, and what is lost is a latency older.
    constexpr Duration kAhead = 2s;
    if (change->second) {
      spans.push_back(
          {change->first - kAhead, next == changes.end() ? UtcTime{3 * kForever} : next->first});
    }
  }
  return spans;
}

void append(auto& list, const auto& more) { list.insert(list.end(), more.begin(), more.end()); }

}  // namespace

/// Turns coverage into accounts, for one feed.
class AsRun::Accountant {
 public:
  Accountant(const Feed& feed, UtcTime now)
      : feed_(feed),
        settled_until_(now - kStillOnItsWay),
        no_input_(joined(feed.no_input, 0s)),
        on_air_(feed.on_air) {
    // An edge that is shut down after the last frame is not absent from anything.
    const UtcTime last_frame =
        on_air_.empty() ? UtcTime{} : std::ranges::max(on_air_, {}, &Span::to).to;
    std::ranges::copy_if(no_input_, std::back_inserter(on_air_),
                         [&](const Span& span) { return span.to <= last_frame; });
    on_air_ = joined(std::move(on_air_), kSeam);
  }

  [[nodiscard]] SiteReport site(const std::map<std::string, Host>& hosts) const {
    SiteReport site;
    std::vector<Coverage> whole_hosts;
    std::vector<Span> owed_by_site;
    for (const auto& [name, host] : hosts) {
      const std::vector<Span> excused = excused_for(name);
      const std::vector<Span> owed = owed_but_for(excused);
      append(owed_by_site, owed);
      const Coverage& whole = whole_hosts.emplace_back(overlay(parts_of(host.runs, excused)));
      HostReport& report = site.hosts.emplace_back(HostReport{name, account(whole, owed)});
      for (const auto& [output, runs] : host.outputs) {
        // What the edge never had, its output lacks too.
        std::vector<Coverage> parts = parts_of(runs, excused);
        parts.push_back({.gaps = whole.gaps});
        report.outputs[output] = account(overlay(std::move(parts)), owed);
      }
    }
    // A frame that two sources dated differently counts once, but accounts for both times.
    std::vector<Span> numbered;
    for (const Coverage& whole : whole_hosts) {
      for (const auto* list : {&whole.played, &whole.gaps}) {
        for (const Entry& entry : *list) {
          if (entry.is_numbered()) numbered.push_back({entry.from, entry.to});
        }
      }
    }
    site.account = account(overlay(std::move(whole_hosts)), joined(std::move(owed_by_site), 0s),
                           std::move(numbered));
    return site;
  }

 private:
  /// When the node had nothing to deliver, whatever it may have thought.
  [[nodiscard]] std::vector<Span> excused_for(const std::string& node) const {
    std::vector<Span> spans = feed_.off_air;
    if (const auto found = feed_.exclusions.find(node); found != feed_.exclusions.end()) {
      append(spans, excluded_spans(found->second));
    }
    return joined(std::move(spans), 0s);
  }

  [[nodiscard]] std::vector<Span> owed_but_for(const std::vector<Span>& excused) const {
    std::vector<Span> owed;
    for (const Span& span : on_air_) {
      append(owed, uncovered({span.from, std::min(span.to, settled_until_)}, excused));
    }
    return owed;
  }

  /// An edge that is cut off counts frames by time. The source knows when there were none.
  [[nodiscard]] std::vector<Coverage> parts_of(const Runs& runs,
                                               const std::vector<Span>& excused) const {
    std::vector<Coverage> parts;
    for (const auto& [boot, run] : runs) {
      Coverage& part = parts.emplace_back(Coverage{run.played});
      for (const Entry& gap : run.gaps) {
        if (!gap.timed) {
          part.gaps.push_back(gap);
          continue;
        }
        for (const Span& span : uncovered({gap.from, gap.to}, excused)) {
          Entry& piece = part.gaps.emplace_back(cut(gap, span.from, span.to));
          piece.frames = 0;
          for (const Span& with_input : uncovered(span, no_input_)) {
            piece.frames += cut(gap, with_input.from, with_input.to).frames;
          }
        }
      }
    }
    return parts;
  }

  /// `recorded` is what is known to be so besides `coverage`.
  [[nodiscard]] Account account(const Coverage& coverage, const std::vector<Span>& owed,
                                std::vector<Span> recorded = {}) const {
    Account account;
    UtcTime played_until{};
    for (const Entry& run : coverage.played) {
      account.frames_played += run.frames;
      account.spoiled += run.spoiled;
      account.worst_clock_error = std::max(account.worst_clock_error, run.clock_error);
      recorded.push_back({run.from, run.to});
      played_until = std::max(played_until, run.to);
    }
    std::vector<Entry> gaps;
    for (Entry gap : coverage.gaps) {
      // A silence that has only just begun may be the end of the match.
      if (gap.timed && gap.from + kSeam >= played_until) gap = cut(gap, gap.from, settled_until_);
      account.frames_missed += gap.frames;
      account.spoiled += gap.spoiled;
      recorded.push_back({gap.from, gap.to});
      gaps.push_back(std::move(gap));
    }
    account.gaps = whole_gaps(std::move(gaps));
    recorded = joined(std::move(recorded), kSeam);
    for (const Span& span : owed) {
      for (const Span& hole : uncovered(span, recorded)) {
        if (hole.to - hole.from > kSeam) account.unrecorded += hole.to - hole.from;
      }
    }
    return account;
  }

  const Feed& feed_;
  UtcTime settled_until_;
  std::vector<Span> no_input_;
  std::vector<Span> on_air_;
};

void AsRun::add_source_entry(Feed& feed, const Entry& entry) const {
  if (entry.kind == kExcludedEntry || entry.kind == kReadmittedEntry) {
    feed.exclusions[entry.subject][entry.from] = entry.kind == kExcludedEntry;
  } else if (entry.from < to_ && entry.to > from_) {
    (entry.kind == kOnAirEntry     ? feed.on_air
     : entry.kind == kNoInputEntry ? feed.no_input
                                   : feed.off_air)
        .push_back({std::max(entry.from, from_), std::min(entry.to, to_)});
  }
}

void AsRun::add(const NodeEntry& named, bool first_hand) {
  const Entry& entry = named.entry;
  Feed& feed = feeds_[named.feed];
  if (named.role == Role::kSource && entry.describes_feed()) add_source_entry(feed, entry);
  if (named.role != Role::kEdge || entry.from >= to_) return;
  Host& host = feed.sites[named.site][named.node];
  if (!entry.counts_frames() || entry.to < from_) return;
  if (first_hand && entry.kind == kPlayedEntry && entry.output.empty()) {
    feed.on_air.push_back({std::max(entry.from, from_), std::min(entry.to, to_)});
  }
  if (!host.seen.insert((std::uint64_t{named.boot} << 32U) ^ named.number).second) return;
  Runs& runs = entry.output.empty() ? host.runs : host.outputs[entry.output];
  add_within(runs[named.boot], entry, from_, to_);
}

std::vector<SiteReport> AsRun::sites(UtcTime now) const {
  std::vector<SiteReport> reports;
  for (const auto& [feed_name, feed] : feeds_) {
    const Accountant accountant(feed, now);
    for (const auto& [name, hosts] : feed.sites) {
      SiteReport& report = reports.emplace_back(accountant.site(hosts));
      report.feed = feed_name;
      report.site = name;
    }
  }
  return reports;
}

}  // namespace lockstep
