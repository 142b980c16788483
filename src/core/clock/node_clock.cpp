#include "core/clock/node_clock.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/base/ensure.h"
#include "core/clock/statistics.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 500ms;
constexpr Duration kUnlockedReviewEvery = 50ms;
constexpr Duration kChooseEvery = 2s;
constexpr Duration kUnlockedChooseEvery = 200ms;
constexpr Duration kUnsolvedReportEvery = 350ms;
/// In a crowd. A roster is measured in this time.
constexpr Duration kUnsolvedReportAtLeastEvery = 1200ms;
/// The first solutions know the oscillator's rate only roughly, so they must not be far apart.
constexpr Duration kFirstSolutionsEvery = 3s;
constexpr Duration kRouteEventEvery = 30s;
constexpr Duration kHoldoverAfter = 6s;
/// An older estimate may have drifted too far to lock.
constexpr Duration kRecalledFor = 20s;
/// What the peers that a bracket rests on may be wrong by.
constexpr Duration kErrorOfPeers = 1ms;
constexpr Duration kErrorOnNewRoute = 3ms;
/// One frame, so that no wrong date puts a site on an even route further off.
constexpr Duration kMostByDate = 16500us;
/// An oscillator whose rate has been measured strays by under 6 ms in this time.
constexpr Duration kOscillatorHoldsFor = 5min;
/// Of the time that a steady encoder's stamps give, if the neighbours' clocks allow it.
constexpr Duration kErrorOfEncoder = 4ms;
constexpr Duration kEncoderSteadyFor = 100ms;

Duration offset_for(LocalTime now, FeedTime reading) {
  return reading.time_since_epoch() - now.time_since_epoch();
}

/// Where the time lies in the `gap` that a longer route leaves. A wrong date may fall into a wide
/// gap by chance, so it counts only for as much unevenness as routes commonly have.
Duration divide_route(const Bracket::Fix& gap, std::optional<Duration> by_oscillator,
                      std::optional<Duration> by_date) {
  const Duration room = gap.doubt + kErrorOnNewRoute;
  if (by_oscillator && abs(*by_oscillator - gap.offset) <= room) return *by_oscillator;
  if (by_date && abs(*by_date - gap.offset) <= std::min(room, kMostByDate)) return *by_date;
  return gap.offset;
}

}  // namespace

NodeClock::NodeClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
                     EventSink& events)
    : settings_(std::move(settings)),
      random_(seed),
      id_(links.credentials().certificate.id()),
      role_(links.credentials().certificate.role),
      router_(router),
      events_(events),
      own_{.era = static_cast<Era>(random_.next()), .era_began = kLongAgo},
      neighbours_(own_, links, knows_right_, random_.next()),
      choice_(settings_.region, links, router, neighbours_, events),
      estimate_(events) {}

void NodeClock::handle_probe(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                             const ClockProbe& probe) {
  const auto finding = neighbours_.handle_probe(now, arrived, from, path, probe);
  if (finding == Neighbours::Finding::kOwnClockIsWrong) {
    estimate_.refute(now);
    begin_era(now);
  }
  // A leader's rate is feed time's.
  if (finding == Neighbours::Finding::kOwnRateIsWrong && !solver_) {
    // Before the feed begins, one path may be all that it has. A true fault will show again.
    if (own_.timeline) estimate_.hold_unsteady(now);
    begin_era(now);
  }
  if (finding == Neighbours::Finding::kRouteChange) report_route_change(now, from);
  if (!has_mapping() && own_.timeline && probe.reading) review(now);
}

void NodeClock::go_on_from(LocalTime now, const NodeClock& other, TimelineId timeline,
                           Duration ahead) {
  own_ = other.own_;
  own_.timeline = timeline;
  if (own_.known) own_.known->mapping.offset += ahead;
  estimate_.go_on_from(other.estimate_, ahead);
  neighbours_.go_on_from(now, other.neighbours_, ahead);
  choice_.go_on_from(other.choice_);
  date_ = other.date_;
  if (other.utc_offset_) utc_offset_ = *other.utc_offset_ - ahead;
  last_locked_ = other.last_locked_;
  if (last_locked_) last_locked_->offset += ahead;
  if (other.recalled_ && other.recalled_->timeline == other.own_.timeline) {
    recalled_ = {timeline, other.recalled_->known};
    recalled_->known.mapping.offset += ahead;
  }
  if (other.founded_ == other.own_.timeline) founded_ = timeline;
  solved_ = other.solved_;
  told_ = other.told_;
  has_refused_guess_ = other.has_refused_guess_;
  weigh_bounds(now);
  next_review_ = now;
}

