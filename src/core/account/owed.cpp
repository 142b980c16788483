#include "core/account/owed.h"

#include <ranges>

namespace lockstep {
namespace {

/// From an edge's letting go of the feed until a source notes that its right has ended.
constexpr Duration kNotedWithin = 800ms;
/// From a decision until every edge that is in touch has it.
constexpr Duration kHeardWithin = 5s;

/// What one entry says of a host, on the Axis. A claim of format 3 gives all time, or none.
struct Terms {
  const Entry* entry = nullptr;
  Spans right;

  [[nodiscard]] bool is_exact() const { return entry->to > entry->from; }
};

/// By the moment from which each was in force.
using Succession = std::map<UtcTime, Terms>;

Span onwards(UtcTime from) { return {from, kAllTime.to}; }
bool holds(const Spans& spans, UtcTime at) { return spans.meets({at, at + 1ns}); }

/// Since when no leader had watched the feed before this entry, but not before `earliest`.
UtcTime unwatched_since(UtcTime earliest, UtcTime at, const Entry& entry, const Air& air) {
  // Its own source's first frames were captured before it took the lead.
  const auto later = std::ranges::lower_bound(air.watched, at - entry.latency(), {}, &Span::from);
  return later == air.watched.begin() ? earliest : std::clamp(std::prev(later)->to, earliest, at);
}

Spans right_by(const Entry& entry, const Axis& axis) {
  if (entry.kind == kOwedEntry || entry.kind == kReadmittedEntry) return kAllTime;
  const Duration step = axis.place(entry.span(), entry.dating).to - entry.to;
  std::vector<Span> periods = entry.periods;
  for (Span& period : periods) period = period.moved(step);
  return Spans(std::move(periods));
}

/// A source that leads while it is cut off may lack decisions that were in force before and after.
void drop_stale(Succession& all) {
  const auto is_behind = [](const Entry& one, const Entry& other) {
    return one.dating.timeline == other.dating.timeline && one.decided < other.decided;
  };
  for (auto held = all.begin(); held != all.end(); ++held) {
    const Entry& entry = *held->second.entry;
    const auto next = std::find_if_not(std::next(held), all.end(), [&](const auto& later) {
      return is_behind(*later.second.entry, entry);
    });
    if (next != all.end() && next->second.entry->dating.timeline == entry.dating.timeline)
      all.erase(std::next(held), next);
  }
}

Succession terms_of(const std::string& name, const FeedRecord& feed, const Axis& axis,
                    const Air& air) {
  Succession all;
  // A roll call has the date of the terms that it follows, and gives way to them.
  for (const std::string& subject : {std::string(), name}) {
    const auto found = feed.terms.find(subject);
    if (found == feed.terms.end()) continue;
    for (const Entry& entry : found->second) {
      const auto [from, to] = axis.place(entry.span(), entry.dating);
      Terms& held = all[entry.timed ? unwatched_since(from, to, entry, air) : from];
      // A drop is the last thing that a source says in its turn.
      if (held.entry == nullptr || held.entry->kind != kDroppedEntry)
        held = {&entry, right_by(entry, axis)};
    }
  }
  drop_stale(all);
  bool is_planned = false;
  for (auto terms = all.begin(); terms != all.end();) {
    const Entry& entry = *terms->second.entry;
    const bool was_planned = std::exchange(is_planned, entry.is_planned);
    terms = entry.kind == kRollCallEntry && !was_planned ? all.erase(terms) : std::next(terms);
  }
  return all;
}

/// When a host was owed the feed at one site.
struct Owed {
  Spans time;
  /// No terms speak of any earlier moment.
  UtcTime known_from{};
};

Owed owed_by(const Succession& all, const Air& air, const auto& is_elsewhere) {
  Owed owed;
  const Succession::value_type* last = nullptr;
  for (const auto& next : all) {
    const auto& [at, terms] = next;
    const Entry& entry = *terms.entry;
    const Spans right = is_elsewhere(entry.message) ? Spans() : terms.right;
    UtcTime since = last == nullptr && entry.is_repeated && !right.empty() ? kAllTime.from : at;
    // Unless the log dates a change that was made in the sources' absence, its own dates decide.
    if (last != nullptr && last->second.entry->kind != kDroppedEntry && !entry.is_from_log) {
      const Span absence{unwatched_since(last->first, at, entry, air), at};
      if (right.meets(absence) && !(absence - right).empty()) since = absence.from;
    }
    // The former right held at least until the log's date for the change.
    const UtcTime replaced = since < at && last != nullptr && entry.spoiled > 0s
                                 ? std::max(since, at - entry.spoiled)
                                 : since;
    // The end of a right costs the frames that were still to play, and the feed stops a moment
    // before a source notes that.
    const bool ends = !holds(right, at) && (last == nullptr || holds(owed.time, at));
    const Duration lost = entry.latency() + (terms.is_exact() ? 0s : kNotedWithin);
    const UtcTime cut = ends ? std::min(replaced, at - lost) : replaced;
    owed.time = (owed.time - (onwards(cut) - right)) | (onwards(since) & right);
    if (std::exchange(last, &next) == nullptr) owed.known_from = cut;
  }
  return owed;
}

/// An entry bears the site that its host was of when a source took it, which may be hours after
/// the frames were played. So the terms decide, as far as the sources' record reaches.
Spans time_away(const Succession& all, const Axis& axis, const Air& air, const HostRecord& host,
                const auto& is_elsewhere, const auto& is_site) {
  const auto names_another = [&](const auto& one) {
    return is_elsewhere(one.second.entry->message);
  };
  if (std::ranges::none_of(all, names_another) &&
      std::ranges::none_of(std::views::keys(host.sites), is_elsewhere)) {
    return {};
  }
  Spans here;
  Spans away;
  UtcTime reached{};
  for (const auto& [at, terms] : all) {
    const Entry& entry = *terms.entry;
    if (entry.kind == kRollCallEntry) continue;
    // The frames that a host plays just after it has come to a site were captured before.
    const UtcTime from = std::max(reached, holds(terms.right, at) ? at - entry.latency() : at);
    const Spans posted = is_site(entry.message) ? onwards(from) & terms.right : Spans();
    std::pair next{here - onwards(from), away - onwards(from)};
    Spans& posting = is_elsewhere(entry.message) ? next.second : next.first;
    posting = posting | posted;
    if (next.first != here || next.second != away) reached = from;
    std::tie(here, away) = std::move(next);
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
Spans absence_before(UtcTime start, const Succession& all, const Air& air) {
  const auto terms = all.find(start);
  const bool is_dated = terms != all.end() ? terms->second.is_exact() : start > all.begin()->first;
  const auto absence = air.untold.after(start - kUnseenPause);
  if (is_dated || absence == air.untold.end() || absence->from >= start) return {};
  const bool follows_drop = std::ranges::any_of(all, [&](const auto& one) {
    const Entry& entry = *one.second.entry;
    return entry.kind == kDroppedEntry &&
           std::chrono::abs(one.first - absence->from) < entry.latency() + kUnseenPause;
  });
  return follows_drop ? Spans() : *absence;
}

/// When an edge says that it opened and closed the feed. Relays confirm decisions while no source
/// runs, and nothing else in the record dates them until one is back. In the records of 0.4.0
/// nothing ever does but the age of the last table, which is all that the next five go by.
struct Heard {
  Heard(const HostRecord& host, const Axis& axis) {
    for (const Entry& entry : host.output_changes) {
      if (!entry.output.empty()) continue;
      const UtcTime at = axis.place(entry.span(), entry.dating).from;
      if (entry.kind == kFeedOpenedEntry) openings[at] = entry.subject != kWithProcess;
      if (entry.kind == kOutputClosedEntry) withdrawals.push_back(at);
    }
  }

  /// True if it was running already. One that has just started may have had the right for long.
  std::map<UtcTime, bool> openings;
  std::vector<UtcTime> withdrawals;
};

/// From a running edge's hearing of a grant until a source was back to note it.
Spans granted_unseen(const Spans& owed, const Heard& heard, const Succession& all, const Air& air) {
  Spans granted;
  for (const Span& span : owed) {
    for (const Span& absence : absence_before(span.from, all, air)) {
      const auto opening = heard.openings.lower_bound(absence.from);
      if (opening != heard.openings.end() && opening->second && opening->first < span.from)
        granted = granted | Span{opening->first, span.from};
    }
  }
  return granted;
}

/// From its hearing of a withdrawal until then, or until it heard of a new grant. If it got the
/// right back at a time that nobody knows, all stays owed.
Spans withdrawn_unseen(const Spans& owed, const Heard& heard, const Succession& all,
                       const Air& air) {
  Spans withdrawn;
  for (const UtcTime from : heard.withdrawals) {
    // It says nothing of a later period, such as the next match's.
    const auto held = owed.after(from);
    if (held == owed.end() || held->from > from) continue;
    const auto terms = all.upper_bound(from);
    const UtcTime noted = terms != all.end() ? terms->first : kAllTime.to;
    const auto opening = heard.openings.upper_bound(from);
    if (opening != heard.openings.end() && opening->first < noted) {
      if (opening->second) withdrawn = withdrawn | Span{from, std::min(opening->first, held->to)};
    } else if (terms == all.end() || !terms->second.right.meets({from, noted + 1ns})) {
      withdrawn = withdrawn | Span{from, std::min(noted, held->to)};
    }
  }
  return withdrawn & air.untold;
}

/// From when the sources were absent before those terms, until the log's last change of rights.
/// That date is a label, so it counts only if it lies within their absence.
std::optional<Span> until_change(Succession::const_iterator terms, const Succession& all,
                                 const Air& air) {
  const UtcTime at = terms->first;
  const Entry& entry = *terms->second.entry;
  if (terms == all.begin() || entry.spoiled == 0s) return std::nullopt;
  const Span span{unwatched_since(std::prev(terms)->first, at, entry, air), at - entry.spoiled};
  return span.to >= span.from ? std::optional(span) : std::nullopt;
}

/// If the edge was down or cut off too, only the log dates a withdrawal.
Spans withdrawn_unheard(const Heard& heard, const Succession& all, const Air& air) {
  Spans withdrawn;
  for (auto terms = all.begin(); terms != all.end(); ++terms) {
    const std::optional<Span> before = until_change(terms, all, air);
    if (!before) continue;
    const auto is_prompt = [&](UtcTime time) {
      return before->from <= time && time < before->to + kHeardWithin;
    };
    const Span since{before->to - terms->second.entry->latency(), terms->first};
    if (std::ranges::none_of(heard.withdrawals, is_prompt))
      withdrawn = withdrawn | (since - terms->second.right);
  }
  return withdrawn & air.untold;
}

/// And a grant, before which the absence is in no doubt.
Spans before_unheard_grant(UtcTime start, const Succession& all, const Air& air) {
  const auto terms = all.find(start);
  const std::optional<Span> before =
      terms != all.end() ? until_change(terms, all, air) : std::nullopt;
  if (!before) return {};
  // A right that the site held when the absence began, as for extra time, was only lengthened.
  const bool was_held = holds(std::prev(terms)->second.right, before->from - kSliver) &&
                        holds(terms->second.right, before->from - kSliver);
  return was_held ? Spans() : Span{kAllTime.from, before->to};
}

/// A source that is cut off runs on by the old rights, and records a change only when it hears.
/// The change then counts from when the edge heard, if the log's date for it agrees.
Spans as_heard_first(Spans owed, const Heard& heard, const Succession& all,
                     const auto& is_elsewhere) {
  for (auto terms = all.begin(); terms != all.end(); ++terms) {
    const UtcTime at = terms->first;
    const Entry& entry = *terms->second.entry;
    const UtcTime changed = at - entry.spoiled;
    if (terms == all.begin() || entry.spoiled <= kHeardWithin || changed <= std::prev(terms)->first)
      continue;
    const auto agrees = [&](UtcTime time) {
      return time > std::prev(terms)->first && time > changed - kHeardWithin - entry.latency();
    };
    for (const UtcTime from : heard.withdrawals) {
      if (agrees(from) && from < at) owed = owed - (Span{from, at} - terms->second.right);
    }
    for (const auto& [from, was_running] : heard.openings) {
      if (was_running && agrees(from) && from < at && !is_elsewhere(entry.message))
        owed = owed | (Span{from, at} & terms->second.right);
    }
  }
  return owed;
}

/// Before `time`. A leader then gave the terms of every edge, so one with none was not yet planned.
UtcTime last_roll_call(const FeedRecord& feed, const Axis& axis, UtcTime time) {
  UtcTime last{};
  const auto for_all = feed.terms.find("");
  if (for_all == feed.terms.end()) return last;
  for (const Entry& entry : for_all->second) {
    const UtcTime at = axis.place(entry.span(), entry.dating).to;
    if (entry.kind == kRollCallEntry && at + kSliver < time) last = std::max(last, at);
  }
  return last;
}

}  // namespace

Entitlement entitlement(const FeedRecord& feed, const Axis& axis, const Air& air,
                        const std::string& site, const std::string& name, const HostRecord& host) {
  const auto is_site = [&](const std::string& one) {
    return !one.empty() && !(one == name && host.own_name_is_no_site);
  };
  const auto is_elsewhere = [&](const std::string& one) { return is_site(one) && one != site; };
  const Succession all = terms_of(name, feed, axis, air);
  Entitlement entitlement{.away = time_away(all, axis, air, host, is_elsewhere, is_site)};

  // Nothing is owed to an edge that no source knows of, and that has yet to play. But a source
  // whose record is lost may have known of it, and with no terms at all it is owed everything.
  if (all.empty()) return entitlement;
  auto [owed, known_from] = owed_by(all, air, is_elsewhere);
  Spans told;
  for (const auto& [label, spells] : host.sites) told = told | axis.place(spells);
  told = told - entitlement.away;
  const UtcTime first = told.empty() ? known_from : std::min(told.hull().from, known_from);
  owed = owed | Span{first, known_from};
  if (!owed.empty()) entitlement.first_owed = owed.hull().from;
  // A right that begins while no source runs has nothing to join.
  for (const Span& span : owed) {
    const auto terms = all.find(span.from);
    const bool is_unled =
        terms != all.end() && terms->second.entry->is_from_log && holds(air.untold, span.from);
    entitlement.starts.push_back(is_unled ? std::min(air.untold.after(span.from)->to, span.to)
                                          : span.from);
  }
  const Heard heard(host, axis);
  owed = owed | granted_unseen(owed, heard, all, air);
  owed = as_heard_first(owed, heard, all, is_elsewhere);
  owed = owed - withdrawn_unseen(owed, heard, all, air) - withdrawn_unheard(heard, all, air);
  Spans doubted = air.untold & Span{last_roll_call(feed, axis, first), first};
  for (const Span& span : owed) {
    doubted =
        doubted | (absence_before(span.from, all, air) - before_unheard_grant(span.from, all, air));
  }
  entitlement.withheld = air.published - owed;
  entitlement.excused = kAllTime - owed - doubted;
  return entitlement;
}

}  // namespace lockstep
