#include "app/ops/as_run.h"

#include <ranges>

#include "core/feed/cause.h"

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
         next.dating.timeline == run.dating.timeline &&
         std::chrono::abs(next.dating.offset - run.dating.offset) < 2ms &&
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
    if (gap.frames > 0) coverage.gaps.push_back(std::move(gap));
  }
}

bool is_rest_of(const Entry& gap, const Entry& piece) {
  if (piece.subject != gap.subject) return false;
  if (gap.is_numbered() && piece.is_numbered()) {
    return piece.epoch == gap.epoch && piece.first == gap.last + 1;
  }
  return gap.timed && piece.timed && std::chrono::abs(piece.from - gap.to) < 1ms;
}

/// A long gap is recorded in pieces.
std::vector<Entry> whole_gaps(std::vector<Entry> pieces) {
  std::vector<Entry> gaps;
  for (Entry& piece : pieces) {
    if (gaps.empty() || !is_rest_of(gaps.back(), piece)) {
      if (piece.frames > 0 || piece.to > piece.from) gaps.push_back(std::move(piece));
      continue;
    }
    Entry& gap = gaps.back();
    gap.last = piece.last;
    gap.to = piece.to;
    gap.frames += piece.frames;
    gap.spoiled += piece.spoiled;
  }
  return gaps;
}

Span span_of(const Entry& entry) { return {entry.from, entry.to}; }

std::vector<Span> spans_of(const Coverage& coverage) {
  std::vector<Span> spans;
  std::ranges::transform(coverage.played, std::back_inserter(spans), span_of);
  std::ranges::transform(coverage.gaps, std::back_inserter(spans), span_of);
  return joined(std::move(spans), kSeam);
}

/// The parts of `entries` that lie outside `spans`.
std::vector<Entry> outside(const std::vector<Entry>& entries, const std::vector<Span>& spans) {
  std::vector<Entry> rest;
  for (const Entry& entry : entries) {
    // Frames that came in a burst may take no time.
    if (entry.from == entry.to && entry.frames > 0) rest.push_back(entry);
    for (const Span& span : uncovered(span_of(entry), spans)) {
      rest.push_back(cut(entry, span.from, span.to));
    }
  }
  return rest;
}

void append(auto& list, const auto& more) { list.insert(list.end(), more.begin(), more.end()); }

}  // namespace

/// Turns coverage into accounts, for one feed.
class AsRun::Accountant {
 public:
  Accountant(const Feed& feed, UtcTime now)
      : feed_(feed), unsettled_{{now - kStillOnItsWay, now + kStillOnItsWay}} {
    std::vector<Spell> spells = feed.on_air;
    append(spells, feed.played);
    for (const Spell& spell : spells) datings_.emplace(spell.dating.timeline, spell.dating);
    no_input_ = joined(steady(feed.no_input, {}), 0s);
    off_air_ = steady(feed.off_air, {});
    on_air_ = steady(spells, unsettled_);
    const std::vector<Span> all_on_air = joined(steady(spells, {}), kSeam);
    // An edge that is shut down after the last frame is not absent from anything.
    for (const Span& span : steady(feed.no_input, unsettled_)) {
      if (!all_on_air.empty() && span.to <= all_on_air.back().to) on_air_.push_back(span);
    }
    if (!feed.on_air.empty()) {
      lost_by_sources_ = uncovered(all_on_air, joined(steady(feed.on_air, {}), kSeam));
      // Without a source's record, a time when a site had no right would look like an absence.
      append(on_air_, steady(between_runs(feed.played), unsettled_));
    }
    on_air_ = joined(std::move(on_air_), kSeam);
  }

  [[nodiscard]] SiteReport site(const std::map<std::string, Host>& hosts) const {
    SiteReport site;
    std::vector<Coverage> whole_hosts;
    std::vector<Entry> site_stalls;
    std::vector<Span> owed_by_site;
    std::vector<Span> unknown;
    for (const auto& [name, host] : hosts) {
      const std::vector<Span> excused = excused_for(name);
      const std::vector<Span> owed = uncovered(on_air_, excused);
      std::vector<Entry> stalls;
      const Coverage& whole =
          whole_hosts.emplace_back(overlay(parts_of(host.boots, excused, stalls)));
      HostReport& report = site.hosts.emplace_back(HostReport{name, account(whole, stalls, owed)});
      for (const auto& [output, boots] : host.outputs) {
        // What the edge never had, its output lacks too.
        std::vector<Coverage> parts = parts_of(boots, excused, stalls);
        parts.push_back({.gaps = whole.gaps});
        report.outputs[output] = account(overlay(std::move(parts)), stalls, owed);
      }
      append(owed_by_site, owed);
      append(site_stalls, stalls);
      append(unknown, uncovered(lost_by_sources_, spans_of(whole)));
    }
    // A host with no entries was down, unless the sources have lost theirs too. Then it may have
    // played what its twin missed.
    unknown = joined(std::move(unknown), 0s);
    std::erase_if(unknown, [](const Span& span) { return span.to - span.from <= kSeam; });
    Coverage whole = overlay(std::move(whole_hosts));
    if (hosts.size() > 1) {
      whole.gaps = outside(whole.gaps, unknown);
      site_stalls = outside(site_stalls, unknown);
    }
    site.account =
        account(std::move(whole), std::move(site_stalls), joined(std::move(owed_by_site), 0s));
    return site;
  }

