#include "core/telemetry/catch_up.h"

#include <set>

#include "core/host/own_rights.h"

namespace lockstep {
namespace {

/// An entry that comes within this of its date counts from when it came.
constexpr Duration kPrompt = 2s;
/// A leader's last entry may die with it.
constexpr Duration kLostAtDeath = kEntryPeriod + 1500ms;
/// How far a source that knows of no earlier leader looks for matches that have left the plan.
constexpr Duration kMatchesRecalledFor = 24h;

/// The decisions that were in force in a time, and whatever they make of a Viewpoint.
class Replay {
 public:
  Replay(const Viewpoint& here, UtcTime since, std::optional<Position> seen = {}) : here_(here) {
    since = std::max({since, here.date - kLongestEntry, UtcTime{1s}});
    const Roll& roll = here.roll;
    steps_ = roll.history ? roll.history->between(since, here.date, seen)
                          : std::vector<DatedDecisions>{{since, roll.decisions}};
    if (!roll.decisions) steps_.front().decisions = std::make_shared<Decisions>();
  }

  [[nodiscard]] bool has_change_before(UtcTime date) const {
    return !steps_.front().decisions || (steps_.size() > 1 && steps_[1].from < date);
  }

  /// Only an edge whose terms changed gets any, and then first those that it had before.
  void tell_terms(const CatchUp::Edges& edges) {
    std::map<std::string, std::map<UtcTime, Entry>> all;
    std::map<std::string, Entry> last;
    std::optional<Viewpoint> first;
    for (const Step& step : known_steps()) {
      const Viewpoint then = as_of(step);
      std::map<std::string, Entry> terms = terms_of(then, edges);
      for (const auto& [name, former] : last) terms.try_emplace(name, no_terms(then, name));
      for (const auto& [name, its] : terms) {
        if (first && !last.contains(name))
          all[name][first->date] = last[name] = no_terms(*first, name);
        if (!first || its.message != last[name].message || its.periods != last[name].periods)
          all[name][then.date] = last[name] = its;
      }
      if (!first) first = then;
    }
    for (auto& [name, succession] : all) {
      const auto edge = edges.find(name);
      const CatchUp::Edge known = edge != edges.end() ? edge->second : CatchUp::Edge{};
      tell_succession(std::move(succession), known);
    }
  }

  void tell_matches(MatchLog& matches) {
    const std::map<std::string, Period> former = matches.clear();
    std::vector<Entry> told;
    for (const Step& step : known_steps()) {
      Viewpoint then = as_of(step);
      std::set moments{step.time.from, step.time.to - 1ns};
      for (const Rights::Match* match : step.decisions->matches_on(here_.feed))
        moments.insert(std::clamp(match->period.from, step.time.from, step.time.to - 1ns));
      for (const UtcTime moment : moments) {
        then.date = moment;
        matches.follow(then, told);
      }
    }
    // A leader that was cut off has recorded the kick-off of a match that was called off before it.
    for (const auto& [name, period] : former) {
      const auto is_it = [&](const Entry& one) {
        return one.subject == name && one.from == period.from;
      };
      if (steps_.front().decisions && period.from > steps_.front().from &&
          std::ranges::none_of(told, is_it)) {
        told.push_back(match_entry(here_, name, {period.from, period.from}));
        told.back().issued = period.from;
      }
    }
    for (Entry& entry : told) add(std::move(entry));
  }

  /// Returns whether a match began in `unled`.
  bool tell_kick_offs(const Span& unled) {
    std::map<std::pair<UtcTime, std::string>, Spans> due;
    for (const Step& step : known_steps()) {
      for (const Rights::Match* match : step.decisions->matches_on(here_.feed)) {
        const auto [begins, ends] = match->period;
        if (begins <= unled.from) continue;
        Spans& time = due[{begins, match->name}];
        time = time | (Spans(step.time) & Span{begins, ends} & unled);
      }
    }
    for (const auto& [match, time] : due) tell(kDueEntry, time);
    return std::ranges::any_of(due, [](const auto& match) { return !match.second.empty(); });
  }