void NodeClock::follow(LocalTime now, TimelineId timeline) {
  if (own_.timeline == timeline) return;
  change_timeline(now, timeline);
  review(now);
}

bool NodeClock::can_use_recalled(LocalTime now) const {
  if (!recalled_ || recalled_->timeline != own_.timeline || locked(now)) return false;
  const Measurement& saved = recalled_->known;
  return is_plausible(saved) && saved.mapping.at <= now && now <= saved.mapping.at + kRecalledFor;
}

void NodeClock::trust_recalled(LocalTime now) {
  if (!can_use_recalled(now)) return;
  estimate_.take(now, recalled_.value().known, "what it knew before its upgrade");
  recalled_.reset();
  review(now);
}

// A machine that is restored from a snapshot keeps its boot's name, and its date may have lost just
// as much time as its oscillator. Only another machine can show that.
void NodeClock::check_recalled(LocalTime now) {
  if (!recalled_ || !own_.timeline) return;
  const Measurement& saved = recalled_->known;
  if (recalled_->timeline == own_.timeline && is_plausible(saved) && saved.mapping.at <= now &&
      !last_locked_)
    last_locked_ = saved.mapping;
  if (!can_use_recalled(now)) return recalled_.reset();
  const auto agrees = [&](const Bracket::Fix& fix) {
    return abs(fix.offset - saved.mapping.offset_at(now)) <= fix.doubt + kLockWithin;
  };
  std::vector<Vote> votes = neighbours_.votes(now);
  // A path whose floors are remembered speaks through the bracket, which allows for a queue.
  std::erase_if(votes, [](const Vote& vote) {
    return !vote.peer_is_sure || vote.measured.unevenness > Duration{};
  });
  if (bracket_ ? std::ranges::any_of(bracket_->likely, agrees)
               : !votes.empty() && agrees({count_votes(std::move(votes)).mapping.offset})) {
    estimate_.take(now, saved, "what it knew before it restarted");
    recalled_.reset();
  }
}

std::optional<SavedClock> NodeClock::save(LocalTime now) const {
  if (!own_.timeline || !locked(now)) return std::nullopt;
  SavedClock saved{*own_.timeline, estimate_.known(now)};
  saved.known.error = estimate_.error(now);
  return saved;
}

void NodeClock::handle_suspension(LocalTime now) {
  recalled_.reset();
  estimate_.doubt("this machine has been suspended");
  begin_era(now);
}

void NodeClock::found(LocalTime now, TimelineId timeline, FeedTime reading) {
  change_timeline(now, timeline);
  founded_ = timeline;
  estimate_.take(now, {{now, offset_for(now, reading)}, {}, {}, {}, 0}, "a new timeline");
  review(now);
}

void NodeClock::set_leading(LocalTime now, bool leading) {
  if (leading == solver_.has_value() || !has_mapping()) return;
  estimate_.set_leading(leading);
  solver_.reset();
  if (leading) {
    solver_.emplace(id_, estimate_.output().target(), founded_ == own_.timeline, knows_right_);
  }
  next_report_ = now;
  review(now);
}

bool NodeClock::allows(LocalTime now, FeedTime reading, std::optional<Line>& offered) const {
  const Duration offset = offset_for(now, reading);
  if (!offered || abs(offset - offered->offset) > kErrorOfEncoder / 2) offered = Line{now, offset};
  // An encoder that falters offers one time after another, and heavy jitter soon allows a wrong
  // one.
  if (now < offered->at + kEncoderSteadyFor && neighbours_.do_most_have_heavy_jitter(now))
    return false;
  if (bracket_) {
    // A longer route puts the time at one point in the gap, which an encoder that has slipped meets
    // only by chance.
    const auto is_met = [offset](const Bracket::Fix& fix) {
      return fix.doubt <= kLockWithin && abs(fix.offset - offset) <= kLockWithin;
    };
    if (bracket_->is_at_rest && std::ranges::any_of(bracket_->likely, is_met)) return true;
    // Otherwise one direction is taken to be clear, so the time is at an end of the gap.
    const auto [middle, doubt] = bracket_->gap;
    const Duration beyond = abs(offset - middle) - doubt;
    return beyond <= kLockWithin && beyond >= -2 * kLockWithin;
  }
  std::vector<Vote> votes = neighbours_.votes(now);
  if (votes.empty() || (votes.size() == 1 && !votes.front().from_parent)) return false;
  return abs(offset - count_votes(std::move(votes)).mapping.offset) <= 2 * kLockWithin;
}