 private:
  /// From one of `dating`'s dates to the date that the sums go by.
  [[nodiscard]] Duration step_of(const Dating& dating) const {
    const auto found = datings_.find(dating.timeline);
    return found != datings_.end() ? dating.step_to(found->second) : 0s;
  }

  [[nodiscard]] Entry steady(Entry entry) const {
    entry.shift(step_of(entry.dating));
    return entry;
  }

  [[nodiscard]] std::vector<Span> steady(const std::vector<Spell>& spells,
                                         const std::vector<Span>& left_out) const {
    std::vector<Span> spans;
    for (const Spell& spell : spells) {
      for (const Span& span : uncovered(spell.span, left_out)) {
        spans.push_back(steady(span, spell.dating));
      }
    }
    return spans;
  }

  [[nodiscard]] Span steady(const Span& span, const Dating& dating) const {
    return span_of(steady({.from = span.from, .to = span.to, .dating = dating}));
  }

  /// Every record of a time may have gone with its disk. But numbers run on through a timeline, so
  /// those that lie between two runs of played frames show how much was on air between them.
  [[nodiscard]] std::vector<Spell> between_runs(std::vector<Spell> runs) const {
    std::erase_if(runs, [](const Spell& run) { return run.dating.timeline == 0; });
    std::ranges::sort(runs, {}, [&](const Spell& run) {
      return std::pair(run.dating.timeline, steady(run.span, run.dating));
    });
    std::vector<Spell> spells;
    const Spell* latest = nullptr;
    for (const Spell& run : runs) {
      if (latest == nullptr || latest->dating.timeline != run.dating.timeline) latest = &run;
      const Span span = steady(run.span, run.dating);
      const UtcTime reached = steady(latest->span, latest->dating).to;
      const Duration frame = std::max(latest->frame, run.frame);
      if (span.from > reached && run.first > latest->last && frame > 0s) {
        const auto room = static_cast<std::uint64_t>((span.from - reached) / frame);
        const auto frames = static_cast<std::int64_t>(std::min(run.first - latest->last - 1, room));
        spells.push_back({{latest->span.to, latest->span.to + frames * frame}, latest->dating});
      }
      if (span.to > reached) latest = &run;
    }
    return spells;
  }

  /// When the node had nothing to deliver, whatever it may have thought.
  [[nodiscard]] std::vector<Span> excused_for(const std::string& node) const {
    std::map<UtcTime, bool> is_excluded_from;
    if (const auto found = feed_.exclusions.find(node); found != feed_.exclusions.end()) {
      for (const Entry& change : found->second) {
        is_excluded_from[steady(change).from] = change.kind == kExcludedEntry;
      }
    }
    std::vector<Span> spans = off_air_;
    UtcTime next_change{3 * kForever};
    for (const auto& [from, is_excluded] : std::views::reverse(is_excluded_from)) {
      // The feed stops a moment before the source notes it, and what is lost is a latency older.
      if (is_excluded) spans.push_back({from - 2s, next_change});
      next_change = from;
    }
    return joined(std::move(spans), 0s);
  }

  /// Adds to `stalls` the boots' stalls, as gaps of no frames.
  [[nodiscard]] std::vector<Coverage> parts_of(const Boots& boots, const std::vector<Span>& excused,
                                               std::vector<Entry>& stalls) const {
    std::vector<Coverage> parts;
    for (const auto& [id, boot] : boots) {
      Coverage& part = parts.emplace_back();
      UtcTime counted_until{};
      for (const Entry& played : boot.frames.played) {
        counted_until = std::max(counted_until, part.played.emplace_back(steady(played)).to);
      }
      for (const Entry& gap : boot.frames.gaps) {
        counted_until = std::max(counted_until, steady(gap).to);
        add_gap(steady(gap), excused, part.gaps);
      }
      for (const Entry& dated : boot.stalls) {
        Entry stall = steady(dated);
        stall.kind = kGapEntry;
        stall.spoiled = stall.to - stall.from;
        // A silence that has only just begun may be the end of the match.
        const UtcTime end = uncovered(span_of(dated), unsettled_) == std::vector{span_of(dated)}
                                ? stall.to
                                : std::min(stall.to, counted_until);
        add_gap(cut(stall, counted_until, end), excused, part.gaps);
        stall.frames = 0;
        append(stalls, outside({cut(stall, stall.from, end)}, excused));
      }
    }
    return parts;
  }

