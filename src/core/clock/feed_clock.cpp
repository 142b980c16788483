#include "core/clock/feed_clock.h"

#include <fmt/format.h>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 500ms;
constexpr Duration kUnlockedReviewEvery = 50ms;
constexpr Duration kChooseEvery = 2s;
constexpr Duration kUnlockedChooseEvery = 200ms;
constexpr Duration kUnsolvedReportEvery = 350ms;
constexpr Duration kDateCalmFor = 3s;
constexpr Duration kRouteEventEvery = 30s;

template <class Message>
std::optional<Message> parse(ClockMessage type, ByteView bytes) {
  Reader reader(bytes);
  if (reader.take<ClockMessage>() != type) return std::nullopt;
  auto message = decode<Message>(reader.rest());
  return message && message->plausible() ? message : std::nullopt;
}

}  // namespace

FeedClock::FeedClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
                     EventSink& events)
    : settings_(std::move(settings)),
      random_(seed),
      id_(links.credentials().certificate.id()),
      router_(router),
      events_(events),
      own_{.era = static_cast<Era>(random_.next()), .era_began = kLongAgo},
      neighbours_(own_, links, random_.next()),
      choice_(settings_.region, links, router, neighbours_, events),
      steering_(events) {}

void FeedClock::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                               ByteView message) {
  const auto probe = parse<ClockProbe>(ClockMessage::kProbe, counted(message));
  if (!probe) return;
  const PeerClock::Finding finding = neighbours_.handle_probe(now, arrived, from, path, *probe);
  if (finding == PeerClock::Finding::kJump) begin_era(now);
  if (finding == PeerClock::Finding::kRouteChange) report_route_change(now, from);
  if (!has_mapping() && own_.timeline && probe->reading) review(now);
}

void FeedClock::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  if (auto report = parse<ClockReport>(ClockMessage::kReport, counted(message))) {
    handle_report(now, sender, std::move(*report));
  }
}

void FeedClock::handle_from_source(LocalTime now, ByteView message) {
  if (const auto solution = parse<Solution>(ClockMessage::kSolution, counted(message))) {
    handle_solution(now, *solution);
  }
}

void FeedClock::follow(LocalTime now, TimelineId timeline) {
  if (own_.timeline == timeline) return;
  change_timeline(now, timeline);
  review(now);
}

void FeedClock::found(LocalTime now, TimelineId timeline, FeedTime reading) {
  change_timeline(now, timeline);
  steering_.found(now, {now, reading.time_since_epoch() - now.time_since_epoch(), 0});
  review(now);
}

void FeedClock::set_leading(LocalTime now, bool leading) {
  if (leading == solver_.has_value() || !steering_.has_mapping()) return;
  steering_.set_leading(now, leading);
  solver_.reset();
  if (leading) {
    solver_.emplace(id_, steering_.output().target(), std::bind_front(&FeedClock::deliver, this));
  }
  next_report_ = now;
  review(now);
}

bool FeedClock::allows(LocalTime now, FeedTime reading) const {
  return is_possible(neighbours_.votes(now, router_.parent()),
                     reading.time_since_epoch() - now.time_since_epoch());
}

void FeedClock::peer_up(LocalTime now, const Peer& peer) {
  neighbours_.peer_up(now, peer.id);
  if (peer.role() != Role::kEdge && !steering_.locked(now)) {
    next_choice_ = next_review_ = now;
  }
}

void FeedClock::handle_report(LocalTime now, const Sender& sender, ClockReport report) {
  if (solver_ && report.timeline == own_.timeline) {
    if (!membership_->allows_trusted_clock(sender.id, sender.role, report.region))
      report.date.reset();
    solver_->handle_report(now, sender, std::move(report));
  }
}

void FeedClock::handle_solution(LocalTime now, const Solution& solution) {
  if (solution.timeline != own_.timeline || solution.era != own_.era) return;
  report_every_ = solution.report_every;
  if (solution.roster) {
    choice_.set_roster(*solution.roster);
    choose_peers(now);
  }
  if (!solution.settled) return;
  steering_.apply(now, *solution.settled, 1s + (3 * report_every_));
  region_correction_ = solution.settled->region_correction;
  handle_verdict(solution.settled->date);
  publish(now);
}

void FeedClock::handle_date(LocalTime now, UtcTime date) {
  const bool was_in_doubt = date_.in_doubt();
  const auto step = date_.add(now, date);
  // It may have been the oscillator that moved, as when a machine is suspended.
  if (date_.in_doubt() && !was_in_doubt) neighbours_.check_all(now);
  // A daemon that slews the date hard looks like one step after another.
  if (!step || now - std::exchange(last_date_step_, now) < kDateCalmFor) return;
  events_.report({Severity::kInfo,
                  "date_step",
                  fmt::format("this host's date has jumped by {:.3f} s; feed time is unaffected",
                              to_seconds(*step)),
                  {{"step_ms", to_ms(*step)}}});
}

