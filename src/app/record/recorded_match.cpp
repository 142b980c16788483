#include "app/record/recorded_match.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "app/record/as_run_line.h"
#include "app/record/as_run_seal.h"
#include "core/account/runs.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

bool is_of_match(const NodeEntry& named) {
  return named.role == Role::kSource && named.entry.kind == kMatchEntry;
}

bool is_of_outage(const NodeEntry& named) {
  return named.role == Role::kSource && named.entry.kind == kDueEntry;
}

/// A match whose date was mistyped into the past goes on record too, but it never ran.
bool was_running(const Entry& entry) { return entry.issued < entry.to; }

/// All that is known of one name with one kick-off.
struct Showing {
  KnownMatch match;
  bool has_run = false;
  /// Of its latest entry.
  LogPlace decided;
  /// When each feed first put it on record.
  std::map<std::string, UtcTime> joined;
};

/// In the order in which each was last recorded.
using Showings = std::vector<Showing>;

Showing& make_latest(Showings& all, const std::string& name, UtcTime kick_off) {
  const auto found =
      std::ranges::find(all, kick_off, [](const Showing& one) { return one.match.period.from; });
  if (found == all.end()) return all.emplace_back(Showing{.match = {.name = name}});
  std::rotate(found, std::next(found), all.end());
  return all.back();
}

void add_recorded(Showings& all, const NodeEntry& named) {
  const Entry& entry = named.entry;
  Showing& showing = make_latest(all, entry.subject, entry.from);
  const bool has_left_feed = !entry.message.empty();
  const bool has_times = !showing.joined.empty();
  showing.joined.emplace(named.feed, entry.issued);
  showing.match.recorded_feeds[named.feed] = has_left_feed ? entry.to : kAllTime.to;
  if (has_left_feed && has_times) return;
  showing.match.period = {entry.from, entry.to};
  showing.match.is_period_proven = false;
  showing.has_run = showing.has_run || was_running(entry);
  if (!was_running(entry))
    showing.match.first_ended = std::min(showing.match.first_ended, entry.to);
  if (!has_left_feed) showing.decided = entry.decided;
}

void add_planned(Showings& all, const Rights::Match& planned, LogPlace decided) {
  // A dead source's plan is older than what its successor has recorded.
  if (!all.empty() && all.back().decided > decided) return;
  Showing& showing = make_latest(all, planned.name, planned.period.from);
  KnownMatch& match = showing.match;
  match.period = planned.period;
  match.is_period_proven = true;
  UtcTime moved = planned.period.from;
  for (const std::string& feed : planned.feeds) {
    match.feeds[feed] = kAllTime.to;
    if (showing.joined.contains(feed)) moved = std::max(moved, showing.joined.at(feed));
  }
  // A source that was dead has not recorded when the match left its feed.
  for (auto& [feed, left] : match.recorded_feeds) {
    if (left == kAllTime.to && moved > showing.joined.at(feed) + 1s) left = moved;
  }
}

/// Times that went on record late were given late, unless no source was there to record them.
UtcTime in_force_from(const Showing& showing, const std::vector<NodeEntry>& recorded) {
  const UtcTime kick_off = showing.match.period.from;
  const UtcTime first = std::ranges::min(std::views::values(showing.joined));
  const bool had_no_source = std::ranges::any_of(recorded, [&](const NodeEntry& named) {
    return is_of_outage(named) && showing.joined.contains(named.feed) &&
           named.entry.from <= kick_off && first <= named.entry.to + kEntryPeriod;
  });
  return had_no_source || first <= kick_off + kEntryPeriod ? UtcTime{} : first;
}

/// Such a match goes on record only after its end, though it was planned in time.
bool was_due_without_source(const Showing& showing, const std::vector<NodeEntry>& recorded) {
  return std::ranges::any_of(recorded, [&](const NodeEntry& named) {
    return is_of_outage(named) && showing.joined.contains(named.feed) &&
           Period{named.entry.from, named.entry.to} == showing.match.period;
  });
}

std::vector<KnownMatch> parts_of(const std::string& name, Showings showings,
                                 const std::vector<NodeEntry>& recorded) {
  std::vector<KnownMatch> kept;
  for (Showing& showing : std::views::reverse(showings)) {
    KnownMatch& match = showing.match;
    const bool had_no_source = was_due_without_source(showing, recorded);
    if (!kept.empty() && !showing.has_run && !had_no_source) continue;
    // Times that overlap later ones were corrected by those.
    const auto later = std::ranges::find_if(kept, [&](const KnownMatch& one) {
      return one.period.from < match.period.until && match.period.from < one.period.until;
    });
    if (later != kept.end()) {
      for (const auto& [feed, left] : match.recorded_feeds) {
        // A plan names all the feeds that the match still has.
        if (left < kAllTime.to || !later->is_period_proven)
          later->recorded_feeds.emplace(feed, left);
      }
      continue;
    }
    match.title = kept.empty() ? name : fmt::format("{}@{}", name, utc_text(match.period.from));
    if (!kept.empty() && !had_no_source) match.counts_from = in_force_from(showing, recorded);
    kept.push_back(std::move(match));
  }
  return kept;
}

