#include "core/account/owed.h"

#include <ranges>

namespace lockstep {
namespace {

/// From an edge's letting go of the feed until a source notes that its right has ended.
constexpr Duration kNotedWithin = 800ms;

/// By the moment from which each holds.
using Claims = std::map<UtcTime, const Entry*>;

/// A claim that goes back by hearsay never goes back over what a leader has watched.
UtcTime start_of(const Entry& claim, const Axis& axis, const Air& air) {
  const Span span = axis.place(claim.span(), claim.dating);
  if (!claim.timed) return span.from;
  // Its own source's first frames were captured before it took the lead.
  const auto later =
      std::ranges::lower_bound(air.watched, span.to - claim.latency(), {}, &Span::from);
  return later == air.watched.begin() ? span.from
                                      : std::clamp(std::prev(later)->to, span.from, span.to);
}

Claims claims_about(const std::string& name, const FeedRecord& feed, const Axis& axis,
                    const Air& air) {
  Claims claims;
  // A roll call has the date of the claims that it follows, and gives way to them.
  for (const std::string& subject : {std::string(), name}) {
    const auto found = feed.claims.find(subject);
    if (found == feed.claims.end()) continue;
    for (const Entry& claim : found->second) {
      const Entry*& held = claims[start_of(claim, axis, air)];
      // A drop is the last thing that a source says in its turn.
      if (held == nullptr || held->kind != kDroppedEntry) held = &claim;
    }
  }
  return claims;
}

/// From which moments a host was owed the feed at this site, and from which it was not.
std::map<UtcTime, bool> changes_in(const Claims& claims, const auto& is_elsewhere) {
  std::map<UtcTime, bool> changes;
  bool is_planned = false;
  for (const auto& [at, claim] : claims) {
    if (claim->kind == kRollCallEntry && !is_planned) continue;
    is_planned = claim->is_planned;
    const bool is_owed = (claim->kind == kOwedEntry || claim->kind == kReadmittedEntry) &&
                         !is_elsewhere(claim->message);
    if (!changes.empty() && changes.rbegin()->second == is_owed) continue;
    if (is_owed) {
      changes[changes.empty() && claim->is_repeated ? kAllTime.from : at] = true;
      continue;
    }
    // The end of a right costs the frames that were still to play. Unless the source knows the
    // date, the feed stops a moment before it notes that.
    const UtcTime from = at - claim->latency() - (claim->to > claim->from ? 0s : kNotedWithin);
    changes[changes.empty() ? from : std::max(from, changes.rbegin()->first)] = false;
  }
  return changes;
}

/// An entry bears the site that its host was of when a source took it, which may be hours after
/// the frames were played. So the claims decide, as far as the sources' record reaches.
Spans time_away(const Claims& claims, const Axis& axis, const Air& air, const HostRecord& host,
                const auto& is_elsewhere, const auto& is_site) {
  const auto names_another = [&](const auto& claim) { return is_elsewhere(claim.second->message); };
  if (std::ranges::none_of(claims, names_another) &&
      std::ranges::none_of(std::views::keys(host.sites), is_elsewhere)) {
    return {};
  }
  Spans here;
  Spans away;
  std::string_view posted_at;
  UtcTime reached{};
  for (const auto& [at, claim] : claims) {
    if (claim->kind == kRollCallEntry || std::exchange(posted_at, claim->message) == claim->message)
      continue;
    // The frames that a host plays just after it has come to a site were captured before.
    reached = std::max(reached, claim->kind == kOwedEntry ? at - claim->latency() : at);
    const Span onwards{reached, kAllTime.to};
    here = here - onwards;
    away = away - onwards;
    if (!is_site(claim->message)) continue;
    Spans& posting = is_elsewhere(claim->message) ? away : here;
    posting = posting | onwards;
  }
  std::vector<Span> reach;
  for (const Span& span : air.led)
    reach.push_back({span.from - kEntryPeriod, span.to + (2 * kEntryPeriod)});
  const Spans reliable(std::move(reach));
  here = here & reliable;
  away = away & reliable;
  Spans labelled_away;
  for (const auto& [label, spells] : host.sites) {
    Spans& labelled = is_elsewhere(label) ? labelled_away : here;
    labelled = labelled | axis.place(spells);
  }
  return away | (labelled_away - here);
}

/// Unless the table of rights dates it, a source that is back cannot say when, in its absence, a
/// right began. All of that absence is then in doubt.
Spans absence_before(UtcTime start, const Claims& claims, const Air& air) {
  const auto claim = claims.find(start);
  const auto absence = air.untold.after(start - kUnseenPause);
  if ((claim != claims.end() && claim->second->to > claim->second->from) ||
      absence == air.untold.end() || absence->from >= start) {
    return {};
  }
  const bool follows_drop = std::ranges::any_of(claims, [&](const auto& one) {
    return one.second->kind == kDroppedEntry &&
           std::chrono::abs(one.first - absence->from) < one.second->latency() + kUnseenPause;
  });
  return follows_drop ? Spans() : *absence;
}

}  // namespace

Entitlement entitlement(const FeedRecord& feed, const Axis& axis, const Air& air,
                        const std::string& site, const std::string& name, const HostRecord& host) {
  const auto is_site = [&](const std::string& one) {
    return !one.empty() && !(one == name && host.own_name_is_no_site);
  };
  const auto is_elsewhere = [&](const std::string& one) { return is_site(one) && one != site; };
  const Claims claims = claims_about(name, feed, axis, air);
  Entitlement entitlement{.away = time_away(claims, axis, air, host, is_elsewhere, is_site)};

  // Nothing is owed to an edge that no source knows of, and that has yet to play. But a source
  // whose record is lost may have known of it, and with no claim at all it is owed everything.
  std::map<UtcTime, bool> changes = changes_in(claims, is_elsewhere);
  if (changes.empty()) return entitlement;
  Spans told;
  for (const auto& [label, spells] : host.sites) told = told | axis.place(spells);
  told = told - entitlement.away;
  if (!told.empty() && told.hull().from < changes.begin()->first) changes[told.hull().from] = true;
  Spans doubted = air.untold & Span{kAllTime.from, changes.begin()->first};

  std::vector<Span> excused{kAllTime};
  for (const auto& [from, is_owed] : changes) {
    const bool was_excused = excused.back().to == kAllTime.to;
    if (is_owed && was_excused) {
      excused.back().to = from;
      entitlement.starts.push_back(from);
      doubted = doubted | absence_before(from, claims, air);
    } else if (!is_owed && !was_excused) {
      excused.push_back({from, kAllTime.to});
    }
  }
  entitlement.withheld = Spans(excused) & air.published;
  entitlement.excused = Spans(std::move(excused)) - doubted;
  return entitlement;
}

}  // namespace lockstep