void NodeClock::guess(LocalTime now, FeedTime reading) {
  if (locked(now)) return;
  Measurement guessed = estimate_.known(now);
  guessed.error += abs(offset_for(now, reading) - guessed.mapping.offset);
  guessed.mapping.offset = offset_for(now, reading);
  // The feed is about to hide the floors of such paths, so nothing surer will come. A source that
  // waited for it would solve no edge's clock, until they all stopped playing.
  if (neighbours_.do_most_have_heavy_jitter(now))
    guessed.error = std::min(guessed.error, kErrorOfEncoder);
  estimate_.take(now, guessed, "its encoder");
  estimate_.note_encoder_agrees();
}

bool NodeClock::is_behind_queue(LocalTime now) const {
  return !locked(now) &&
         (has_refused_guess_ || (bracket_ && bracket_->fix.doubt > 2 * kLockWithin));
}

Duration NodeClock::estimated_error(LocalTime now) const { return error_without(now, 0ns); }

Duration NodeClock::error_among_edges(LocalTime now) const {
  return error_without(now, now < solved_.until ? solved_.shared_error : 0ns);
}

Duration NodeClock::error_without(LocalTime now, Duration shared) const {
  const double uneven =
      squared(to_seconds(estimate_.known(now).unevenness)) - squared(to_seconds(shared));
  return from_seconds(std::sqrt(squared(to_seconds(estimate_.error(now))) + std::max(uneven, 0.0)));
}

// A source needs none. Its encoder checks its time, and all sites would go dark while it waited.
void NodeClock::gather_evidence(LocalTime now) {
  evidence_ = locked(now) || role_ == Role::kSource ? std::nullopt : neighbours_.evidence(now);
  has_refused_guess_ = has_refused_guess_ && evidence_;
  if (!evidence_) return;
  if (last_locked_) evidence_->by_oscillator = last_locked_->offset_at(now);
  // A date that a daemon is slewing passes through wrong times, and would bear one of them out.
  const std::optional<DateReport> own = date_.report();
  if (utc_offset_ && own && std::abs(own->date.rate) <= Measurement{}.drift)
    evidence_->by_date = own->date.offset_at(now) - *utc_offset_;
  if (bracket_ && bracket_->is_as_last_seen) {
    evidence_->as_last_seen = bracket_->fix.offset;
  } else if (bracket_ && evidence_->suggests_route) {
    const bool has_held = last_locked_ && now < last_locked_->at + kOscillatorHoldsFor;
    bracket_->fix = {divide_route(bracket_->gap, has_held ? evidence_->by_oscillator : std::nullopt,
                                  evidence_->by_date),
                     kErrorOnNewRoute};
  }
}

void NodeClock::discount_guess(LocalTime now, Measurement& measured) {
  if (locked(now)) return;
  if (!solver_ && neighbours_.is_rate_in_doubt(now)) measured.error += kUnlockBeyond;
  const Duration offset = measured.mapping.offset_at(now);
  if (!evidence_ || evidence_->bears_out(offset)) return;
  has_refused_guess_ = has_refused_guess_ || measured.error <= kLockWithin;
  measured.error = std::max(measured.error, evidence_->could_hide(offset));
}

void NodeClock::peer_up(LocalTime now, const Peer& peer) {
  neighbours_.peer_up(now, peer.id);
  if (peer.role() != Role::kEdge && !locked(now)) {
    next_choice_ = next_review_ = now;
  }
}