/// Whether `later` has the same kick-off, and each of its feeds for at least as long.
bool covers(const KnownMatch& later, const KnownMatch& former) {
  return later.counts_from <= former.period.from && later.period.from == former.period.from &&
         std::ranges::all_of(former.recorded_feeds, [&](const auto& feed) {
           return later.end_on(feed.first) >= former.end_on(feed.first);
         });
}

/// A leader that was cut off went by an old plan, and has since put on record what was in force.
void drop_overruled(std::vector<NodeEntry>& recorded) {
  std::map<std::pair<std::string, std::string>, LogPlace> in_force;
  std::vector<NodeEntry> kept;
  for (NodeEntry& named : recorded) {
    const Entry& entry = named.entry;
    LogPlace& newest = in_force[{named.feed, entry.subject}];
    if (is_of_match(named) && !entry.is_from_log && entry.decided < newest) continue;
    newest = entry.is_from_log ? std::max(newest, entry.decided) : LogPlace{};
    kept.push_back(std::move(named));
  }
  recorded = std::move(kept);
}

/// When a name first showed, in the record or else in the plan.
struct Debut {
  LogPlace decided;
  UtcTime recorded_at = kAllTime.to;
};

/// Two names that a plan has had side by side are two matches. A plan that drops a running match
/// ends it, so a new name comes no sooner than the old one's end.
void mark_renamed(std::map<std::string, KnownMatch>& known,
                  const std::map<std::string, Debut>& debuts) {
  for (KnownMatch& former : std::views::values(known)) {
    const auto replaces_it = [&](const KnownMatch& later) {
      const Debut& debut = debuts.at(later.name);
      return debut.decided > debuts.at(former.name).decided &&
             debut.recorded_at >= std::min(former.first_ended, former.period.until) - kSliver &&
             covers(later, former);
    };
    former.is_renamed =
        former.feeds.empty() && std::ranges::any_of(std::views::values(known), replaces_it);
  }
}

}  // namespace

std::vector<NodeEntry> recorded_matches(const std::vector<std::filesystem::path>& folders,
                                        const Span& span) {
  // A month has millions of lines, and only these few are parsed.
  const std::string of_match = fmt::format(R"("kind":"{}")", kMatchEntry);
  const std::string of_outage = fmt::format(R"("kind":"{}")", kDueEntry);
  std::vector<NodeEntry> entries;
  for (const std::filesystem::path& folder : folders) {
    for (const std::filesystem::path& path : as_run_files_in(folder)) {
      if (!AsRunName(path).bears_on(span)) continue;
      std::ifstream file(path);
      for (std::string line; std::getline(file, line);) {
        if (line.find(of_match) == std::string::npos && line.find(of_outage) == std::string::npos)
          continue;
        auto named = parse_as_run_line(line);
        if (named && (is_of_match(*named) || is_of_outage(*named)))
          entries.push_back(std::move(*named));
      }
    }
  }
  return entries;
}

UtcTime KnownMatch::end_on(const std::string& feed) const {
  for (const Feeds* known : {&feeds, &recorded_feeds}) {
    if (known->contains(feed)) return std::min(known->at(feed), period.until);
  }
  return period.from;
}

void KnownMatch::prove_by(const NodeEntry& trusted) {
  const Entry& entry = trusted.entry;
  if (!is_of_match(trusted) || entry.subject != name) return;
  is_period_proven = is_period_proven || period == Period{entry.from, entry.to};
  const auto feed = recorded_feeds.find(trusted.feed);
  if (entry.from < period.until && entry.to > period.from && feed != recorded_feeds.end())
    feeds.insert(*feed);
}

std::map<std::string, KnownMatch> known_matches(const StoredMatches& planned,
                                                std::vector<NodeEntry> recorded) {
  std::map<std::string, Showings> by_name;
  std::map<std::string, Debut> debuts;
  std::ranges::stable_sort(recorded, {}, [](const NodeEntry& one) {
    return std::pair(one.entry.issued, !one.entry.is_from_log);
  });
  drop_overruled(recorded);
  for (const NodeEntry& named : recorded) {
    if (!is_of_match(named)) continue;
    add_recorded(by_name[named.entry.subject], named);
    debuts.emplace(named.entry.subject, Debut{named.entry.decided, named.entry.issued});
  }
  for (const Rights::Match& match : planned.matches) {
    add_planned(by_name[match.name], match, planned.decided);
    debuts.emplace(match.name, Debut{planned.decided});
  }

  std::map<std::string, KnownMatch> known;
  for (auto& [name, showings] : by_name) {
    for (const KnownMatch& match : parts_of(name, std::move(showings), recorded))
      known[match.title] = match;
  }
  mark_renamed(known, debuts);
  return known;
}

}  // namespace lockstep