  /// Those that reach into `unseen`, with as much of them as lies before it. What a leader last
  /// said of the feed holds only until the first new one, so each time on air after that is told
  /// too.
  void tell_breaks(const Span& unseen) {
    Spans breaks;
    Spans wanted;
    for (const Step& step : known_steps()) {
      breaks = breaks | (breaks_by(*step.decisions) & step.time);
      const Spans on_air = wanted_by(*step.decisions) | after_lapse(*step.decisions, unseen);
      wanted = wanted | (on_air & step.time);
    }
    const Spans until_end = breaks & Span{kAllTime.from, unseen.to};
    const Spans told = until_end.where([&](const Span& span) { return span.to > unseen.from; });
    tell(kOffAirEntry, told);
    const auto& former = steps_.front().decisions;
    if (!former) tell(kUndecidedEntry, Span{steps_.front().from, steps_.at(1).from});
    Spans unexpected = former ? breaks_by(*former) : Spans();
    if (former) unexpected = unexpected | after_lapse(*former, unseen);
    if (const Spans news = told - unexpected; !news.empty())
      unexpected = unexpected | Span{news.hull().from, kAllTime.to};
    tell(kDueEntry, (wanted & unexpected & unseen) - breaks, kAfterAll);
  }

  /// From the first change on.
  [[nodiscard]] Span changed() const { return {steps_.at(1).from, here_.date}; }

  void tell(std::string_view kind, const Spans& time, std::string_view subject = {}) {
    for (const Span& span : time) {
      add({.kind = std::string(kind),
           .from = std::max(span.from, span.to - kLongestEntry),
           .to = span.to,
           .subject = std::string(subject),
           .dating = here_.dating,
           .decided = here_.place_in_log()});
    }
  }

  void move_to(std::vector<Entry>& entries) {
    std::ranges::move(std::exchange(entries_, {}), std::back_inserter(entries));
  }

 private:
  struct Step {
    Span time;
    std::shared_ptr<const Decisions> decisions;
  };

  [[nodiscard]] std::vector<Step> known_steps() const {
    std::vector<Step> known;
    for (auto step = steps_.begin(); step != steps_.end(); ++step) {
      const UtcTime until = std::next(step) != steps_.end() ? std::next(step)->from : here_.date;
      if (step->decisions) known.push_back({{step->from, until}, step->decisions});
    }
    return known;
  }

  [[nodiscard]] Viewpoint as_of(const Step& step) const {
    Viewpoint then = here_;
    then.date = step.time.from;
    then.roll.decisions = step.decisions;
    then.roll.plan = step.decisions->table();
    then.roll.rights =
        std::make_shared<RightsIndex>(step.decisions->rights().with({{here_.feed, here_.latency}}));
    return then;
  }

  [[nodiscard]] Spans breaks_by(const Decisions& decisions) const {
    std::vector<Span> spans;
    for (const auto& [from, until] : decisions.off_air_periods(here_.feed))
      spans.push_back({from, until});
    return Spans(std::move(spans));
  }

  /// The time after an `off-air` that runs out in `unseen`. A feed without matches is then on air
  /// again, though no entry says so.
  [[nodiscard]] Span after_lapse(const Decisions& decisions, const Span& unseen) const {
    const auto air = decisions.control(here_.feed, RecordKind::kOffAir);
    if (!air || !air->in_force || air->period.until <= unseen.from ||
        air->period.until >= unseen.to || !decisions.matches_on(here_.feed).empty())
      return {};
    return {air->period.until, kAllTime.to};
  }

  /// Its matches, and what an `on-air` adds to them.
  [[nodiscard]] Spans wanted_by(const Decisions& decisions) const {
    std::vector<Span> spans;
    for (const Rights::Match* match : decisions.matches_on(here_.feed))
      spans.push_back({match->period.from, match->period.until});
    if (const auto air = decisions.control(here_.feed, RecordKind::kOffAir); air && !air->in_force)
      spans.push_back({air->period.from, decisions.end_of(*air, here_.feed)});
    return Spans(std::move(spans));
  }

  [[nodiscard]] Entry no_terms(const Viewpoint& then, const std::string& edge) const {
    return {.kind = std::string(kTermsEntry),
            .from = then.date,
            .to = here_.date,
            .subject = edge,
            .dating = here_.dating,
            .untold = here_.latency,
            .decided = then.place_in_log()};
  }

  [[nodiscard]] std::map<std::string, Entry> terms_of(const Viewpoint& then,
                                                      const CatchUp::Edges& edges) const {
    std::map<std::string, Entry> terms;
    const auto give = [&](const std::string& edge, const std::string& site) {
      Entry& entry = terms[edge] = no_terms(then, edge);
      entry.message = site;
      entry.is_planned = then.roll.lists_hosts();
      entry.periods = then.periods_of(edge, kLeavesEarly);
    };
    if (!then.roll.lists_hosts()) {
      for (const auto& [name, edge] : edges) {
        if (!edge.site.empty()) give(name, edge.site);
      }
      return terms;
    }
    for (const Rights::Host& host : then.roll.plan->placed_hosts()) {
      if (host.role == Role::kEdge && takes_part(host, here_.feed))
        give(host.name, NodeSummary{.name = host.name, .given_site = host.site}.site());
    }
    return terms;
  }