void NodeClock::handle_report(LocalTime now, const Sender& sender, ClockReport report) {
  if (solver_ && report.timeline == own_.timeline) {
    if (!membership_->allows_trusted_clock(sender.id, sender.role, report.region))
      report.date.reset();
    solver_->handle_report(now, sender, std::move(report));
  }
}

void NodeClock::handle_solution(LocalTime now, const Solution& solution) {
  if (solution.timeline != own_.timeline || solution.era != own_.era) return;
  solved_.report_every = solution.report_every;
  if (solution.roster) {
    choice_.set_roster(*solution.roster);
    choose_peers(now);
  }
  if (!solution.settled || (!locked(now) && !solver_ && neighbours_.is_route_disputed(now))) return;
  Measurement measured = solution.settled->measured;
  // New paths may hide a queue that the remembered ones show.
  if (bracket_ && !locked(now) && !solver_)
    measured.error = std::max(measured.error, bracket_->fix.doubt);
  discount_guess(now, measured);
  if (estimate_.weigh_solution(now, measured)) {
    solved_.shared_error =
        std::clamp(solution.settled->shared_error, Duration{}, measured.unevenness);
    if (now >= solved_.until) solved_.since = now;
    solved_.until = now + (4 * solved_.report_every);
    told_.holdover_from = solved_.until + kHoldoverAfter;
  }
  if (!std::exchange(told_.paths_disagree, solution.settled->paths_disagree) &&
      told_.paths_disagree) {
    events_.report({Severity::kWarning, "clock_paths_disagree",
                    "paths within this host's region give another time than those that leave it, "
                    "so one kind is slower one way; the clock goes by the middle"});
  }
  solved_.region_correction = solution.settled->region_correction;
  handle_verdict(solution.settled->date);
  publish(now);
}

void NodeClock::handle_date(LocalTime now, UtcTime date) {
  const auto step = date_.add(now, date);
  // A daemon that slews the date hard looks like one step after another.
  if (!step || now - std::exchange(told_.date_step_at, now) < kUnheardAfter) return;
  events_.report({Severity::kInfo,
                  "date_step",
                  fmt::format("this host's date has jumped by {:.3f} s; feed time is unaffected",
                              to_seconds(*step)),
                  {{"step_ms", to_ms(*step)}}});
}

void NodeClock::advance(LocalTime now) {
  // Probes go first, so that they leave close to their time stamp.
  neighbours_.advance(now);
  if (now >= next_review_) review(now);
}

void NodeClock::solve(LocalTime now) {
  if (solver_) solver_->advance(now);
}

void NodeClock::send_solutions(LocalTime now) {
  if (!solver_) return;
  for (const auto& [to, solution] : solver_->take_answers()) {
    if (to == id_) {
      handle_solution(now, solution);
    } else {
      router_.send_from_source(now, to, counted(encode_message(ClockMessage::kSolution, solution)));
    }
  }
}

LocalTime NodeClock::next_wake() const {
  return std::min({neighbours_.next_wake(), next_review_, solver_ ? solver_->next_wake() : kNever});
}

ClockStatus NodeClock::status(LocalTime now) const {
  ClockStatus status{
      .locked = locked(now), .holdover = told_.holdover, .paths_disagree = told_.paths_disagree};
  if (has_mapping() && (status.locked || solver_)) {
    const Measurement known = estimate_.known(now);
    status.guaranteed_error = known.guaranteed_error +
                              abs(known.mapping.feed_time(now) - estimate_.output().to_feed(now));
    status.measurable_error = estimate_.error(now);
    status.estimated_error = std::min(estimated_error(now), status.guaranteed_error);
    // The mapping's rate is what feed time gains on the oscillator.
    status.rate_ppm = static_cast<float>(-known.mapping.rate * 1e6);
  }
  const auto [servers, edges] = neighbours_.live_links(now);
  status.links = static_cast<std::uint16_t>(servers + edges);
  status.servers_only = choice_.servers_only();
  status.using_trusted_clock = told_.verdict == DateVerdict::kUsed;
  return status;
}

ByteView NodeClock::counted(ByteView message) {
  traffic_bytes_ += wire_bytes(message);
  return message;
}

