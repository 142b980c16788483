#include "core/clock/feed_clock.h"

#include "core/clock/node_clock.h"

namespace lockstep {

FeedClock::FeedClock(ClockSettings settings, std::uint64_t seed, FeedLinks& links, Router& router,
                     EventSink& events)
    : settings_(std::move(settings)),
      random_(mix(seed)),
      links_(links),
      router_(router),
      events_(events) {
  make_own(seed);
}

FeedClock::~FeedClock() = default;

void FeedClock::make_own(std::uint64_t seed) {
  own_ = std::make_unique<NodeClock>(settings_, seed, links_, router_, events_);
  own_->set_membership(membership_);
  own_->set_rights(knows_right_);
  estimate_ = &own_->estimate();
}

const NodeClock& FeedClock::clock() const { return borrowed_ ? *borrowed_->clock : *own_; }

void FeedClock::move(LocalTime now, const std::function<void()>& change) {
  const bool was_in_use = locked(now) || is_leading();
  const bool was_locked = clock().own().is_locked;
  const FeedTime before = to_feed(now);
  const Era era = own().era;
  change();
  mail_ = {};
  era_mask_ = static_cast<std::uint32_t>(era) ^ static_cast<std::uint32_t>(clock().own().era);
  if (is_leading()) led_since_ = now;

  move_ = {.at = now, .plays_from = move_.plays_from};
  const Duration gap = before - to_feed(now);
  if (was_in_use && abs(gap) <= kLargestSlew) {
    move_.gap = gap;
  } else if (was_in_use) {
    move_.plays_from = now + wait_after_step(-gap);
    events_.report(step_event(-gap, "the clock that the feed has moved to"));
  }
  if (!was_locked && clock().own().is_locked)
    events_.report({Severity::kInfo, "clock_locked", "the clock has locked to another feed's"});
}

void FeedClock::borrow(LocalTime now, const Borrowed& borrowed) {
  move(now, [&] {
    if (own_) other_traffic_bytes_ += own_->traffic_bytes();
    own_.reset();
    borrowed_ = borrowed;
    estimate_ = &borrowed.clock->estimate();
  });
}

void FeedClock::keep_own(LocalTime now) {
  if (!borrowed_) return;
  move(now, [&] {
    make_own(random_.next());
    own_->go_on_from(now, *borrowed_->clock, timeline_.value(), offset());
    borrowed_.reset();
    own_->set_leading(now, is_leading());
  });
}

std::optional<ClockLoan> FeedClock::loan_to_sign() const {
  if (!borrowed_) return std::nullopt;
  return borrowed_->lender == links_.credentials().certificate.id() ? borrowed_->loan : ClockLoan{};
}

void FeedClock::follow(LocalTime now, TimelineId timeline) {
  if (timeline_ == timeline) return;
  led_since_ = kNever;
  keep_own(now);
  move_ = {};
  timeline_ = timeline;
  own_->follow(now, timeline);
}

void FeedClock::found(LocalTime now, TimelineId timeline, FeedTime reading) {
  led_since_ = kNever;
  keep_own(now);
  move_ = {};
  timeline_ = timeline;
  founded_at_ = now;
  own_->found(now, timeline, reading);
}

void FeedClock::set_leading(LocalTime now, bool leading) {
  if (!has_mapping()) return;
  led_since_ = leading ? std::min(led_since_, now) : kNever;
  if (own_) own_->set_leading(now, leading);
}

bool FeedClock::allows(LocalTime now, FeedTime reading) {
  return clock().allows(now, reading - offset(), offered_);
}

// One feed's encoder must not move the others.
void FeedClock::guess(LocalTime now, FeedTime reading) {
  if (locked(now)) return;
  keep_own(now);
  move_.gap = {};
  own_->guess(now, reading);
}

void FeedClock::question(LocalTime now) {
  questioned_at_ = now;
  if (own_) return own_->question(now);
  mail_.has_question = true;
}

bool FeedClock::is_borne_out() const { return clock().is_borne_out(questioned_at_); }

OwnClock FeedClock::own() const {
  OwnClock own = clock().own();
  own.era = static_cast<Era>(static_cast<std::uint32_t>(own.era) ^ era_mask_);
  own.timeline = timeline_;
  if (own.known) own.known->mapping.offset += offset();
  return own;
}

std::optional<SavedClock> FeedClock::save(LocalTime now) const {
  std::optional<SavedClock> saved = clock().save(now);
  if (!saved) return saved;
  saved->timeline = timeline_.value();
  saved->known.mapping.offset += offset();
  return saved;
}

void FeedClock::set_membership(std::shared_ptr<const Membership> known) {
  membership_ = std::move(known);
  if (own_) own_->set_membership(membership_);
}

void FeedClock::set_rights(KnowsRight knows_right) {
  knows_right_ = std::move(knows_right);
  if (own_) own_->set_rights(knows_right_);
}

bool FeedClock::needs_idle_line() const { return clock().own().needs_idle_line; }

bool FeedClock::is_behind_queue(LocalTime now) const { return clock().is_behind_queue(now); }

Duration FeedClock::estimated_error(LocalTime now) const {
  return clock().estimated_error(now) + abs(move_.gap_at(now));
}

Duration FeedClock::error_among_edges(LocalTime now) const {
  return clock().error_among_edges(now) + abs(move_.gap_at(now));
}

ClockStatus FeedClock::status(LocalTime now) const {
  ClockStatus status = clock().status(now);
  status.locked = locked(now);
  for (Duration* error :
       {&status.measurable_error, &status.estimated_error, &status.guaranteed_error})
    *error += abs(move_.gap_at(now));
  status.traffic_bytes = other_traffic_bytes_ + (own_ ? own_->traffic_bytes() : 0);
  return status;
}

bool FeedClock::is_on_timeline(ByteView message) const {
  const auto probe = parse<ClockProbe>(ClockMessage::kProbe, message);
  return probe && own().keeps_timeline_of(probe->reading);
}

void FeedClock::handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                               ByteView message) {
  count_traffic(wire_bytes(message));
  const auto probe = parse<ClockProbe>(ClockMessage::kProbe, message);
  if (!probe) return;
  if (links_.credentials().certificate.role != Role::kEdge) old_nodes_.handle_probe(now, *probe);
  if (own_) own_->handle_probe(now, arrived, from, path, *probe);
}