void FeedClock::advance(LocalTime now) {
  // Probes go first, so that they leave close to their time stamp.
  neighbours_.advance(now);
  if (now >= next_review_) review(now);
  if (solver_) solver_->advance(now);
}

LocalTime FeedClock::next_wake() const {
  return std::min({neighbours_.next_wake(), next_review_, solver_ ? solver_->next_wake() : kNever});
}

ClockStatus FeedClock::status(LocalTime now) const {
  ClockStatus status = steering_.status(now);
  const auto [servers, edges] = neighbours_.live_links(now);
  status.links = static_cast<std::uint16_t>(servers + edges);
  status.traffic_bytes = traffic_bytes_ + neighbours_.bytes_sent();
  status.servers_only = choice_.servers_only();
  status.using_trusted_clock = verdict_ == DateVerdict::kUsed;
  return status;
}

ByteView FeedClock::counted(ByteView message) {
  traffic_bytes_ += wire_bytes(message);
  return message;
}

void FeedClock::change_timeline(LocalTime now, TimelineId timeline) {
  own_.timeline = timeline;
  steering_.forget_mapping();
  neighbours_.forget_feed_time();
  solver_.reset();
  region_correction_.reset();
  next_report_ = next_choice_ = now;
}

void FeedClock::begin_era(LocalTime now) {
  own_.era = static_cast<Era>(random_.next());
  own_.era_began = now;
  steering_.unlock("this machine's oscillator has jumped, as when it is suspended or moved");
  neighbours_.forget_clocks(now);
  date_.forget();
  review(now);
}

void FeedClock::review(LocalTime now) {
  steering_.review(now);
  if (steering_.standing(now) != ClockStanding::kSolved) {
    steering_.consult(now, neighbours_.votes(now, router_.parent()),
                      neighbours_.fix(router_.parent()));
  }
  publish(now);
  if (now >= next_choice_) choose_peers(now);
  if (now >= next_report_) send_report(now);
  const Duration wait = steering_.locked(now) ? kReviewEvery : kUnlockedReviewEvery;
  next_review_ = next_report_ > now ? std::min(now + wait, next_report_) : now + wait;
}

void FeedClock::publish(LocalTime now) {
  own_.standing = steering_.standing(now);
  own_.guaranteed_error = steering_.status(now).guaranteed_error;
  own_.mapping =
      steering_.has_mapping() ? std::optional(steering_.output().target()) : std::nullopt;
}

void FeedClock::choose_peers(LocalTime now) {
  const bool locked = steering_.locked(now);
  next_choice_ = now + (locked ? kChooseEvery : kUnlockedChooseEvery);
  choice_.choose(now, locked);
}

void FeedClock::send_report(LocalTime now) {
  if (!own_.timeline || !own_.mapping || (!solver_ && !router_.parent())) return;
  const ClockReport report{
      .timeline = *own_.timeline,
      .era = own_.era,
      .region = settings_.region,
      .mapping = own_.mapping->moved_to(now),
      .locked = steering_.locked(now) && own_.standing != ClockStanding::kRough,
      .region_correction = region_correction_,
      .roster = name_of(choice_.roster()),
      .date = settings_.trusted ? date_.report() : std::nullopt,
      .links = neighbours_.reports(now)};
  const bool starting = !report.locked || (solver_ && own_.standing != ClockStanding::kSolved);
  const Duration wait = starting ? kUnsolvedReportEvery : report_every_;
  next_report_ = now + from_seconds(to_seconds(wait) * random_.between(0.9, 1.1));
  if (solver_) {
    handle_report(now, {id_, Role::kSource}, report);
  } else {
    router_.send_to_source(now, counted(encode(ClockMessage::kReport, report)));
  }
}

void FeedClock::deliver(LocalTime now, NodeId to, const Solution& solution) {
  if (to == id_) {
    handle_solution(now, solution);
  } else {
    router_.send_from_source(now, to, counted(encode(ClockMessage::kSolution, solution)));
  }
}

void FeedClock::handle_verdict(DateVerdict verdict) {
  if (verdict == DateVerdict::kUnused || std::exchange(verdict_, verdict) == verdict) return;
  if (verdict == DateVerdict::kUsed) {
    events_.report({Severity::kInfo, "clock_trusted", "this host's trusted clock is in use"});
    return;
  }
  date_.suspect();
  events_.report({Severity::kError, "clock_distrusted",
                  "this host's trusted clock disagrees with the others and with the network, and "
                  "is not being used; check its GNSS or PTP source"});
}

void FeedClock::report_route_change(LocalTime now, const Peer& peer) {
  if (now - last_route_event_ < kRouteEventEvery) return;
  last_route_event_ = now;
  events_.report({Severity::kInfo,
                  "route_change",
                  fmt::format("the round trip to {} has been longer for some time", peer.name()),
                  {{"peer", peer.name()}}});
}

}  // namespace lockstep