void NodeClock::change_timeline(LocalTime now, TimelineId timeline) {
  own_.timeline = timeline;
  estimate_.forget("the source has started a new timeline");
  neighbours_.forget_feed_time();
  utc_offset_.reset();
  last_locked_.reset();
  solved_.has_joined_running_set = false;
  solver_.reset();
  solved_.region_correction.reset();
  next_report_ = next_choice_ = now;
}

void NodeClock::begin_era(LocalTime now) {
  own_.era = static_cast<Era>(random_.next());
  own_.era_began = now;
  last_locked_.reset();
  neighbours_.forget_clocks(now);
  date_.forget();
  review(now);
}

void NodeClock::weigh_bounds(LocalTime now) {
  std::optional<Bracket::Fix> by_oscillator;
  if (const auto sure = estimate_.last_sure(now))
    by_oscillator = {sure->mapping.offset, sure->error};
  bracket_ = neighbours_.bracket().read(now, own_.parent, by_oscillator);
  gather_evidence(now);
}

void NodeClock::review(LocalTime now) {
  own_.parent = router_.parent();
  estimate_.review(now);
  weigh_bounds(now);
  check_recalled(now);
  consult_neighbours(now);
  report_holdover(now);
  report_wait(now);
  publish(now);
  if (now >= next_choice_) choose_peers(now);
  if (now >= next_report_) send_report(now);
  const Duration wait = locked(now) ? kReviewEvery : kUnlockedReviewEvery;
  next_review_ = next_report_ > now ? std::min(now + wait, next_report_) : now + wait;
}

void NodeClock::consult_neighbours(LocalTime now) {
  if (!locked(now)) solved_.until = kLongAgo;
  std::vector<Vote> votes = neighbours_.votes(now);
  if (solver_ && locked(now)) {
    // Its own solutions move the leading source. With nobody to solve, its clock is feed time.
    if (votes.empty()) estimate_.take(now, estimate_.known(now), "its oscillator");
    estimate_.check(now, estimate_.known(now));
    return;
  }
  if (votes.empty()) return;
  const bool is_one_voice = votes.size() == 1 && !votes.front().from_parent;
  Measurement measured = count_votes(std::move(votes));
  if (now < solved_.until || (is_one_voice && own_.is_sure())) {
    estimate_.check(now, measured);
    return;
  }
  if (bracket_) {
    // Which direction is clear is a judgement, and an oscillator that has been right knows better.
    const Measurement own = estimate_.known(now);
    // The truth lies at the very end of an earlier gap, so that end needs some room.
    const bool is_open = abs(bracket_->fix.offset - own.mapping.offset) <= own.error + kLockWithin;
    const auto [offset, doubt] = is_open ? bracket_->fix : bracket_->gap;
    if (doubt + kErrorOfPeers < measured.error) {
      measured.guaranteed_error += abs(offset - std::exchange(measured.mapping.offset, offset));
      measured.error = doubt + kErrorOfPeers;
    }
  }
  const bool has_clear_direction = bracket_ && bracket_->fix.doubt < bracket_->gap.doubt;
  if (!locked(now) && !has_clear_direction && neighbours_.is_route_disputed(now)) return;
  discount_guess(now, measured);
  // Only paths that a solution has calibrated state an unevenness apart from their error.
  if (estimate_.weigh(now, measured, "its neighbours") && measured.unevenness > Duration{})
    solved_.has_joined_running_set = true;
}

void NodeClock::report_holdover(LocalTime now) {
  // A node that has not been running could not have had solutions.
  const bool has_slept = next_review_ < now - kReviewEvery;
  if (!locked(now) || (solver_ && now >= solved_.until) || (has_slept && !told_.holdover))
    told_.holdover_from = now + std::max(kHoldoverAfter, 2 * solved_.report_every);
  if (std::exchange(told_.holdover, now > told_.holdover_from) == told_.holdover || !locked(now))
    return;
  if (told_.holdover) {
    events_.report({Severity::kWarning, "clock_holdover",
                    "the clock is going by its oscillator and its neighbours: the source cannot be "
                    "reached, or this host's line is full both ways"});
  } else {
    events_.report({Severity::kInfo, "clock_solved", "clock solutions are arriving again"});
  }
}

