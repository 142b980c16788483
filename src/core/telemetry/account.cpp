#include "core/telemetry/account.h"

#include <ranges>

#include "core/feed/cause.h"
#include "core/telemetry/output_log.h"

namespace lockstep {
namespace {

using Spell = FeedRecord::Spell;

/// Two hosts may date a frame inside an entry this differently.
constexpr Duration kDoubt = 200ms;
/// The times of missed frames are estimates, so seams shorter than this mean nothing.
constexpr Duration kSeam = 250ms;
/// Longer than an edge takes to find a supplier and lock its clock.
constexpr Duration kTimeToJoin = 10s;
/// A source takes a shorter pause in its input for time on air.
constexpr Duration kUnseenPause = 2s;
/// From an edge's letting go of the feed until a source notes that its right has ended.
constexpr Duration kNotedWithin = 800ms;
/// Steady play is held in runs this long, or a match at a thousand sites would fill the memory.
constexpr Duration kLongestRun = 5min;

bool runs_on(const Entry& run, const Entry& next) {
  return run.is_numbered() && next.is_numbered() && next.epoch == run.epoch &&
         next.first == run.last + 1 && next.spoiled == 0s && run.spoiled == 0s &&
         next.dating.timeline == run.dating.timeline &&
         std::chrono::abs(next.dating.offset - run.dating.offset) < 2ms &&
         std::chrono::abs(next.from - run.to) < kSeam && next.to < run.from + kLongestRun;
}

void add_within(BootRecord& boot, const Entry& entry, const Span& span) {
  Coverage& coverage = boot.frames;
  Coverage runs;
  runs.add(entry);
  for (const Entry& whole : runs.played) {
    Entry run = cut(whole, span.from, span.to);
    if (run.frames == 0) continue;
    if (coverage.played.size() <= boot.closed_runs || !runs_on(coverage.played.back(), run)) {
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
    Entry gap = cut(whole, span.from, span.to);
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

Span moved(const Span& span, const Dating& from, const Dating& to) {
  Entry entry{.from = span.from, .to = span.to};
  entry.shift(from.step_to(to));
  return span_of(entry);
}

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

Spell spell_of(const Entry& entry) {
  const auto frames =
      static_cast<std::int64_t>(std::clamp<std::uint64_t>(entry.frames, 1, INT64_MAX));
  return {.span = span_of(entry),
          .dating = entry.dating,
          .first = entry.first,
          .last = entry.last,
          .frame = (entry.to - entry.from) / frames,
          .goes_on = entry.describes_feed() && entry.untold > 0s,
          .lacks_input = entry.kind == kNoInputEntry};
}

bool reaches_into(const Entry& entry, const Span& span) {
  return entry.from < span.to && entry.to > span.from;
}

/// The pieces of one spell become one again.
void add_piece(std::vector<Spell>& spells, const Spell& piece) {
  if (!spells.empty() && spells.back().dating.timeline == piece.dating.timeline &&
      spells.back().dating.offset == piece.dating.offset &&
      spells.back().span.to == piece.span.from) {
    spells.back().span.to = piece.span.to;
    spells.back().goes_on = piece.goes_on;
  } else {
    spells.push_back(piece);
  }
}

/// `entry` as far as it lies in `span`. One that lies wholly inside is not rounded.
Entry clipped(const Entry& entry, const Span& span) {
  return entry.from >= span.from && entry.to <= span.to ? entry : cut(entry, span.from, span.to);
}

/// The parts of `spans` that `covered` lacks, but for seams.
std::vector<Span> holes_in(const std::vector<Span>& spans, const std::vector<Span>& covered) {
  std::vector<Span> holes = uncovered(spans, covered);
  std::erase_if(holes, [](const Span& hole) { return hole.to - hole.from <= kSeam; });
  return holes;
}

/// The seams in which numbers show that frames are lacking, with no gap to tell of them.
std::vector<Span> skips_in(const Coverage& coverage) {
  std::vector<Span> gaps;
  std::ranges::transform(coverage.gaps, std::back_inserter(gaps), span_of);
  gaps = joined(std::move(gaps), 0s);
  std::vector<Span> skips;
  for (size_t index = 1; index < coverage.played.size(); ++index) {
    const Entry& before = coverage.played[index - 1];
    const Entry& after = coverage.played[index];
    const Span seam{before.to, after.from};
    if (before.is_numbered() && after.is_numbered() && after.epoch == before.epoch &&
        after.first > before.last + 1 && seam.to > seam.from && seam.to <= seam.from + kSeam &&
        shared_with({{seam.from - kSeam, seam.to + kSeam}}, gaps).empty()) {
      skips.push_back(seam);
    }
  }
  return joined(std::move(skips), 0s);
}

Duration total_of(const std::vector<Span>& spans) {
  Duration total{};
  for (const Span& span : spans) total += span.to - span.from;
  return total;
}

/// The parts of `breaks` in which a source had input after all. Whoever is cut off or frozen in a
/// break does not hear of its end.
std::vector<Span> disproved(const std::vector<Span>& breaks, const std::vector<Span>& on_air) {
  std::vector<Span> spans = shared_with(breaks, on_air);
  std::erase_if(spans, [](const Span& span) { return span.to - span.from <= kUnseenPause; });
  return spans;
}

/// From each of `starts` until the edge played, or should have.
std::vector<Span> time_to_join(const std::vector<UtcTime>& starts, const Coverage& edge) {
  std::vector<Span> spans;
  for (const UtcTime start : starts) {
    const auto run = std::ranges::find_if(edge.played, [&](auto& one) { return one.to > start; });
    const UtcTime played = run != edge.played.end() ? run->from : kAllTime.to;
    spans.push_back({start, std::clamp(played, start, start + kTimeToJoin)});
  }
  return joined(std::move(spans), 0s);
}

/// How long before a right's end the first frame that it costs was captured. Unless the source
/// knows the date, the feed stops a moment before it notes that.
Duration reach_of_end(const Entry& claim) {
  return claim.latency() + (claim.to > claim.from ? 0s : kNotedWithin);
}

/// When all nodes have restarted, the next leader is on a new timeline, and only dates tell how
/// much later that was.
UtcTime next_on_another_timeline(const FeedRecord& feed, const Spell& last) {
  std::optional<UtcTime> next;
  for (const auto* spells : {&feed.on_air, &feed.no_input, &feed.off_air, &feed.led}) {
    for (const Spell& one : *spells) {
      if (one.dating.timeline != last.dating.timeline && one.span.to > last.span.to)
        next = std::min(next.value_or(one.span.from), one.span.from);
    }
  }
  return next.value_or(last.span.to);
}

/// Each match that was due, until a source was there.
std::vector<Spell> due_unwatched(const FeedRecord& feed) {
  std::vector<Spell> spells;
  for (const Spell& due : feed.due) {
    Span span = due.span;
    for (const Spell& spell : feed.watched) {
      const Span watched = moved(spell.span, spell.dating, due.dating);
      if (watched.to > due.span.from + kUnseenPause) span.to = std::min(span.to, watched.from);
    }
    if (span.to > span.from) spells.push_back({span, due.dating});
  }
  return spells;
}

}  // namespace

void FeedRecord::add_from_source(const Entry& entry) {
  if (entry.says_who_is_owed()) {
    claims[entry.subject].push_back(entry);
    note_leader(entry);
  }
  const Spell spell = spell_of(entry);
  if (entry.kind == kOnAirEntry || entry.kind == kNoInputEntry) add_piece(watched, spell);
  if (entry.kind == kDueEntry) due.push_back(spell);
  if (entry.kind == kOnAirEntry) add_piece(on_air, spell);
  if (entry.kind == kNoInputEntry) add_piece(no_input, spell);
  if (entry.kind == kOffAirEntry) add_piece(off_air, spell);
  if (entry.kind == kRestedEntry) add_piece(rested, spell);
}

void FeedRecord::note_leader(const Entry& claim) {
  if (!claim.is_repeated) add_piece(led, {{claim.to, claim.to}, claim.dating});
}

void FeedRecord::note_play(const Entry& entry) {
  if (entry.kind != kPlayedEntry) return;
  if (!played_by_any.empty() && played_by_any.back().dating.timeline == entry.dating.timeline) {
    Spell& last = played_by_any.back();
    const Span span = moved(span_of(entry), entry.dating, last.dating);
    if (span.from <= last.span.to + kSeam && span.to + kSeam >= last.span.from) {
      last.span = {std::min(last.span.from, span.from), std::max(last.span.to, span.to)};
      return;
    }
  }
  played_by_any.push_back(spell_of(entry));
}

UtcTime FeedRecord::start_of(const Entry& claim) const {
  UtcTime start = claim.from;
  if (!claim.timed) return start;
  for (const Spell& spell : watched) {
    const Span span = moved(spell.span, spell.dating, claim.dating);
    // Its own source's first frames were captured before it took the lead.
    if (span.from < claim.to - claim.latency()) start = std::max(start, span.to);
  }
  return std::min(start, claim.to);
}

void FeedRecord::add_from_edge(const Entry& entry) {
  if (!entry.output.empty()) return;
  if (entry.kind == kPlayedEntry) played.push_back(spell_of(entry));
  if (entry.kind == kStalledEntry && entry.subject == to_string(Cause::kNoInput)) {
    add_piece(no_input, spell_of(entry));
  }
}

void FeedRecord::expect_where_untold() {
  append(expected, due_unwatched(*this));
  const auto in_feed_time = [](UtcTime date, const Dating& dating) { return date - dating.offset; };
  using Times = std::map<std::uint32_t, std::vector<Span>>;
  // By timeline: the times of which a source tells. One that takes the lead names the edges.
  Times told;
  // Without the edges' word, by which a time with no input goes on for a moment after the source's.
  Times told_by_sources;
  for (const auto* spells : {&on_air, &no_input, &off_air, &led}) {
    for (const Spell& spell : *spells) {
      const Span span{in_feed_time(spell.span.from, spell.dating),
                      in_feed_time(spell.span.to, spell.dating)};
      told[spell.dating.timeline].push_back(span);
      if (spells != &no_input || spell.lacks_input)
        told_by_sources[spell.dating.timeline].push_back(span);
    }
  }
  for (Times* times : {&told, &told_by_sources}) {
    for (auto& [timeline, spans] : *times) spans = joined(std::move(spans), 0s);
  }
  std::vector<Spell> ends = on_air;
  append(ends, no_input);
  // By timeline. A silence that the feed never came back from was the end of the match.
  std::map<std::uint32_t, UtcTime> last_on_air;
  for (const Spell& spell : on_air) {
    UtcTime& last = last_on_air.try_emplace(spell.dating.timeline, UtcTime::min()).first->second;
    last = std::max(last, in_feed_time(spell.span.to, spell.dating));
  }
  for (const Spell& spell : ends) {
    const std::vector<Span>& spans =
        (spell.lacks_input ? told_by_sources : told)[spell.dating.timeline];
    const auto next =
        std::ranges::upper_bound(spans, in_feed_time(spell.span.to, spell.dating), {}, &Span::to);
    if (!spell.goes_on) continue;
    const auto last = last_on_air.find(spell.dating.timeline);
    if (spell.lacks_input &&
        (next == spans.end() || last == last_on_air.end() || last->second <= next->from))
      continue;
    const Span span{spell.span.to, next != spans.end() ? next->from + spell.dating.offset
                                                       : next_on_another_timeline(*this, spell)};
    if (span.to > span.from + kUnseenPause) expected.push_back({span, spell.dating});
  }
}

void SupplyFigures::add(const SupplyFigures& more) {
  if (more.bytes_received) bytes_received = bytes_received.value_or(0) + *more.bytes_received;
  if (more.least_spare) least_spare = std::min(least_spare.value_or(kForever), *more.least_spare);
}

void RunsAround::add(const Entry& entry, const Span& span) {
  if (entry.kind != kPlayedEntry || !entry.output.empty()) return;
  if (entry.to <= span.from && (!before || entry.to > before->span.to)) before = spell_of(entry);
  if (entry.from >= span.to && (!after || entry.from < after->span.from)) after = spell_of(entry);
}

void HostRecord::add(std::uint32_t boot, const Entry& entry, const Span& within) {
  if (entry.kind == kReceivedEntry) {
    const Entry bytes{
        .from = entry.from, .to = entry.to, .frames = entry.bytes.value_or(0), .timed = true};
    if (reaches_into(entry, within)) supply.add({clipped(bytes, within).frames, entry.least_spare});
    return;
  }
  if (!first_told || entry.from + entry.dating.step_to(first_told->second) < first_told->first) {
    first_told = {entry.from, entry.dating};
  }
  if (entry.from >= within.to || entry.to + entry.untold < within.from) return;
  BootRecord& record = (entry.output.empty() ? boots : outputs[entry.output])[boot];
  std::optional<Spell>& untold = record.untold;
  if (entry.kind == kPlayedEntry &&
      (!untold || entry.to + entry.dating.step_to(untold->dating) > untold->span.from)) {
    untold = Spell{{entry.to, entry.to + entry.untold}, entry.dating};
  }
  if (entry.to < within.from) return;
  if (!entry.counts_frames()) {
    record.stalls.push_back(cut(entry, within.from, within.to));
  } else {
    add_within(record, entry, within);
  }
}

Accountant::Accountant(const FeedRecord& feed, std::vector<Span> unsettled, const Delays& delays)
    : feed_(feed), unsettled_(std::move(unsettled)), left_out_(unsettled_) {
  append(left_out_, uncovered(kAllTime, {feed.asked}));
  left_out_ = joined(std::move(left_out_), 0s);
  Spells spells = feed.on_air;
  append(spells, feed.played);
  choose_datings(spells);
  for (const auto& [timeline, delay] : delays) datings_.at(timeline).offset += delay;
  on_air_by_sources_ = joined(steady(feed.on_air, {}), kSeam);
  no_input_ = joined(steady(feed.no_input, {}), 0s);
  no_input_ = uncovered(no_input_, disproved(no_input_, on_air_by_sources_));
  // Either of two sources that disagree may be the one that was cut off. The edges show which.
  const std::vector<Span> played = joined(steady(feed.played_by_any, {}), kSeam);
  off_air_ = joined(steady(feed.off_air, {}), 0s);
  std::vector<Span> unheeded = off_air_;
  std::erase_if(unheeded, [&](const Span& span) { return disproved({span}, played).empty(); });
  off_air_ = uncovered(off_air_, disproved(unheeded, on_air_by_sources_));
  const std::vector<Span> known_on_air = joined(steady(spells, {}), kSeam);
  append(spells, feed.expected);
  const std::vector<Span> all_on_air = joined(steady(spells, {}), kSeam);
  // An edge that is shut down after the last frame is not absent from anything.
  std::ranges::copy_if(feed.no_input, std::back_inserter(spells), [&](const Spell& spell) {
    return !all_on_air.empty() && steady(spell.span, spell.dating).to <= all_on_air.back().to;
  });
  on_air_ = steady(spells, left_out_);
  for (const Span& span : steady(spells, unsettled_))
    on_air_until_ = std::max(on_air_until_, span.to);
  if (!feed.on_air.empty() || !feed.expected.empty()) {
    std::vector<Span> told = on_air_by_sources_;
    lost_by_sources_ = uncovered(known_on_air, told);
    // Without a source's record, a time when a site had no right would look like an absence.
    append(on_air_, between_runs(feed.played));
    append(told, no_input_);
    append(told, off_air_);
    told = joined(std::move(told), kSeam);
    untold_by_sources_ = uncovered(all_on_air, told);
    if (!told.empty())
      append(untold_by_sources_, uncovered(Span{told.front().from, told.back().to}, told));
    untold_by_sources_ = joined(std::move(untold_by_sources_), 0s);
    std::ranges::copy_if(uncovered(untold_by_sources_, known_on_air),
                         std::back_inserter(unwatched_), [this](const Span& span) {
                           return !shared_with({{span.from - kSeam, span.from}}, no_input_).empty();
                         });
  }
  on_air_ = joined(std::move(on_air_), kSeam);
}

// A match's times are on no timeline, so each goes by the date that it had nearest to the span.
void Accountant::choose_datings(const Spells& spells) {
  std::map<std::uint32_t, Duration> nearest;
  for (const Spell& spell : spells) {
    const auto distance = std::max<Duration>(
        {0s, feed_.asked.from - spell.span.to + 1ns, spell.span.from - feed_.asked.to + 1ns});
    Duration& least = nearest.try_emplace(spell.dating.timeline, Duration::max()).first->second;
    if (distance >= least) continue;
    least = distance;
    datings_[spell.dating.timeline] = spell.dating;
  }
}

Accountant::Times Accountant::times_played_by(const HostRecord& host) const {
  Times times;
  for (const auto& [id, boot] : host.boots) {
    for (const Entry& run : boot.frames.played) {
      times[run.dating.timeline].push_back(steady(span_of(run), run.dating));
    }
  }
  for (auto& [timeline, spans] : times) spans = joined(std::move(spans), kSeam);
  return times;
}

Accountant::Delays Accountant::timelines_apart(
    const std::map<std::string, SiteRecord>& sites) const {
  if (datings_.size() < 2) return {};
  std::map<std::uint32_t, Span> whole;
  const auto reach = [&](std::uint32_t timeline, const Span& span) {
    Span& all = whole.try_emplace(timeline, span).first->second;
    all = {std::min(all.from, span.from), std::max(all.to, span.to)};
  };
  for (const Spells* spells : {&feed_.on_air, &feed_.played, &feed_.no_input, &feed_.off_air}) {
    for (const Spell& spell : *spells)
      reach(spell.dating.timeline, steady(spell.span, spell.dating));
  }
  std::vector<Times> played;
  for (const auto& [site, hosts] : sites) {
    for (const auto& [name, host] : hosts) played.push_back(times_played_by(host));
  }
  for (const Times& times : played) {
    for (const auto& [timeline, spans] : times)
      reach(timeline, {spans.front().from, spans.back().to});
  }
  const auto follow_each_other = [&](std::uint32_t one, std::uint32_t other) {
    return std::ranges::any_of(played, [&](const Times& times) {
      return times.contains(one) && times.contains(other) &&
             total_of(shared_with(times.at(one), times.at(other))) > kSeam;
    });
  };
  std::vector<std::pair<Span, std::uint32_t>> in_order;
  for (const auto& [timeline, span] : whole) {
    if (timeline != 0 && datings_.contains(timeline)) in_order.emplace_back(span, timeline);
  }
  std::ranges::sort(in_order);
  // One that is moved takes all later ones with it.
  Delays delays;
  Duration delay{};
  for (const auto& [span, timeline] : in_order) {
    for (const auto& [earlier, its_delay] : delays) {
      if (!follow_each_other(earlier, timeline)) continue;
      delay = std::max(delay, whole.at(earlier).to + its_delay + kUnseenPause - span.from);
    }
    delays[timeline] = delay;
  }
  return delays;
}

SiteReport Accountant::site(const SiteRecord& hosts, UtcTime from, const IsOther& is_other) const {
  SiteReport site;
  std::vector<Span> on_air = forgotten_by_sources(hosts);
  append(on_air, on_air_);
  on_air = joined(std::move(on_air), kSeam);
  const std::vector<Span> nothing_to_join = joined(steady(due_unwatched(feed_), {}), 0s);
  std::vector<Coverage> whole_hosts;
  std::vector<Entry> site_stalls;
  Debt site_debt;
  std::vector<Span> unknown;
  UtcTime slowest = kAllTime.to;
  UtcTime furthest{};
  for (const auto& [name, host] : hosts) {
    const Excuses excuses = excuses_of(name, host, is_other);
    std::vector<Entry> stalls;
    const Coverage& whole =
        whole_hosts.emplace_back(overlay(parts_of(host.boots, excuses, stalls)));
    std::vector<Span> owed = unheard_by(host.boots);
    append(owed, on_air);
    const std::vector<Span> due =
        shared_with(uncovered(joined(std::move(owed), kSeam), excuses.spans),
                    {{from, std::max(from, host.told_until)}});
    std::vector<UtcTime> starts = excuses.owed_from;
    if (const auto& run = host.around.before) {
      const UtcTime played_until = steady(run->span, run->dating).to;
      std::erase_if(starts, [&](UtcTime start) { return start < played_until; });
    }
    const std::vector<Span> joining = uncovered(time_to_join(starts, whole), nothing_to_join);
    const Debt debt{uncovered(due, joining), shared_with(due, joining)};
    const Span counted{from, kAllTime.to};
    HostReport& report =
        site.hosts.emplace_back(HostReport{name, account(whole, stalls, debt, counted)});
    report.supply = host.supply;
    for (const auto& [output, boots] : host.outputs) {
      // What the edge never had, its output lacks too.
      std::vector<Coverage> parts = parts_of(boots, excuses, stalls);
      const std::vector<Span> absent = times_without(host, output);
      parts.push_back({.gaps = absent.empty() ? whole.gaps : outside(whole.gaps, absent)});
      report.outputs[output] =
          account(overlay(std::move(parts)), outside(stalls, absent),
                  {uncovered(debt.owed, absent), uncovered(debt.joining, absent)}, counted);
    }
    append(site_debt.owed, debt.owed);
    append(site_debt.joining, debt.joining);
    append(site_stalls, stalls);
    append(unknown, uncovered(lost_by_sources_, spans_of(whole)));
    append(unknown, untold_by(host, whole, stalls));
    slowest = std::min(slowest, host.told_until);
    furthest = std::max(furthest, host.told_until);
  }
  // A host with no entries was down, unless it had no time to make them or the sources have lost
  // theirs too. Then it may have played what its twin missed.
  unknown = holes_in(joined(std::move(unknown), 0s), {});
  Coverage whole = overlay(std::move(whole_hosts));
  if (hosts.size() > 1) {
    whole.gaps = outside(whole.gaps, unknown);
    site_stalls = outside(site_stalls, unknown);
  }
  // What one host lacks is the site's loss only once the others have had their say.
  const UtcTime until = std::max(from, slowest < furthest ? slowest - kDoubt : slowest);
  site_debt.owed = shared_with(joined(std::move(site_debt.owed), 0s), {{from, until}});
  site_debt.joining = uncovered(joined(std::move(site_debt.joining), 0s), site_debt.owed);
  site.account = account(std::move(whole), std::move(site_stalls), site_debt,
                         {from, hosts.size() > 1 ? until : kAllTime.to});
  return site;
}

std::vector<Span> Accountant::times_without(const HostRecord& host,
                                            const std::string& output) const {
  std::map<UtcTime, bool> has_it_from;
  for (const Entry& list : host.output_lists)
    has_it_from[steady(list).from] = lists_output(list, output);
  // A later list may be lost, or an older release may have written none.
  for (const auto& [id, boot] : host.outputs.at(output)) {
    for (const Span& run : spans_of(boot.frames)) {
      const Dating& dating =
          (boot.frames.played.empty() ? boot.frames.gaps : boot.frames.played).front().dating;
      const Span told = steady(run, dating);
      const auto next = has_it_from.upper_bound(told.to - kUnseenPause);
      if (next != has_it_from.begin())
        has_it_from[std::max(told.from, std::prev(next)->first)] = true;
    }
  }
  std::vector<Span> spans;
  for (const auto& [from, has_it] : has_it_from) {
    if (!spans.empty()) spans.back().to = std::min(spans.back().to, from);
    if (!has_it) spans.push_back({from, kAllTime.to});
  }
  return joined(std::move(spans), 0s);
}

Duration Accountant::step_of(const Dating& dating) const {
  const auto found = datings_.find(dating.timeline);
  return found != datings_.end() ? dating.step_to(found->second) : 0s;
}

Entry Accountant::steady(Entry entry) const {
  entry.shift(step_of(entry.dating));
  return entry;
}

Span Accountant::steady(const Span& span, const Dating& dating) const {
  return span_of(steady({.from = span.from, .to = span.to, .dating = dating}));
}

std::vector<Span> Accountant::steady(const Spells& spells,
                                     const std::vector<Span>& left_out) const {
  std::vector<Span> spans;
  for (const Spell& spell : spells) {
    for (const Span& span : uncovered(spell.span, left_out)) {
      spans.push_back(steady(span, spell.dating));
    }
  }
  return spans;
}

// Every record of a time may have gone with its disk. But numbers run on through a timeline, so
// those that lie between two runs of played frames show how much was on air between them.
std::vector<Span> Accountant::between_runs(Spells runs) const {
  std::erase_if(runs, [](const Spell& run) { return run.dating.timeline == 0; });
  std::ranges::sort(runs, {}, [&](const Spell& run) {
    return std::pair(run.dating.timeline, steady(run.span, run.dating));
  });
  Spells spells;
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
  return uncovered(steady(spells, left_out_), joined(steady(feed_.rested, {}), 0s));
}

// A source that is back with an old disk has a hole in its record, and so in each site's. The
// site's own numbers show whether the feed ran on meanwhile, and that can harm no other site.
std::vector<Span> Accountant::forgotten_by_sources(const SiteRecord& hosts) const {
  if (untold_by_sources_.empty()) return {};
  Spells runs;
  for (const auto& [name, host] : hosts) {
    for (const auto& [id, boot] : host.boots) {
      for (const Entry& run : boot.frames.played) runs.push_back(spell_of(run));
    }
    for (const std::optional<Spell>& run : {host.around.before, host.around.after}) {
      if (run) runs.push_back(*run);
    }
  }
  return shared_with(between_runs(std::move(runs)), untold_by_sources_);
}

std::vector<Span> Accountant::untold_by(const HostRecord& host, const Coverage& told,
                                        const std::vector<Entry>& stalls) const {
  std::vector<Span> recorded = spans_of(told);
  std::ranges::transform(stalls, std::back_inserter(recorded), span_of);
  recorded = joined(std::move(recorded), kSeam);
  std::vector<Span> spans;
  for (const auto& [id, boot] : host.boots) {
    if (!boot.untold) continue;
    const Span span = steady(boot.untold->span, boot.untold->dating);
    const auto next = std::ranges::upper_bound(recorded, span.from + kSeam, {}, &Span::to);
    const UtcTime until = next != recorded.end() ? std::min(next->from, span.to) : span.to;
    if (until > span.from) spans.push_back({span.from, until});
  }
  return spans;
}

std::vector<Span> Accountant::unheard_by(const HostRecord::Boots& boots) const {
  std::vector<Span> spans;
  for (const auto& [id, boot] : boots) {
    for (const Entry& stall : boot.stalls) {
      if (!is_unheard(stall.subject)) continue;
      const std::vector<Span> whole{span_of(steady(stall))};
      append(spans, stall.frames == 0 ? whole : shared_with(whole, unwatched_));
    }
  }
  return holes_in(shared_with(joined(std::move(spans), 0s), {{kAllTime.from, on_air_until_}}),
                  no_input_);
}

std::map<UtcTime, const Entry*> Accountant::claims_about(const std::string& name) const {
  std::map<UtcTime, const Entry*> claims;
  // A roll call has the date of the claims that it follows, and gives way to them.
  for (const std::string& subject : {std::string(), name}) {
    const auto found = feed_.claims.find(subject);
    if (found == feed_.claims.end()) continue;
    for (const Entry& claim : found->second) {
      const Entry*& held = claims[start_of(claim)];
      // A drop is the last thing that a source says in its turn.
      if (held == nullptr || held->kind != kDroppedEntry || claim.kind != kOwedEntry) held = &claim;
    }
  }
  return claims;
}

std::map<UtcTime, bool> Accountant::changes_for(const std::string& name,
                                                const IsOther& is_other) const {
  std::map<UtcTime, bool> changes;
  bool is_planned = false;
  for (const auto& [at, claim] : claims_about(name)) {
    if (claim->kind == kRollCallEntry && !is_planned) continue;
    is_planned = claim->is_planned;
    const bool is_owed = (claim->kind == kOwedEntry || claim->kind == kReadmittedEntry) &&
                         (claim->message.empty() || !is_other || !is_other(claim->message));
    if (!changes.empty() && changes.rbegin()->second == is_owed) continue;
    if (is_owed) {
      changes[changes.empty() && claim->is_repeated ? kAllTime.from : at] = true;
    } else {
      const UtcTime from = at - reach_of_end(*claim);
      changes[changes.empty() ? from : std::max(from, changes.rbegin()->first)] = false;
    }
  }
  return changes;
}

UtcTime Accountant::start_of(const Entry& claim) const {
  return steady({feed_.start_of(claim), claim.to}, claim.dating).from;
}

bool Accountant::follows_drop(const Span& absence) const {
  const auto claims = feed_.claims.find("");
  return claims != feed_.claims.end() &&
         std::ranges::any_of(claims->second, [&](const Entry& claim) {
           return claim.kind == kDroppedEntry &&
                  std::chrono::abs(start_of(claim) - absence.from) < claim.latency() + kUnseenPause;
         });
}

bool Accountant::is_dated_by_table(const std::string& name, UtcTime change) const {
  const auto claims = feed_.claims.find(name);
  return claims != feed_.claims.end() &&
         std::ranges::any_of(claims->second, [&](const Entry& claim) {
           return claim.to > claim.from && start_of(claim) == change;
         });
}

Accountant::Excuses Accountant::excuses_of(const std::string& name, const HostRecord& host,
                                           const IsOther& is_other) const {
  std::map<UtcTime, bool> is_owed_from = changes_for(name, is_other);
  Excuses excuses;
  // Nothing is owed to an edge that no source knows of, and that has yet to play. But a source
  // whose record is lost may have known of it.
  std::optional<UtcTime> excused_from;
  if (!is_owed_from.empty()) {
    const UtcTime known = is_owed_from.begin()->first;
    const UtcTime told =
        host.first_told
            ? steady({host.first_told->first, host.first_told->first}, host.first_told->second).from
            : known;
    if (told < known) is_owed_from[told] = true;
    excused_from = kAllTime.from;
  }
  const UtcTime first_claim = is_owed_from.empty() ? kAllTime.from : is_owed_from.begin()->first;
  for (const auto& [from, is_owed] : is_owed_from) {
    if (is_owed && excused_from) {
      excuses.spans.push_back({*std::exchange(excused_from, {}), from});
      excuses.owed_from.push_back(from);
    } else if (!is_owed && !excused_from) {
      excused_from = from;
    }
  }
  if (excused_from) excuses.spans.push_back({*excused_from, kAllTime.to});
  std::vector<Span> doubted = shared_with(untold_by_sources_, {{kAllTime.from, first_claim}});
  // Unless the table dates it, a source that is back cannot say when, in its absence, a right
  // began.
  for (const UtcTime from : excuses.owed_from) {
    if (is_dated_by_table(name, from)) continue;
    const auto absence =
        std::ranges::upper_bound(untold_by_sources_, from - kUnseenPause, {}, &Span::to);
    if (absence != untold_by_sources_.end() && absence->from < from && !follows_drop(*absence))
      doubted.push_back(*absence);
  }
  excuses.withheld = shared_with(excuses.spans, on_air_by_sources_);
  append(excuses.spans, off_air_);
  excuses.spans = uncovered(joined(std::move(excuses.spans), 0s), joined(std::move(doubted), 0s));
  for (const HostRecord* other : host.elsewhere) {
    for (const auto& [timeline, spans] : times_played_by(*other)) append(excuses.spans, spans);
  }
  excuses.spans = joined(std::move(excuses.spans), 0s);
  return excuses;
}

std::vector<Coverage> Accountant::parts_of(const HostRecord::Boots& boots, const Excuses& excuses,
                                           std::vector<Entry>& stalls) const {
  std::vector<Coverage> parts;
  const std::vector<Span> unheard = unheard_by(boots);
  for (const auto& [id, boot] : boots) {
    Coverage& part = parts.emplace_back();
    UtcTime counted_until{};
    for (const Entry& played : boot.frames.played) {
      counted_until = std::max(counted_until, part.played.emplace_back(steady(played)).to);
    }
    for (const Entry& gap : boot.frames.gaps) {
      counted_until = std::max(counted_until, steady(gap).to);
      add_gap(steady(gap), excuses, part.gaps);
    }
    std::vector<Span> breaks;
    for (const Entry& dated : boot.stalls) {
      if (dated.frames == 0) breaks.push_back(span_of(steady(dated)));
    }
    // Pauses with any picture between them are apart, as they are for the source.
    std::vector<Span> unknown = disproved(joined(std::move(breaks), 1ms), on_air_by_sources_);
    append(unknown, unheard);
    unknown = joined(std::move(unknown), 0s);
    for (const Entry& dated : boot.stalls) {
      Entry stall = steady(dated);
      stall.kind = kGapEntry;
      stall.spoiled = stall.to - stall.from;
      // A silence that has only just begun may be the end of the match.
      const UtcTime end = uncovered(span_of(dated), unsettled_) == std::vector{span_of(dated)}
                              ? stall.to
                              : std::min(stall.to, counted_until);
      add_gap(cut(stall, counted_until, end), excuses, part.gaps);
      stall.frames = 0;
      std::vector<Entry> pieces =
          outside(outside({cut(stall, stall.from, end)}, excuses.spans), unknown);
      if (dated.kind == kWaitingEntry) pieces = outside(pieces, uncovered(span_of(stall), on_air_));
      append(stalls, pieces);
    }
  }
  return parts;
}

// An edge that is frozen or refused misses every number, even those that it had no right to. One
// that goes by a guess may also not have heard that there were no frames.
void Accountant::add_gap(const Entry& gap, const Excuses& excuses, std::vector<Entry>& gaps) const {
  if (!gap.is_guess() && shared_with({span_of(gap)}, excuses.withheld).empty())
    return gaps.push_back(gap);
  std::vector<Entry> pieces = outside({gap}, gap.is_guess() ? excuses.spans : excuses.withheld);
  if (gap.is_guess() && !gap.was_lost_in_transit())
    pieces = outside(outside(pieces, no_input_), unwatched_);
  std::ranges::copy_if(pieces, std::back_inserter(gaps),
                       [](const Entry& piece) { return piece.frames > 0; });
}

Account Accountant::account(Coverage coverage, std::vector<Entry> stalls, const Debt& debt,
                            const Span& counted) const {
  Account account;
  for (const Entry& whole : coverage.played) {
    const Entry run = clipped(whole, {counted.from, kAllTime.to});
    account.frames_played += run.frames;
    if (run.frames > 0) account.played += run.to - run.from;
    account.spoiled += run.spoiled;
    account.worst_clock_error = std::max(account.worst_clock_error, run.clock_error);
  }
  const std::vector<Span> with_frames = spans_of(coverage);
  std::ranges::sort(stalls, {}, span_of);
  UtcTime stalled_until{};
  for (const Entry& stall : stalls) {
    append(coverage.gaps, outside({cut(stall, stalled_until, stall.to)}, with_frames));
    stalled_until = std::max(stalled_until, stall.to);
  }
  const std::vector<Span> recorded = spans_of(coverage);
  std::vector<Span> holes = holes_in(debt.owed, recorded);
  append(holes, shared_with(debt.owed, skips_in(coverage)));
  account.unrecorded_spans = joined(std::move(holes), 0s);
  account.unrecorded = total_of(account.unrecorded_spans);
  account.joining = total_of(holes_in(debt.joining, recorded));
  // Gaps of the same span keep their order.
  std::multimap<Span, Entry> in_order;
  for (const Entry& gap : coverage.gaps) in_order.emplace(span_of(gap), clipped(gap, counted));
  std::ranges::move(std::views::values(in_order), coverage.gaps.begin());
  account.gaps = whole_gaps(std::move(coverage.gaps));
  for (Entry& gap : account.gaps) {
    account.frames_missed += gap.frames;
    account.spoiled += gap.spoiled;
    if (gap.subject == to_string(Cause::kNoInput)) account.without_input += gap.to - gap.from;
    gap.shift(-step_of(gap.dating));
  }
  return account;
}

}  // namespace lockstep
