#include "core/fanout/seating.h"

#include "core/base/prefetch.h"

namespace lockstep {
namespace {

/// About ten times what a message takes to handle.
constexpr Duration kSpacingPerChild = 45us;
constexpr Duration kLongestSpacingOfMember = 48ms;
constexpr int kSharingPasses = 4;
/// So that load still spreads over relays that have no stated uplink, and too little to do to
/// measure their processors.
constexpr double kChildrenWithoutLimit = 1000;
constexpr double kWaveringOfRates = 1.03;
/// A feed that is short of time goes ahead of those that are not, and can count on so many seats.
constexpr double kSeatsWhenPressed = 2;
/// In feeds: what a guest plans by when nothing is left, since that may change at any moment.
constexpr double kLeastShare = 0.5;
/// The children's margins cover messages up to this share. Only those to a very large set take
/// more.
constexpr double kShareForMessages = 0.1;
/// Of a thin line. The rest is for offers and the clock.
constexpr double kShareForOneChild = 0.93;
/// Enough guests to use what the members leave of a processor.
constexpr size_t kMembersForEachGuest = 5;
constexpr size_t kFewGuests = 4;
/// A dead relay's children ask for much at first, which makes the processor look smaller than it
/// is.
constexpr Duration kRush = 2s;
/// A line may have room for many during a slate, and hearing this many takes a fiftieth of a core.
constexpr size_t kGuestsOfAFullLine = 100;
/// The load at which a processor has no room left for a dead relay's children.
constexpr double kBusyProcessor = 0.6;
/// In relays' copies: after a takeover, the next relay has a backlog to catch up, and its edges ask
/// here meanwhile. See journal/full-relays-and-first-copies.md.
constexpr double kCopiesToPassOn = 3;

using Place = Child::Place;

/// A relay's link carries the parity for every edge below it.
double shares_of(const Child& child) { return child.role() == Role::kEdge ? 1 : 3; }

}  // namespace

bool Seating::set_ceilings(const std::optional<Ceilings>& ceilings) {
  given_ = ceilings;
  if (!given_ || members_.empty()) return false;
  const bool is_only_child = members_.size() == 1 && given_->needed >= given_->whole;
  return (load_.least > kMostLoad * given_->needed && !is_only_child) ||
         (load_.all > load_.needed && load_.all > kMostLoad * given_->further);
}

Ceilings Seating::ceilings() const {
  if (!given_) return {kUnlimited, kUnlimited, kUnlimited, kUnlimited};
  const double whole = given_->whole;
  const double routed = std::clamp(routed_bps_ - (kShareForMessages * whole), 0.0, whole / 2);
  return {whole - routed, given_->needed - routed, given_->further - routed,
          given_->unclaimed - routed};
}

std::optional<double> Seating::bits_per_second() const {
  if (!given_) return std::nullopt;
  const Ceilings most = ceilings();
  return given_->leeway +
         std::max(std::min(std::max(most.unclaimed, kSeatsWhenPressed * load_.all), most.needed),
                  std::min(kLeastShare * wire_bps(feed_bps()), most.whole));
}

double Seating::feed_bps() const {
  return context_.feed.has_epoch() ? context_.feed.beacon().full_bps() : 0;
}

double Seating::bps_for(Role child) const {
  // Long hops carry more parity, and a source must also catch up after a takeover.
  const double feeds = child == Role::kEdge ? 1.22 : context_.role == Role::kSource ? 1.5 : 1.35;
  return feeds * wire_bps(feed_bps());
}

bool Seating::is_sick(const Child& child) const {
  if (child.role() == Role::kEdge || (given_ && given_->has_overflowed)) return false;
  if (child.is_dead_end()) return true;
  const Terms& terms = child.terms();
  // A backup is given only what its child's line has left, which says nothing of the line.
  const double its_bps =
      child.is_subscribed() ? terms.kbps * 1e3 / terms.stripe.share() : kUnlimited;
  return std::min(its_bps, kMostLoad * bps_for(child.role())) * (1 - child.loss(seated_at_)) <
         wire_bps(context_.feed.beacon());
}

void Seating::seat(LocalTime now, std::span<Child* const> children, Position position) {
  seated_at_ = now;
  position_ = position;
  const auto rank_of = [&](const Child& child) {
    const bool is_relay = child.role() == Role::kRelay;
    // One that is out of reach may be dead, and must not hold a member's share.
    return std::tuple(
        child.is_out_of_reach(now), child.role() == Role::kEdge, child.is_hushed(), is_sick(child),
        !child.is_subscribed(), !child.is(Place::kAway), !(is_relay && child.is(Place::kMember)),
        is_relay ? child.terms().round_trip : Millis16::max(), child.senior_since(), child.path());
  };
  std::vector<std::pair<decltype(rank_of(*children[0])), Child*>> queue;
  for (Child* child : children) {
    if (is_sick(*child)) child->lose_seniority(now);
    queue.emplace_back(rank_of(*child), child);
  }
  std::ranges::sort(queue);
  // Relays are seated first, but further ones must leave a relay's edges their room.
  const double own_edges_bps = context_.role == Role::kRelay ? edge_bps_ : 0;
  members_.clear();
  guests_.clear();
  first_copy_.reset();
  load_ = {};
  is_overloaded_ = lacks_room_ = false;
  subscribers_ = waiting_ = 0;
  relay_bps_ = edge_bps_ = yielding_bps_ = stand_in_bps_ = 0;
  double asking_bps = 0;
  for (const auto& [rank, child] : queue) {
    const bool counts = child->is_subscribed() && !child->is_out_of_reach(now);
    if (!child->is_subscribed() && !is_sick(*child)) asking_bps += bps_for(child->role());
    if (counts) count_subscriber(*child);
    const bool is_way_out = position == Position::kWithoutWayOut && given_ && !first_copy_ &&
                            child->role() == Role::kRelay && !child->is_out_of_reach(now);
    const bool needed = is_needed(child->role());
    const double kept_bps = (is_sick(*child) ? asking_bps : 0) + (needed ? 0 : own_edges_bps);
    place(now, *child, (counts || is_way_out) && admit(*child, needed, kept_bps));
  }
  if (now > queued_at_ + kRush) queued_since_ = queued_at_;
  set_shares();
}

void Seating::count_subscriber(const Child& child) {
  const double bps = bps_for(child.role()) * child.terms().stripe.share();
  ++subscribers_;
  (child.role() == Role::kEdge ? edge_bps_ : relay_bps_) += bps;
  if (is_sick(child) || child.role() == Role::kSource) yielding_bps_ += bps;
}

bool Seating::admit(const Child& child, bool is_needed, double kept_bps) {
  const Ceilings most = ceilings();
  const double share = child.is_subscribed() ? child.terms().stripe.share() : 1;
  const double bps = share * bps_for(child.role());
  const Load load = is_needed ? Load{share * bps_for(Role::kEdge), bps, bps} : Load{.all = bps};
  const bool fits = is_needed ? load_.all + load.least + kept_bps <= kMostLoad * most.needed
                              : load_.all + bps + kept_bps <= kMostLoad * most.further;
  is_overloaded_ |= !fits;
  lacks_room_ |= !fits && is_needed;
  // However thin the line, one child is served as well as may be.
  if (!fits && (!is_needed || !members_.empty() || kept_bps > 0 || most.needed < most.whole))
    return false;
  load_ += load;
  if (child.role() != Role::kEdge && is_needed) first_copy_ = child.path();
  return true;
}

void Seating::place(LocalTime now, Child& child, bool fits) {
  bool needed = first_copy_ == child.path() || is_needed(child.role());
  if (!fits) {
    needed &= child.terms().stands_in && !child.is_out_of_reach(now);
    stand_in_bps_ += needed ? bps_for(Role::kEdge) : 0;
    needed &= load_.all + stand_in_bps_ <= ceilings().needed;
  }
  const bool comes_last = child.is_hushed() && !(fits && needed);
  (fits ? members_ : guests_)
      .push_back({&child, child.rests_until(), needed && !comes_last, comes_last});
  if (fits) return child.set_place(Place::kMember);
  // One that was turned away falls silent, which must not let it back in.
  const bool is_silent = child.is_out_of_reach(now);
  if (child.is_hushed() && !is_silent && child.role() == Role::kRelay &&
      (child.is(Place::kMember) || child.is(Place::kAway)))
    return child.set_place(Place::kAway);
  const bool is_turned_away = is_silent ? child.is(Place::kTurnedAway) : is_crowded();
  child.set_place(is_turned_away ? Place::kTurnedAway : Place::kGuest);
  if (!is_silent && child.is_waiting(now)) ++waiting_;
  if (waiting_ < kFewGuests) return;
  if (now > std::exchange(queued_at_, now) + kRush) queued_since_ = now;
}

bool Seating::is_crowded() const {
  // One that asks as a backup may be about to subscribe, so each guest counts against a free seat.
  const double free_seats = std::max(ceilings().needed - wanted_bps(), 0.0) / bps_for(Role::kEdge);
  const bool is_rush = queued_at_ < queued_since_ + kRush;
  const size_t standing =
      is_bound_by_processor()
          ? std::max(kFewGuests, members_.size() / (is_rush ? 1 : kMembersForEachGuest))
          : kGuestsOfAFullLine;
  return static_cast<double>(waiting_) >= free_seats + static_cast<double>(standing);
}

void Seating::set_shares() {
  double shares = 0;
  for (const Seat& seat : members_) shares += shares_of(*seat.child);
  const double bps = RateCap::kShareUsed * bits_per_second().value_or(kUnlimited);
  const double even_share = bps / static_cast<double>(std::max<size_t>(subscribers_, 1));
  for (const Seat& seat : members_) {
    seat.child->set_share(std::max(even_share, bps * shares_of(*seat.child) / shares));
  }
  for (const Seat& seat : guests_) {
    seat.child->set_share(seat.child->is_subscribed() ? even_share : bps);
  }
}

Room Seating::room_for(Role asker, const Child* child) const {
  const bool is_member = child != nullptr && child->is(Place::kMember);
  const bool is_counted = child != nullptr && child->is_subscribed();
  // Relays do not wait for edges, which can go elsewhere, nor sound relays for sick ones or for a
  // standby, whose uplink may be as short as this one.
  const bool is_sound_relay = asker == Role::kRelay && (child == nullptr || !is_sick(*child));
  const double yielding =
      (asker == Role::kEdge ? 0 : edge_bps_) + (is_sound_relay ? yielding_bps_ : 0);
  const double others =
      wanted_bps() - yielding - (is_counted ? bps_for(asker) * child->terms().stripe.share() : 0);
  const Ceilings most = ceilings();
  const bool is_first = first_copy_ && child != nullptr && child->path() == first_copy_;
  const bool would_be_first = asker != Role::kEdge && others < 1 && makes_first_copy();
  const double ceiling =
      is_first || would_be_first || is_needed(asker) ? most.needed : most.further;
  const double whole = given_ ? most.whole : kChildrenWithoutLimit * bps_for(Role::kEdge);
  const double fits = std::clamp((std::min(ceiling, whole) - others) / bps_for(asker), 0.0, 9999.0);
  const bool has_first_seat =
      others < 1 && makes_first_copy() &&
      (most.needed >= most.whole || bps_for(Role::kEdge) <= kMostLoad * most.needed);
  // Those that get nothing ask the most, and hearing and answering them would cost the members.
  const bool is_left_out =
      !is_member && fits < 1 &&
      (is_bound_by_processor() || (asker == Role::kEdge && most.needed < most.whole));
  const double load = (most.whole - most.unclaimed + others + bps_for(asker)) / whole;
  const bool is_thin = context_.links.lines().size() > 1 && most.whole < bps_for(Role::kEdge);
  return {.spare = std::max<std::uint16_t>(static_cast<std::uint16_t>(fits),
                                           is_member || has_first_seat ? 1 : 0),
          .load_percent = static_cast<std::uint8_t>(std::clamp(std::ceil(100 * load), 0.0, 255.0)),
          .children = static_cast<std::uint16_t>(subscribers_),
          .spacing = to_millis16(is_left_out ? kLongestSpacing : spacing_for(is_member)),
          .turns_away = asker == Role::kEdge &&
                        (child != nullptr && child->has_order() ? child->is(Place::kTurnedAway)
                                                                : is_crowded()),
          .thin_line_kbps =
              static_cast<std::uint32_t>(is_thin ? kShareForOneChild * most.whole / 1e3 : 0),
          .is_narrow_place = is_narrow_place(asker),
          .is_short_of_time = is_bound_by_processor() && load > kBusyProcessor};
}

Duration Seating::spacing_for(bool is_member) const {
  // Those that lack the feed probe many times as often, and the answers would make them lack more.
  if (!is_member && given_ && given_->is_noisy) return kLongestSpacingOfMember;
  return std::min((std::ssize(members_) + std::ssize(guests_)) * kSpacingPerChild,
                  kLongestSpacingOfMember);
}

bool Seating::is_narrow_place(Role asker) const {
  // An edge's own line may well be narrower still, so it stops measuring only for a moment.
  return given_ && (asker == Role::kEdge ? given_->has_overflowed : given_->is_measured);
}

bool Seating::gives_way(LocalTime now, const Child& child) const {
  return child.is_subscribed() && child.is_waiting(now) && is_needed(child.role()) && given_ &&
         given_->needed < given_->whole;
}

bool Seating::keeps_relay_waiting() const {
  // A relay that has left a full line to wait at the source still asks here in need. It gets no
  // seat there for as long as this node keeps its own.
  const bool has_no_seat =
      given_ && given_->has_overflowed && kMostLoad * ceilings().needed < bps_for(Role::kEdge);
  return std::ranges::any_of(guests_, [&](const Seat& seat) {
    const Child& child = *seat.child;
    const bool asks_in_need = child.terms().stands_in && !child.is_out_of_reach(seated_at_);
    return child.role() == Role::kRelay && child.is_waiting(seated_at_) &&
           (child.is_subscribed() || (has_no_seat && asks_in_need));
  });
}

bool Seating::is_crowded_out() const {
  return context_.shares_datagrams && given_ && !given_->is_processors &&
         ceilings().unclaimed < kCopiesToPassOn * bps_for(Role::kRelay);
}

std::optional<std::uint32_t> Seating::room_for_orphans() const {
  if (!given_) return std::nullopt;
  const double each = std::max(kFeedsForEachEdge * feed_bps(), bps_for(Role::kEdge));
  const double edges = edge_bps_ / bps_for(Role::kEdge);
  return static_cast<std::uint32_t>(
      std::clamp(((ceilings().needed - relay_bps_) / each) - edges, 0.0, 9999.0));
}

double Seating::serve(const SendTurn& turn, Round round, Allowance given) {
  double sent = 0;
  if (given.line >= kUnlimited / 2) {
    if (round == Round::kGuests) return serve_guests(turn, round, given);
    if (round != Round::kSeats) return 0;
    for (Seat& seat : members_) sent += serve(seat, turn, given.line);
    return sent;
  }
  if (round == Round::kSeats) {
    sent = share_evenly(turn, given.line, round);
    return sent + serve_guests(turn, round, {given.line - sent, given.processor - sent});
  }
  if (round >= Round::kGuests) sent = serve_guests(turn, round, given);
  if (round != Round::kRest && sent < given.line)
    sent += share_evenly(turn, given.line - sent, round);
  if (round == Round::kRest) sent += serve_those_last(turn, given.line - sent);
  return sent;
}

double Seating::serve_those_last(const SendTurn& turn, double allowance) {
  double sent = 0;
  for (std::vector<Seat>* seats : {&members_, &guests_}) {
    for (Seat& seat : *seats) {
      if (seat.comes_last) sent += serve(seat, turn, allowance - sent);
    }
  }
  return sent;
}

double Seating::serve_guests(const SendTurn& turn, Round round, Allowance given) {
  double sent = 0;
  for (Seat& seat : guests_) {
    double most = std::min(given.line, given.processor) - sent;
    // Even a look at a child takes time, and a full relay may have thousands of guests.
    if (sent >= given.processor || (most <= 0 && round != Round::kGuests)) break;
    Child& child = *seat.child;
    if (seat.comes_last && given.line < kUnlimited / 2) continue;
    if (round == Round::kSeats ? !seat.is_needed : round == Round::kRest && !child.wants_more())
      continue;
    const bool is_paced =
        round == Round::kSeats ||
        (round == Round::kGuests && given.line < kUnlimited / 2 && !child.is_pressed());
    if (is_paced) most = std::min(most, child.steady_bytes(turn.now, bps_for(Role::kEdge)));
    sent += serve(seat, turn, most);
  }
  return sent;
}

double Seating::serve(Seat& seat, const SendTurn& turn, double allowance) const {
  if (turn.now < seat.rests_until) return 0;
  prefetch(*seat.child);
  const double bytes = seat.child->send(turn, context_.feed, allowance);
  seat.rests_until = seat.child->rests_until();
  return bytes;
}

LocalTime Seating::next_wake(LocalTime now) const {
  LocalTime wake = kNever;
  for (const std::vector<Seat>* seats : {&members_, &guests_}) {
    for (const Seat& seat : *seats) {
      wake = std::min(wake, now < seat.rests_until ? seat.rests_until : seat.child->next_wake());
      if (wake <= now) return wake;
    }
  }
  return wake;
}

LocalTime Seating::last_chance() const {
  LocalTime earliest = kNever;
  for (const std::vector<Seat>* seats : {&members_, &guests_}) {
    for (const Seat& seat : *seats) {
      if (seat.is_needed) earliest = std::min(earliest, seat.child->last_chance());
    }
    if (stand_in_bps_ == 0) break;
  }
  return earliest;
}

bool Seating::fits_well() const {
  if (!given_) return true;
  const double earlier_bps = kMostLoad * (given_->whole - given_->needed);
  return earlier_bps + load_.least + given_->other <= kWaveringOfRates * given_->whole;
}

bool Seating::has_part_in(Round round, const Seat& seat) const {
  if (round == Round::kPressed) return seat.child->is_pressed();
  if (round != Round::kNeeded) return true;
  // All that is late in the first copy is late for every node that draws from it.
  return seat.is_needed && (seat.child->is_pressed() || first_copy_ == seat.child->path());
}

double Seating::share_evenly(const SendTurn& turn, double allowance, Round round) {
  const bool is_first = round == Round::kSeats;
  if (is_first && !members_.empty()) {
    const size_t first = std::exchange(reached_, 0) % members_.size();
    std::ranges::rotate(members_, members_.begin() + static_cast<std::ptrdiff_t>(first));
  }
  thread_local std::vector<Seat*> wanting;
  wanting.clear();
  for (Seat& seat : members_) {
    if (turn.now < seat.rests_until || seat.comes_last) continue;
    if (is_first || (seat.child->wants_more() && has_part_in(round, seat)))
      wanting.push_back(&seat);
  }
  double left = allowance;
  // What some leave goes to the rest.
  for (int pass = 0; pass < kSharingPasses && !wanting.empty() && (pass == 0 || left > 0); ++pass) {
    double shares = 0;
    for (const Seat* seat : wanting) shares += shares_of(*seat->child);
    const double each = left / shares;
    std::erase_if(wanting, [&](Seat* seat) {
      if (is_first && pass == 0 && left > 0) reached_ = seat - members_.data() + 1;
      Child& child = *seat->child;
      const double share = std::min(each * shares_of(child), left);
      const double most = is_first ? child.steady_bytes(turn.now, bps_for(Role::kEdge)) : share;
      left -= serve(*seat, turn, std::min(share, most));
      return !child.wants_more() || most < share;
    });
  }
  return allowance - left;
}

}  // namespace lockstep