void NodeClock::report_wait(LocalTime now) {
  if (locked(now) || !has_mapping()) told_.why_it_waits_at = now + kHoldoverAfter;
  if (now < told_.why_it_waits_at) return;
  told_.why_it_waits_at = kNever;
  const std::string_view cause =
      neighbours_.votes(now).empty() ? "no peer answers"
      : has_refused_guess_
          ? "this host's line is slower than it was, and nothing shows in which direction; let the "
            "line be idle for a moment, or keep this host's date and the source's right by NTP"
      : is_behind_queue(now) ? "this host's line has a queue, and no direction has proved clear"
                             : "its paths have too much jitter, or their delays keep changing";
  const Duration error = estimate_.error(now);
  events_.report(
      {Severity::kWarning,
       "clock_waiting",
       fmt::format("the clock may be {:.0f} ms off, and waits to lock: {}", to_ms(error), cause),
       {{"cause", std::string(cause)}, {"error_ms", to_ms(error)}}});
}

void NodeClock::publish(LocalTime now) {
  own_.known = has_mapping() ? std::optional(estimate_.known(now)) : std::nullopt;
  // The feed can fill a direction that would be clear, and in jitter every probe waits behind it.
  const bool feed_may_hide_time =
      is_behind_queue(now) || (own_.parent && neighbours_.has_heavy_jitter(*own_.parent));
  own_.is_locked = locked(now);
  if (own_.is_locked) last_locked_ = own_.known->mapping;
  own_.needs_idle_line = role_ == Role::kEdge && !locked(now) && !own_.is_sure() &&
                         (own_.needs_idle_line || feed_may_hide_time);
  ensure(has_mapping() || !locked(now), "only a clock with a mapping is locked");
  // The first solutions may still move it, as more links come in.
  const bool is_solved = now >= solved_.since + kUnheardAfter && now < solved_.until;
  solved_.has_joined_running_set = solved_.has_joined_running_set || is_solved;
  own_.standing =
      solved_.has_joined_running_set ? ClockStanding::kRunning : ClockStanding::kStarting;
  if (is_solved && own_.is_sure()) own_.standing = ClockStanding::kSolved;
}

void NodeClock::choose_peers(LocalTime now) {
  next_choice_ = now + (locked(now) ? kChooseEvery : kUnlockedChooseEvery);
  choice_.choose(now);
}

void NodeClock::send_report(LocalTime now) {
  if (!own_.timeline || !own_.known || (!solver_ && !router_.parent())) return;
  const ClockReport report{.timeline = *own_.timeline,
                           .era = own_.era,
                           .region = settings_.region,
                           .mapping = own_.known->mapping.moved_to(now),
                           .locked = locked(now),
                           .region_correction = solved_.region_correction,
                           .roster = name_of(choice_.roster()),
                           .date = settings_.trusted ? date_.report() : std::nullopt,
                           .links = neighbours_.reports(now)};
  const bool starting = !report.locked || (solver_ && now >= solved_.until);
  const Duration wait =
      starting
          ? std::clamp(solved_.report_every / 8, kUnsolvedReportEvery, kUnsolvedReportAtLeastEvery)
          : std::min(solved_.report_every, std::max(kFirstSolutionsEvery, now - solved_.since));
  next_report_ = now + from_seconds(to_seconds(wait) * random_.between(0.9, 1.1));
  if (solver_) {
    handle_report(now, {id_, Role::kSource}, report);
  } else {
    router_.send_to_source(now, counted(routed_message_of(report)));
  }
}

void NodeClock::handle_verdict(DateVerdict verdict) {
  if (verdict == DateVerdict::kUnused || std::exchange(told_.verdict, verdict) == verdict) return;
  if (verdict == DateVerdict::kUsed) {
    events_.report({Severity::kInfo, "clock_trusted", "this host's trusted clock is in use"});
    return;
  }
  date_.suspect();
  events_.report({Severity::kError, "clock_distrusted",
                  "this host's trusted clock disagrees with the others and with the network, and "
                  "is not being used; check its GNSS or PTP source"});
}

void NodeClock::report_route_change(LocalTime now, const Peer& peer) {
  if (now - told_.route_change_at < kRouteEventEvery) return;
  told_.route_change_at = now;
  events_.report({Severity::kInfo,
                  "route_change",
                  fmt::format("the round trip to {} has been longer for some time", peer.name()),
                  {{"peer", peer.name()}}});
}

}  // namespace lockstep