  /// An edge that goes by a guess may not have heard that there were no frames.
  void add_gap(const Entry& gap, const std::vector<Span>& excused, std::vector<Entry>& gaps) const {
    if (!gap.is_guess()) return gaps.push_back(gap);
    std::ranges::copy_if(outside(outside({gap}, excused), no_input_), std::back_inserter(gaps),
                         [](const Entry& piece) { return piece.frames > 0; });
  }

  [[nodiscard]] Account account(Coverage coverage, std::vector<Entry> stalls,
                                const std::vector<Span>& owed) const {
    Account account;
    for (const Entry& run : coverage.played) {
      account.frames_played += run.frames;
      account.spoiled += run.spoiled;
      account.worst_clock_error = std::max(account.worst_clock_error, run.clock_error);
    }
    const std::vector<Span> counted = spans_of(coverage);
    std::ranges::sort(stalls, {}, span_of);
    UtcTime stalled_until{};
    for (const Entry& stall : stalls) {
      append(coverage.gaps, outside({cut(stall, stalled_until, stall.to)}, counted));
      stalled_until = std::max(stalled_until, stall.to);
    }
    for (const Span& hole : uncovered(owed, spans_of(coverage))) {
      if (hole.to - hole.from > kSeam) account.unrecorded += hole.to - hole.from;
    }
    std::ranges::stable_sort(coverage.gaps, {}, span_of);
    account.gaps = whole_gaps(std::move(coverage.gaps));
    for (Entry& gap : account.gaps) {
      account.frames_missed += gap.frames;
      account.spoiled += gap.spoiled;
      gap.shift(-step_of(gap.dating));
    }
    return account;
  }

  const Feed& feed_;
  /// The dates whose entries may be still on their way.
  std::vector<Span> unsettled_;
  /// For each timeline. Only those who can vouch for time on air have a say.
  std::map<std::uint32_t, Dating> datings_;
  std::vector<Span> on_air_;
  /// On air, and in none of the sources' records that were named.
  std::vector<Span> lost_by_sources_;
  std::vector<Span> no_input_;
  std::vector<Span> off_air_;
};

void AsRun::add_spell(std::vector<Spell>& spells, const Entry& entry) const {
  if (entry.from >= to_ || entry.to <= from_) return;
  const auto frames =
      static_cast<std::int64_t>(std::clamp<std::uint64_t>(entry.frames, 1, INT64_MAX));
  spells.push_back({.span = {std::max(entry.from, from_), std::min(entry.to, to_)},
                    .dating = entry.dating,
                    .first = entry.first,
                    .last = entry.last,
                    .frame = (entry.to - entry.from) / frames});
}

void AsRun::add_source_entry(Feed& feed, const Entry& entry) const {
  if (entry.kind == kOnAirEntry) add_spell(feed.on_air, entry);
  if (entry.kind == kNoInputEntry) add_spell(feed.no_input, entry);
  if (entry.kind == kOffAirEntry) add_spell(feed.off_air, entry);
  if (entry.kind == kExcludedEntry || entry.kind == kReadmittedEntry) {
    feed.exclusions[entry.subject].push_back(entry);
  }
}

void AsRun::add(const NodeEntry& named, bool first_hand) {
  const Entry& entry = named.entry;
  Feed& feed = feeds_[named.feed];
  if (named.role == Role::kSource) add_source_entry(feed, entry);
  if (named.role != Role::kEdge || entry.from >= to_) return;
  Host& host = feed.sites[named.site][named.node];
  if (named.site != named.node) feed.hosts_of_sites.insert(named.node);
  const bool is_stall = entry.kind == kStalledEntry;
  if ((!entry.counts_frames() && !is_stall) || entry.to < from_) return;
  if (first_hand && entry.output.empty()) {
    if (entry.kind == kPlayedEntry) add_spell(feed.played, entry);
    if (is_stall && entry.subject == to_string(Cause::kNoInput)) add_spell(feed.no_input, entry);
  }
  if (!host.seen.insert((std::uint64_t{named.boot} << 32U) ^ named.number).second) return;
  Boot& boot = (entry.output.empty() ? host.boots : host.outputs[entry.output])[named.boot];
  if (is_stall) {
    boot.stalls.push_back(cut(entry, from_, to_));
  } else {
    add_within(boot.frames, entry, from_, to_);
  }
}

std::vector<SiteReport> AsRun::sites(UtcTime now) const {
  std::vector<SiteReport> reports;
  for (const auto& [feed_name, feed] : feeds_) {
    const Accountant accountant(feed, now);
    for (const auto& [name, hosts] : feed.sites) {
      // A host goes by its own name until it has heard that it may use its site's.
      const bool is_alias = feed.hosts_of_sites.contains(name) && hosts.size() == 1 &&
                            hosts.contains(name) && hosts.at(name).boots.empty();
      if (is_alias) continue;
      SiteReport& report = reports.emplace_back(accountant.site(hosts));
      report.feed = feed_name;
      report.site = name;
    }
  }
  return reports;
}

}  // namespace lockstep