  /// An edge is owed nothing once it is revoked, whatever the table gives it.
  void tell_succession(std::map<UtcTime, Entry> succession, const CatchUp::Edge& edge) {
    const UtcTime start = succession.begin()->first;
    const bool is_revoked_meanwhile = start < edge.revoked_at && edge.revoked_at < here_.date;
    if (is_revoked_meanwhile) {
      Entry ended = no_terms(here_, succession.begin()->second.subject);
      ended.from = edge.revoked_at;
      succession.erase(succession.upper_bound(edge.revoked_at), succession.end());
      succession[edge.revoked_at] = std::move(ended);
    }
    if (succession.size() == 1) return;
    for (auto& [from, terms] : succession) {
      terms.issued = edge.key;
      if (from < edge.revoked_at || terms.periods.empty()) add(std::move(terms));
    }
  }

  void add(Entry entry) {
    entry.is_from_log = true;
    entries_.push_back(std::move(entry));
  }

  const Viewpoint& here_;
  std::vector<DatedDecisions> steps_;
  std::vector<Entry> entries_;
};

}  // namespace

void CatchUp::begin_turn(const Viewpoint& before, const Viewpoint& here) {
  if (here.absence) absence_ = here.absence;
  const Roll& roll = here.roll;
  if (!before.leads() || !here.leads() || !here.has_date() || roll.behind_since == kNever ||
      !before.roll.decisions || roll.decisions == before.roll.decisions) {
    return;
  }
  const UtcTime since = here.date - (here.now - roll.behind_since);
  late_ = {since <= last_absence_.to ? std::min(since, last_absence_.from) : since,
           before.roll.decisions->position()};
}

void CatchUp::recall(const Viewpoint& here, const std::vector<NodeEntry>& stored) {
  has_recalled_ = true;
  for (const NodeEntry& named : stored) {
    const Entry& entry = named.entry;
    const bool is_of_air =
        entry.kind == kOnAirEntry || entry.kind == kNoInputEntry || entry.kind == kOffAirEntry;
    if (named.role == Role::kSource && is_of_air && entry.to < here.date &&
        entry.dating.timeline != here.dating.timeline) {
      recorded_until_ = std::max(recorded_until_, entry.to);
    }
  }
}

// Only the record knows when an earlier timeline ended, and which edges a set without a plan has.
bool CatchUp::is_due(const Viewpoint& here) const {
  const bool needs_record =
      absence_ && (absence_->kind == Absence::Kind::kNewTimeline ||
                   (absence_->kind == Absence::Kind::kUnled && !here.roll.lists_hosts()));
  return here.has_date() && (late_ || (absence_ && (has_recalled_ || !needs_record)));
}

void CatchUp::record(const Viewpoint& here, const Edges& edges, MatchLog& matches,
                     std::vector<Entry>& entries) {
  if (const auto late = std::exchange(late_, {})) {
    Replay replay(here, late->first, late->second);
    if (replay.has_change_before(here.date - kPrompt)) {
      replay.tell_terms(edges);
      replay.tell_matches(matches);
      replay.tell_breaks(replay.changed());
      replay.tell_kick_offs(replay.changed());
      replay.move_to(entries);
    }
  }
  if (!is_due(here)) return;
  const auto [kind, dates, dating] = *std::exchange(absence_, {});
  Span unled = dates.moved(dating.step_to(here.dating));
  Duration untold = kind == Absence::Kind::kFrozen ? 0s : kLostAtDeath;
  if (kind == Absence::Kind::kNewTimeline && recorded_until_ > dates.from)
    std::tie(unled.from, untold) = std::pair(recorded_until_, 0s);
  if (dates.from == UtcTime{} && recorded_until_ == UtcTime{}) {
    Replay replay(here, here.date - kMatchesRecalledFor);
    if (replay.has_change_before(unled.to - kPrompt)) replay.tell_matches(matches);
    return replay.move_to(entries);
  }
  if (unled.from >= unled.to) return;
  last_absence_ = unled;
  Replay replay(here, unled.from - untold);
  replay.tell_terms(edges);
  replay.tell_matches(matches);
  replay.tell_breaks(unled);
  const bool has_rested = replay.tell_kick_offs(unled) || here.roll.is_off_air;
  // A new timeline's numbers pass over nothing.
  if (has_rested && kind != Absence::Kind::kNewTimeline) replay.tell(kRestedEntry, unled);
  replay.move_to(entries);
}

}  // namespace lockstep