void FeedClock::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  count_traffic(wire_bytes(message));
  old_nodes_.handle_from_node(now, message);
  auto report = parse<ClockReport>(ClockMessage::kReport, message);
  if (!report) return;
  if (own_) return own_->handle_report(now, sender, *std::move(report));
  mail_.reports.emplace_back(sender, *std::move(report));
}

void FeedClock::handle_from_source(LocalTime now, ByteView message) {
  count_traffic(wire_bytes(message));
  auto solution = parse<Solution>(ClockMessage::kSolution, message);
  if (!solution) return;
  if (own_) return own_->handle_solution(now, *solution);
  const Certificate* leader = router_.leader();
  if (leader != nullptr && leader->id() == borrowed_.value().lender)
    mail_.solutions.push_back(*std::move(solution));
}

void FeedClock::recall(const SavedClock& saved) {
  if (own_) own_->recall(saved);
}

void FeedClock::trust_recalled(LocalTime now) {
  if (own_) own_->trust_recalled(now);
}

void FeedClock::handle_suspension(LocalTime now) {
  if (own_) own_->handle_suspension(now);
}

void FeedClock::peer_up(LocalTime now, const Peer& peer) {
  if (own_) own_->peer_up(now, peer);
}

void FeedClock::handle_date(LocalTime now, UtcTime date) {
  if (own_) own_->handle_date(now, date);
}

void FeedClock::handle_utc_offset(Duration offset) {
  if (own_) own_->handle_utc_offset(offset);
}

void FeedClock::advance(LocalTime now) {
  if (!own_) return;
  own_->advance(now);
  own_->solve(now);
  own_->send_solutions(now);
}

LocalTime FeedClock::next_wake() const { return own_ ? own_->next_wake() : kNever; }

}  // namespace lockstep
